package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.legacy.Format10Events;
import dev.magpie.server.legacy.Format8Events;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * The items of an entry of batches:
 *
 * <pre>
 * senders, numbers         see {@link Heads}
 * regions = text*          those that the entry's {@link NewLimits} call by number; packed
 * events  = (length body)* the {@link CodedEvents} of each batch that has any, as they were sent
 * </pre>
 *
 * Earlier formats list all of the entry's regions, and have several columns in place of the last
 * item: {@link Format10Events} or {@link Format8Events}.
 */
public final class BatchItems {
  private static final int REGIONS = 2;
  private static final int EVENTS = 3;

  /** The most that the retry info takes beside its token's name. */
  private static final int RETRY_INFO_BYTES = 36;

  /** More than all the numbers and lengths of a batch in {@link Heads} can take. */
  private static final int HEAD_BYTES = 128;

  /** About the most that an event's merchant takes in an entry beyond what it took in its batch. */
  private static final int MERCHANT_BYTES = 3;

  /**
   * The most that an event's numbers take. Each counts for at least this, since form 6 can hold it
   * in under a byte, and an entry's size must also bound the work of whoever reads it.
   */
  private static final int EVENT_BYTES = 16;

  /** What the batches of one entry may take, by {@link #lengthOf}. The rest is for its head. */
  public static final int MAX_LENGTH = LogStore.MAX_ENTRY_BYTES - NewLimits.MAX_BYTES - (64 << 10);

  private BatchItems() {}

  /**
   * The batch as an entry will hold it, or a {@link Refusal} if none can. One of an older form, or
   * with labels or amounts and no list, is encoded against the newest list of its audience.
   */
  public static Batch asLogged(Batch batch, LiveLists lists) {
    boolean isAsSent =
        batch.coded() != null && (!batch.isDescribed() || batch.listId() != NameList.NO_ID);
    Batch encoded =
        batch.size() == 0 || isAsSent
            ? batch
            : batch.encodedAgainst(lists.newestOf(batch.limits().audience()));
    if (lengthOf(encoded) > MAX_LENGTH) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "events",
          "the batch takes over " + MAX_LENGTH + " bytes once it is encoded");
    }
    return encoded;
  }

  /** The most that a batch which is {@link #asLogged} adds to an entry. */
  public static int lengthOf(Batch encoded) {
    return encoded.bytes().length
        + encoded.spans().bytes().length
        + HEAD_BYTES
        + 3 * encoded.retryInfo().token().length();
  }

  /** What a batch counts for when an entry is filled. That bounds a reader's work. */
  public static int bytesOf(Batch batch) {
    CodedEvents coded = batch.coded();
    int numberBytes =
        coded == null ? batch.numbers().length() : coded.ownBytes() + EVENT_BYTES * batch.size();
    int most = batch.bytes().length + numberBytes + MERCHANT_BYTES * batch.size();
    return Math.max(most, EVENT_BYTES * batch.size())
        + batch.spans().bytes().length
        + RETRY_INFO_BYTES
        + batch.retryInfo().token().length();
  }

  /**
   * A batch of form 6 keeps its bytes, and its list must be live. Any other is made {@link
   * #asLogged} first.
   *
   * @param logged gets each batch as a reader of the entry will
   */
  public static List<byte[]> of(
      List<Batch> batches, LiveLists lists, Collection<String> regions, List<LoggedBatch> logged) {
    List<CodedEvents> bodies = new ArrayList<>(batches.size());
    int bytes = 0;
    for (Batch batch : batches) {
      if (batch.size() == 0) {
        logged.add(LoggedBatch.withoutEvents(batch));
        continue;
      }
      CodedEvents body =
          Objects.requireNonNull((batch.coded() == null ? asLogged(batch, lists) : batch).coded());
      NameList list =
          Objects.requireNonNull(lists.find(body.listId()), "a batch's list is not live");
      logged.add(LoggedBatch.of(batch, body, list));
      bodies.add(body);
      bytes += ByteSink.sizedLength(body.length());
    }
    ByteSink events = new ByteSink(bytes);
    bodies.forEach(body -> body.writeTo(events.unsigned(body.length())));
    List<byte[]> items = beginWith(batches, regions);
    items.add(events.finish());
    return items;
  }

  static List<byte[]> beginWith(List<Batch> heads, Collection<String> regions) {
    List<byte[]> items = new ArrayList<>();
    Heads.pack(heads, items);
    ByteSink names = new ByteSink(16 * regions.size());
    regions.forEach(names::text);
    items.add(Packing.pack(names.toBytes()));
    return items;
  }

  static List<? extends BatchHead> headsIn(List<byte[]> items) {
    return Heads.unpack(items.get(0), items.get(1));
  }

  static List<String> regionsIn(List<byte[]> items) {
    List<String> regions = new ArrayList<>();
    for (ByteSource in = new ByteSource(Packing.unpack(items.get(REGIONS))); in.hasMore(); ) {
      regions.add(in.text());
    }
    return regions;
  }

  /** The items that hold the events, unpacked: one in format 11. */
  static List<byte[]> eventsIn(List<byte[]> items) {
    List<byte[]> columns = new ArrayList<>();
    for (int i = EVENTS; i < items.size(); i++) {
      columns.add(isPacked(items, i) ? Packing.unpack(items.get(i)) : items.get(i));
    }
    return columns;
  }

  static int plainBytesOf(List<byte[]> items) {
    int bytes = 0;
    for (int i = 0; i < items.size(); i++) {
      bytes += isPacked(items, i) ? Packing.plainSize(items.get(i)) : items.get(i).length;
    }
    return bytes;
  }

  private static boolean isPacked(List<byte[]> items, int item) {
    return switch (items.size() - EVENTS) {
      case 1 -> item < EVENTS;
      case Format8Events.COLUMNS -> true;
      default -> item < EVENTS + Format10Events.PACKED_COLUMNS;
    };
  }
}
