package dev.magpie.summary.latency;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a batch by radix, lowest digit first: two passes for all values, and a third for those that
 * reach 2^22 (four seconds). It hardly branches on a value, which makes it several times faster
 * than a comparison sort on latencies.
 */
final class BatchSorter {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /** Below this, clearing and summing the digit counts costs more than comparing. */
  private static final int MIN_RADIX_SIZE = 100;

  private final int[] lowOffsets = new int[DIGITS];
  private final int[] highOffsets = new int[DIGITS];
  private final int[] between = new int[LatencyRecorder.BATCH];
  private final long[] sorted = new long[LatencyRecorder.BATCH];

  /**
   * Returns an array that starts with the values, smallest first. The next call overwrites it.
   *
   * @param lowBits the lowest 32 bits of each value
   * @param highBits the eight bits above those, if any value has some
   */
  long[] sort(int[] lowBits, byte @Nullable [] highBits, int size) {
    if (size < MIN_RADIX_SIZE || highBits != null) {
      Arrays.sort(widen(lowBits, highBits, size), 0, size);
    } else if (sortByTwoDigits(lowBits, size) >>> (2 * DIGIT_BITS) != 0) {
      sortByThirdDigit(size);
    }
    return sorted;
  }

  /** As {@link #sort}, but only the smallest and the largest value get their places. */
  long[] sortEnds(int[] lowBits, byte @Nullable [] highBits, int size) {
    long[] values = widen(lowBits, highBits, size);
    for (int i = 0; i < size; i++) {
      order(values, 0, i);
    }
    for (int i = 1; i < size; i++) {
      order(values, i, size - 1);
    }
    return values;
  }

  /** As {@link #sort}, but leaves the values in their order. */
  private long[] widen(int[] lowBits, byte @Nullable [] highBits, int size) {
    for (int i = 0; i < size; i++) {
      long high = highBits == null ? 0 : Byte.toUnsignedLong(highBits[i]);
      sorted[i] = high << Integer.SIZE | Integer.toUnsignedLong(lowBits[i]);
    }
    return sorted;
  }

  private static void order(long[] values, int low, int high) {
    long value = values[low];
    if (value > values[high]) {
      values[low] = values[high];
      values[high] = value;
    }
  }

  /** Returns the bits that are set in any value. */
  private int sortByTwoDigits(int[] values, int size) {
    int[] low = lowOffsets;
    int[] high = highOffsets;
    Arrays.fill(low, 0);
    Arrays.fill(high, 0);
    int allBits = 0;
    for (int i = 0; i < size; i++) {
      int value = values[i];
      allBits |= value;
      low[value & (DIGITS - 1)]++;
      high[value >>> DIGIT_BITS & (DIGITS - 1)]++;
    }
    countsToOffsets(low, DIGITS);
    countsToOffsets(high, (allBits >>> DIGIT_BITS & (DIGITS - 1)) + 1);
    int[] byLowDigit = between;
    for (int i = 0; i < size; i++) {
      int value = values[i];
      byLowDigit[low[value & (DIGITS - 1)]++] = value;
    }
    long[] to = sorted;
    for (int i = 0; i < size; i++) {
      int value = byLowDigit[i];
      to[high[value >>> DIGIT_BITS & (DIGITS - 1)]++] = Integer.toUnsignedLong(value);
    }
    return allBits;
  }

  /** Usually few values have one. The others only close ranks. */
  private void sortByThirdDigit(int size) {
    long[] values = sorted;
    int[] large = between;
    int[] offsets = lowOffsets;
    Arrays.fill(offsets, 0);
    int small = 0;
    for (int i = 0; i < size; i++) {
      long value = values[i];
      if (value >>> (2 * DIGIT_BITS) == 0) {
        values[small++] = value;
      } else {
        large[i - small] = (int) value;
        offsets[(int) (value >>> (2 * DIGIT_BITS))]++;
      }
    }
    countsToOffsets(offsets, DIGITS / 2);
    for (int i = 0; i < size - small; i++) {
      values[small + offsets[large[i] >>> (2 * DIGIT_BITS)]++] = Integer.toUnsignedLong(large[i]);
    }
  }

  private static void countsToOffsets(int[] counts, int digits) {
    int before = 0;
    for (int digit = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = before;
      before += count;
    }
  }
}
