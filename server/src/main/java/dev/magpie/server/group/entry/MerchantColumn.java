package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Bits;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each event's number in the {@link Dictionary}, for one entry:
 *
 * <pre>
 * column = sizeBefore flags sizeAfter (number* padding | eventCount (length number)*)
 * </pre>
 *
 * The sizes are the dictionary's, and a number takes as many {@link Bits} as the last that it has.
 * The second form is for entries whose names are mostly new. It gives only the length of each
 * series of events whose number is one above all before it, and then the number that breaks the
 * series. Not thread-safe.
 */
final class MerchantColumn {
  private static final int ENDS_RUN = 1;
  private static final int MOSTLY_NEW = 2;

  /** Fewer new names in an entry say nothing about whether they will repeat. */
  private static final int MANY_NAMES = 2048;

  /** After an entry in which looking names up found next to none, so many do without. */
  private static final int ENTRIES_WITHOUT_LOOKUPS = 15;

  final int sizeBefore;
  final int sizeAfter;
  private final long flags;
  private final byte[] bytes;
  private final int start;
  private final int width;
  private int @Nullable [] decoded;

  MerchantColumn(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    this.bytes = bytes;
    sizeBefore = (int) in.unsigned();
    flags = in.unsigned();
    sizeAfter = (int) in.unsigned();
    start = in.skip(0);
    width = Bits.widthOf(sizeAfter - 1);
  }

  /** Adds the batches' new names to the dictionary, and returns the column of their events. */
  static byte[] pack(List<Batch> batches, int events, Dictionary names, long fullSize) {
    Scratch memory = Scratch.ofThisThread();
    int sizeBefore = names.size();
    names.beginEntry(events);
    long[] byEvent = memory.longs(events);
    int at = 0;
    int listed = 0;
    for (Batch batch : batches) {
      byte[] padded = memory.rests(batch.bytes().length);
      System.arraycopy(batch.bytes(), 0, padded, 0, batch.bytes().length);
      int[] numbers = memory.values(batch.size());
      names.number(padded, batch.listedMerchants(), numbers, memory.indexes(batch.size()));
      batch.mapMerchants(numbers, byEvent, at);
      at += batch.size();
      listed += batch.listedMerchants().length;
    }
    int added = names.size() - sizeBefore;
    boolean mostlyNew = added > Math.max(MANY_NAMES, events * 2 / 3);
    if (mostlyNew && names.addedInEntry() > listed * 7L / 8) {
      names.skipLookups(ENTRIES_WITHOUT_LOOKUPS);
    }
    // Where few names repeat, a longer run would only push the dictionary out of the cache.
    int flags = mostlyNew || names.size() >= fullSize ? ENDS_RUN : 0;
    // Long names take several numbers, so the next would not be one above.
    flags |= mostlyNew && names.addedInEntry() > added * 3L / 4 ? MOSTLY_NEW : 0;
    ByteSink out = new ByteSink(32).unsigned(sizeBefore).unsigned(flags).unsigned(names.size());
    if ((flags & MOSTLY_NEW) != 0) {
      writeSeries(byEvent, events, sizeBefore, out);
      return out.toBytes();
    }
    int width = Bits.widthOf(names.size() - 1);
    int length = out.size() + Bits.bytesOf(events, width) + Bits.PADDING;
    byte[] column = Arrays.copyOf(out.array(), length);
    Bits.pack(byEvent, events, 0, width, column, out.size());
    return column;
  }

  private static void writeSeries(long[] numbers, int events, long next, ByteSink out) {
    out.unsigned(events);
    int from = 0;
    for (int i = 0; i < events; i++) {
      if (numbers[i] == next) {
        next++;
      } else {
        out.unsigned(i - from).unsigned(numbers[i]);
        next = Math.max(next, numbers[i] + 1);
        from = i + 1;
      }
    }
  }

  private static int[] readSeries(ByteSource in, int next) {
    int[] numbers = new int[(int) in.unsigned()];
    for (int i = 0; i < numbers.length; ) {
      for (int end = in.hasMore() ? i + (int) in.unsigned() : numbers.length; i < end; ) {
        numbers[i++] = next++;
      }
      if (i < numbers.length) {
        numbers[i] = (int) in.unsigned();
        next = Math.max(next, numbers[i++] + 1);
      }
    }
    return numbers;
  }

  boolean endsRun() {
    return (flags & ENDS_RUN) != 0;
  }

  int numberOf(int event) {
    return (flags & MOSTLY_NEW) == 0 ? (int) Bits.get(bytes, start, width, event) : series()[event];
  }

  /** Counts the events in {@code [from, to)} by their numbers. */
  void count(int from, int to, int[] counts) {
    if ((flags & MOSTLY_NEW) == 0) {
      Bits.count(bytes, start, width, from, to - from, counts);
      return;
    }
    int[] numbers = series();
    for (int i = from; i < to; i++) {
      counts[numbers[i]]++;
    }
  }

  private int[] series() {
    if (decoded == null) {
      ByteSource in = new ByteSource(bytes);
      in.skip(start);
      decoded = readSeries(in, sizeBefore);
    }
    return decoded;
  }
}
