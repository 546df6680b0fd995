package dev.magpie.summary.counter;

import java.util.Arrays;

/**
 * Chooses the {@code keep} largest of a sequence of positive counts. Of equal counts, the later
 * ones stay. Make one, then put each count to {@link #keeps} once, in order.
 */
final class Cut {
  private static final int BINS_PER_OCTAVE_BITS = 5;
  private static final int BINS = Long.SIZE << BINS_PER_OCTAVE_BITS;

  private final long threshold;
  private int tiesToDrop;

  /** Counting into bins finds the threshold in two passes. Only its own bin has to be sorted. */
  Cut(long[] counts, int keep) {
    int dropped = counts.length - keep;
    if (dropped <= 0) {
      threshold = 0;
      return;
    }
    int[] sizes = new int[BINS];
    for (long count : counts) {
      sizes[binOf(count)]++;
    }
    int bin = 0;
    while (dropped > sizes[bin]) {
      dropped -= sizes[bin++];
    }
    long[] near = new long[sizes[bin] + 1];
    int found = 0;
    for (long count : counts) {
      near[found] = count;
      found += ((binOf(count) ^ bin) - 1) >>> 31;
    }
    Arrays.sort(near, 0, found);
    threshold = near[dropped - 1];
    while (tiesToDrop < dropped && near[dropped - 1 - tiesToDrop] == threshold) {
      tiesToDrop++;
    }
  }

  /** The largest count that is dropped, or 0 if none is. */
  long threshold() {
    return threshold;
  }

  boolean keeps(long count) {
    return count > threshold || (count == threshold && --tiesToDrop < 0);
  }

  /** In the place of {@link #keeps}: the positions of the counts that stay, in order. */
  int[] kept(long[] counts) {
    int[] positions = new int[counts.length + 1];
    int size = 0;
    int ties = tiesToDrop;
    // Who stays is as good as random, so there is no branch on it.
    for (int i = 0; i < counts.length; i++) {
      long excess = counts[i] - threshold;
      int isTie = (int) (~(excess | -excess) >>> 63);
      ties -= isTie;
      positions[size] = i;
      size += (int) (-excess >>> 63) | (isTie & ties >>> 31);
    }
    return Arrays.copyOf(positions, size);
  }

  /** Never falls as the count rises. Each count below 64 has a bin of its own. */
  private static int binOf(long count) {
    int shift =
        Long.SIZE
            - 1
            - BINS_PER_OCTAVE_BITS
            - Long.numberOfLeadingZeros(count | 1 << BINS_PER_OCTAVE_BITS);
    return (shift << BINS_PER_OCTAVE_BITS) + (int) (count >>> shift);
  }
}
