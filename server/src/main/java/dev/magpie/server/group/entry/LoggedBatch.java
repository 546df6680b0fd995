package dev.magpie.server.group.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Slice;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A batch as the owner and every reader of the log see it, whatever the form that it came in and
 * the format of its entry.
 *
 * @param regions the names of the events' region indexes
 * @param list has the merchants that the events give by rank
 * @param loader turns a decoder to the events
 */
public record LoggedBatch(
    BatchHead head, List<String> regions, NameList list, UnaryOperator<DecodedEvents> loader) {
  public static LoggedBatch of(BatchHead head, CodedEvents events, NameList list) {
    return new LoggedBatch(head, events.regions(list), list, decoder -> decoder.load(events));
  }

  /** It needs no list, and an entry stores only its head. */
  static LoggedBatch withoutEvents(BatchHead head) {
    return new LoggedBatch(
        head,
        List.of(),
        NameList.NONE,
        decoder -> {
          decoder.clear();
          return decoder;
        });
  }

  public DecodedEvents loadInto(DecodedEvents decoder) {
    return loader.apply(decoder);
  }

  /** The array with the name of one of the loaded events' {@link DecodedEvents#merchants}. */
  public byte[] bytesOf(int merchant, DecodedEvents events) {
    return merchant < DecodedEvents.OWN ? list.merchantBytes() : events.ownBytes();
  }

  /** The name's {@link Slice} of that array. */
  public int sliceOf(int merchant, DecodedEvents events) {
    return merchant < DecodedEvents.OWN
        ? list.merchantSlice(merchant)
        : events.ownNames()[merchant - DecodedEvents.OWN];
  }

  public String nameOf(int merchant, DecodedEvents events) {
    int slice = sliceOf(merchant, events);
    return new String(bytesOf(merchant, events), Slice.offset(slice), Slice.length(slice), UTF_8);
  }
}
