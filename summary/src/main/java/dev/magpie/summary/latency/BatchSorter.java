package dev.magpie.summary.latency;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a batch by radix, lowest digit first: two passes if no value reaches 2^22 (four seconds),
 * and otherwise three. It never branches on a value, which makes it several times faster than a
 * comparison sort on latencies.
 */
final class BatchSorter {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /** Below this, clearing and summing the digit counts costs more than comparing. */
  private static final int MIN_RADIX_SIZE = 100;

  private final char[] lowOffsets = new char[DIGITS];
  private final char[] highOffsets = new char[DIGITS];
  private final int[] afterFirstPass = new int[LatencyRecorder.BATCH];
  private final long[] sorted = new long[LatencyRecorder.BATCH];
  private final long[] afterThirdPass = new long[LatencyRecorder.BATCH];

  /**
   * Returns an array that starts with the values, smallest first. The next call overwrites it.
   *
   * @param lowBits the lowest 32 bits of each value
   * @param highBits the eight bits above those, if any value has some
   */
  long[] sort(int[] lowBits, byte @Nullable [] highBits, int size) {
    if (size < MIN_RADIX_SIZE || highBits != null) {
      Arrays.sort(widen(lowBits, highBits, size), 0, size);
      return sorted;
    }
    int allBits = sortByTwoDigits(lowBits, size);
    return allBits >>> (2 * DIGIT_BITS) == 0 ? sorted : sortByThirdDigit(size);
  }

  /** As {@link #sort}, but leaves the values in their order. */
  private long[] widen(int[] lowBits, byte @Nullable [] highBits, int size) {
    for (int i = 0; i < size; i++) {
      long high = highBits == null ? 0 : Byte.toUnsignedLong(highBits[i]);
      sorted[i] = high << Integer.SIZE | Integer.toUnsignedLong(lowBits[i]);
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

  private static void order(long[] values, int low, int high) {
    long value = values[low];
    if (value > values[high]) {
      values[low] = values[high];
      values[high] = value;
    }
  }

  /** Returns the bits that are set in any value. */
  private int sortByTwoDigits(int[] values, int size) {
    char[] low = lowOffsets;
    char[] high = highOffsets;
    Arrays.fill(low, (char) 0);
    Arrays.fill(high, (char) 0);
    int allBits = 0;
    for (int i = 0; i < size; i++) {
      int value = values[i];
      allBits |= value;
      low[value & (DIGITS - 1)]++;
      high[value >>> DIGIT_BITS & (DIGITS - 1)]++;
    }
    countsToOffsets(low, DIGITS);
    countsToOffsets(high, (allBits >>> DIGIT_BITS & (DIGITS - 1)) + 1);
    int[] between = afterFirstPass;
    for (int i = 0; i < size; i++) {
      int value = values[i];
      between[low[value & (DIGITS - 1)]++] = value;
    }
    long[] to = sorted;
    for (int i = 0; i < size; i++) {
      int value = between[i];
      to[high[value >>> DIGIT_BITS & (DIGITS - 1)]++] = Integer.toUnsignedLong(value);
    }
    return allBits;
  }

  private long[] sortByThirdDigit(int size) {
    char[] offsets = lowOffsets;
    Arrays.fill(offsets, (char) 0);
    for (int i = 0; i < size; i++) {
      offsets[(int) (sorted[i] >>> (2 * DIGIT_BITS))]++;
    }
    countsToOffsets(offsets, DIGITS / 2);
    for (int i = 0; i < size; i++) {
      afterThirdPass[offsets[(int) (sorted[i] >>> (2 * DIGIT_BITS))]++] = sorted[i];
    }
    return afterThirdPass;
  }

  private static void countsToOffsets(char[] counts, int digits) {
    int before = 0;
    for (int digit = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = (char) before;
      before += count;
    }
  }
}
