package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Turns a column's numbers into the recorder's own, which are above 0. A listed value is looked at
 * once, and a batch's own again only if many others came between. Not thread-safe.
 */
final class ColumnReader<T> {
  private static final int OWN_PLACES = 64;
  private static final int NO_VALUE = -1;
  private static final int[] ALL = IntStream.range(0, Picked.MOST).toArray();

  private final ToIntFunction<T> ofListed;
  private final ToIntFunction<T> ofOwn;
  // 0 stands for a rank that has not come yet.
  private final Map<Long, int[]> byList = new HashMap<>();
  private final int[] ownNumbers = new int[OWN_PLACES];
  private final int[] own = new int[OWN_PLACES];
  private long bytes;

  /** In each read, all calls of the first come before those of the second. */
  ColumnReader(ToIntFunction<T> ofListed, ToIntFunction<T> ofOwn) {
    this.ofListed = ofListed;
    this.ofOwn = ofOwn;
  }

  /** Writes a number for each picked event, from {@code at} on, and 0 if it has no value. */
  void read(Column<T> column, Picked picked, int[] out, int at) {
    if (column.listed() == 0) {
      readOwn(column, picked, ALL, picked.count, out, at);
      return;
    }
    int[] listed = listedOf(column);
    int[] numbers = column.numbers();
    int[] events = picked.events;
    int[] unknown = picked.spare;
    int listedCount = column.listed();
    int count = 0;
    // It has no branch, so that the misses of the cache overlap.
    for (int i = 0; i < picked.count; i++) {
      int number = numbers[events[i]];
      int isListed = ((number - listedCount) & ~number) >> 31;
      int known = listed[number & isListed] & isListed;
      out[at + i] = known;
      unknown[count] = i;
      count += (known - 1) >>> 31;
    }
    int ownCount = 0;
    for (int i = 0; i < count; i++) {
      int number = numbers[events[unknown[i]]];
      if (Integer.compareUnsigned(number, listedCount) < 0) {
        out[at + unknown[i]] = ofRank(column, number, listed);
      } else {
        unknown[ownCount++] = unknown[i];
      }
    }
    readOwn(column, picked, unknown, ownCount, out, at);
  }

  private int ofRank(Column<T> column, int rank, int[] listed) {
    if (listed[rank] == 0) {
      listed[rank] = ofListed.applyAsInt(column.values().apply(rank));
    }
    return listed[rank];
  }

  private void readOwn(Column<T> column, Picked picked, int[] which, int count, int[] out, int at) {
    Arrays.fill(ownNumbers, NO_VALUE);
    own[NO_VALUE & (OWN_PLACES - 1)] = 0;
    int[] numbers = column.numbers();
    for (int i = 0; i < count; i++) {
      int number = numbers[picked.events[which[i]]];
      int place = number & (OWN_PLACES - 1);
      if (ownNumbers[place] != number) {
        ownNumbers[place] = number;
        own[place] = number == NO_VALUE ? 0 : ofOwn.applyAsInt(column.values().apply(number));
      }
      out[at + which[i]] = own[place];
    }
  }

  private int[] listedOf(Column<T> column) {
    int[] known = byList.getOrDefault(column.listId(), new int[0]);
    if (known.length < column.listed()) {
      bytes += 96 + (long) Integer.BYTES * (column.listed() - known.length);
      known = Arrays.copyOf(known, column.listed());
      byList.put(column.listId(), known);
    }
    return known;
  }

  /** Some may be 0. */
  void forEachListed(IntConsumer visitor) {
    byList.values().forEach(known -> Arrays.stream(known).forEach(visitor));
  }

  long heapBytes() {
    return 640 + bytes;
  }
}
