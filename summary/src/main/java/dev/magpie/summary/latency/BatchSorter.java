package dev.magpie.summary.latency;

import java.util.Arrays;

/**
 * Sorts a batch by radix, lowest digit first. It never branches on a value, which makes it several
 * times faster than a comparison sort on latencies, and as fast on any order.
 */
final class BatchSorter {
  private static final int MAX_DIGIT_BITS = 11;

  /** Below this, clearing and summing the digit counts costs more than comparing. */
  private static final int MIN_RADIX_SIZE = 48;

  private final int[] offsets = new int[1 << MAX_DIGIT_BITS];
  private long[] values = new long[LatencyRecorder.BATCH];
  private long[] spare = new long[LatencyRecorder.BATCH];

  /** Where to put the values before {@link #sort}. */
  long[] input() {
    return values;
  }

  /** Returns an array that starts with the first {@code size} inputs, smallest first. */
  long[] sort(int size) {
    if (size < MIN_RADIX_SIZE) {
      Arrays.sort(values, 0, size);
      return values;
    }
    int bits = bitLength(differingBits(values, size));
    int passes = divideUp(bits, Math.min(MAX_DIGIT_BITS, bitLength(size)));
    for (int pass = 0; pass < passes; pass++) {
      int digitBits = divideUp(bits, passes);
      distribute(size, pass * digitBits, (1 << digitBits) - 1);
    }
    return values;
  }

  private void distribute(int size, int shift, int mask) {
    long[] from = values;
    long[] to = spare;
    int[] next = offsets;
    Arrays.fill(next, 0, mask + 1, 0);
    for (int i = 0; i < size; i++) {
      next[(int) (from[i] >>> shift) & mask]++;
    }
    int before = 0;
    for (int digit = 0; digit <= mask; digit++) {
      int count = next[digit];
      next[digit] = before;
      before += count;
    }
    for (int i = 0; i < size; i++) {
      long value = from[i];
      to[next[(int) (value >>> shift) & mask]++] = value;
    }
    values = to;
    spare = from;
  }

  private static long differingBits(long[] values, int size) {
    long first = values[0];
    long bits = 0;
    for (int i = 0; i < size; i++) {
      bits |= values[i] ^ first;
    }
    return bits;
  }

  private static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static int divideUp(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
