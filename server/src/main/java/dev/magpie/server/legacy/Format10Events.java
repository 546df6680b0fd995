package dev.magpie.server.legacy;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Bits;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Digits;
import dev.magpie.protocol.EventNumbers;
import dev.magpie.protocol.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The events of an entry of format 9 or 10, which 0.4 and 0.5 store. They are these columns, of
 * which the first two are packed:
 *
 * <pre>
 * lengths   = (count shared length)*   a byte each, for a series of like names that are new
 * rests     = byte*                    what each does not share with the name before
 * digits                               the same as {@link Digits}, if this column is not empty
 * merchants = sizeBefore flags sizeAfter (number* padding | eventCount (length number)*)
 * numbers   = (regionCount regionNumber* {@link EventNumbers})* padding
 * </pre>
 *
 * A <i>run</i> of entries spells a merchant once, and then calls it by a number. Numbers begin at
 * 1, and a name takes one more for each 32 of its bytes. They are {@link Bits}, as wide as the
 * last. The other form of that column gives the length of each series of events whose number is one
 * above all before it, and then the number that breaks the series.
 *
 * <p>An instance reads one log's entries in order. Not thread-safe.
 */
public final class Format10Events {
  public static final int PACKED_COLUMNS = 2;

  private static final int FIRST_NUMBER = 1;
  private static final int NAME_BYTES_PER_NUMBER = 32;
  private static final int IN_SERIES = 2;

  /** One batch of an entry. The loader turns a decoder to its events, if it has any. */
  public record Part(BatchHead head, List<String> regions, UnaryOperator<DecodedEvents> loader) {}

  // The run's names, and by number a Slice of them.
  private byte[] text = {};
  private int[] slices = new int[FIRST_NUMBER];
  private int size = FIRST_NUMBER;
  // By number, while a batch is loaded: 1 + the name's place among the batch's own. Otherwise 0.
  private int[] places = {};

  private static int numbersOf(int nameLength) {
    return 1 + nameLength / NAME_BYTES_PER_NUMBER;
  }

  /** Whether this has read the earlier entries of the columns' run. */
  public boolean canRead(List<byte[]> columns) {
    return new ByteSource(columns.get(3)).unsigned() <= size;
  }

  /** Takes the plain columns of the next entry, or of the last again. */
  public List<Part> read(
      List<? extends BatchHead> heads, List<String> regions, List<byte[]> columns) {
    int[] merchants = readMerchants(columns, heads.stream().mapToInt(BatchHead::size).sum());
    ByteSource in = new ByteSource(columns.get(4));
    List<Part> parts = new ArrayList<>();
    int events = 0;
    for (BatchHead head : heads) {
      String[] used = new String[head.size() == 0 ? 0 : in.count()];
      Arrays.setAll(used, i -> regions.get((int) in.unsigned()));
      EventNumbers numbers =
          head.size() == 0 ? EventNumbers.NONE : new EventNumbers(in, columns.get(4), head.size());
      int[] named = Arrays.copyOfRange(merchants, events, events + head.size());
      parts.add(new Part(head, List.of(used), decoder -> load(decoder, numbers, named)));
      events += head.size();
    }
    return parts;
  }

  private DecodedEvents load(DecodedEvents decoder, EventNumbers numbers, int[] named) {
    places = places.length < size ? new int[slices.length] : places;
    int[] own = new int[named.length];
    int count = 0;
    for (int number : named) {
      if (places[number] == 0) {
        own[count++] = slices[number];
        places[number] = count;
      }
    }
    try {
      return decoder.load(numbers, text, own, count, event -> places[named[event]] - 1);
    } finally {
      for (int number : named) {
        places[number] = 0;
      }
    }
  }

  /** Learns the entry's new names, and gives each event's number. */
  private int[] readMerchants(List<byte[]> columns, int events) {
    ByteSource in = new ByteSource(columns.get(3));
    int next = (int) in.unsigned();
    boolean inSeries = (in.unsigned() & IN_SERIES) != 0;
    int width = Bits.widthOf(in.unsigned() - 1);
    size = next;
    byte[] digits = columns.get(2);
    addNames(
        columns.get(0),
        digits.length == 0
            ? columns.get(1)
            : Digits.unpack(digits, new byte[Digits.plainSize(digits)]));
    int[] numbers = new int[events];
    if (!inSeries) {
      int start = in.skip(0);
      Arrays.setAll(numbers, i -> (int) Bits.get(columns.get(3), start, width, i));
      return numbers;
    }
    in.unsigned();
    for (int i = 0; i < events; ) {
      for (int end = in.hasMore() ? i + (int) in.unsigned() : events; i < end; ) {
        numbers[i++] = next++;
      }
      if (i < events) {
        numbers[i] = (int) in.unsigned();
        next = Math.max(next, numbers[i++] + 1);
      }
    }
    return numbers;
  }

  private void addNames(byte[] lengths, byte[] rests) {
    int at = Slice.offset(slices[size - 1]) + Slice.length(slices[size - 1]);
    for (int i = 0, before = at, read = 0; i < lengths.length; i += 3) {
      int shared = lengths[i + 1] & 0xFF;
      int length = lengths[i + 2] & 0xFF;
      for (int left = lengths[i] & 0xFF; left > 0; left--) {
        int end = size + numbersOf(length);
        text = text.length < at + length ? Arrays.copyOf(text, 2 * (at + length)) : text;
        slices = slices.length < end ? Arrays.copyOf(slices, 2 * end) : slices;
        System.arraycopy(text, before, text, at, shared);
        System.arraycopy(rests, read, text, at + shared, length - shared);
        Arrays.fill(slices, size, end, Slice.of(at, length));
        size = end;
        before = at;
        at += length;
        read += length - shared;
      }
    }
  }

  public long heapBytes() {
    return text.length + (long) Integer.BYTES * (slices.length - FIRST_NUMBER + places.length);
  }
}
