package dev.magpie.summary.counter;

import java.util.function.IntToLongFunction;

/**
 * Chooses the {@code keep} largest of a sequence of positive counts. Of equal counts, the later
 * ones stay. Make one, then put each count to {@link #keeps} once, in order.
 */
final class Cut {
  private final long threshold;
  private int tiesToDrop;

  Cut(int size, IntToLongFunction counts, int keep) {
    // The threshold is the least value that at most `keep` counts exceed. Galloping finds it in
    // few passes, as it is usually small, and unlike quickselect it has no bad input.
    long low = 0;
    long high = 0;
    while (countAbove(size, counts, high) > keep) {
      low = high + 1;
      high = 2 * high + 1;
    }
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (countAbove(size, counts, middle) > keep) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    threshold = low;
    tiesToDrop = countAbove(size, counts, threshold - 1) - keep;
  }

  /** The largest count that is dropped, or 0 if none is. */
  long threshold() {
    return threshold;
  }

  boolean keeps(long count) {
    return count > threshold || (count == threshold && --tiesToDrop < 0);
  }

  private static int countAbove(int size, IntToLongFunction counts, long value) {
    int above = 0;
    for (int i = 0; i < size; i++) {
      above += counts.applyAsLong(i) > value ? 1 : 0;
    }
    return above;
  }
}
