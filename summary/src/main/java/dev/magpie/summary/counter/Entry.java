package dev.magpie.summary.counter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A key that a summary lists. Nobody changes the array, so summaries share it. */
record Entry(byte[] key, int column, long lower, long upper) {
  static final Comparator<Entry> BY_KEY = (a, b) -> compare(a.key, b.key);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /**
   * Sorts by key, and is quick on runs that are sorted. The library's sort takes three times as
   * long here, since all its callers share one call to their comparators.
   */
  static List<Entry> sorted(List<Entry> entries) {
    Entry[] from = entries.toArray(new Entry[0]);
    Entry[] to = new Entry[from.length];
    int[] starts = new int[from.length + 3];
    int runs = 0;
    for (int i = 0; i < from.length; i++) {
      if (i == 0 || compare(from[i - 1].key, from[i].key) > 0) {
        starts[runs++] = i;
      }
    }
    for (; runs > 1; runs = (runs + 1) / 2) {
      Arrays.fill(starts, runs, runs + 2, from.length);
      for (int run = 0; run < runs; run += 2) {
        merge(from, starts[run], starts[run + 1], starts[run + 2], to);
        starts[run / 2] = starts[run];
      }
      Entry[] spare = from;
      from = to;
      to = spare;
    }
    return Arrays.asList(from);
  }

  private static void merge(Entry[] from, int start, int middle, int end, Entry[] to) {
    int left = start;
    int right = middle;
    int at = start;
    while (left < middle && right < end) {
      to[at++] = compare(from[left].key, from[right].key) <= 0 ? from[left++] : from[right++];
    }
    System.arraycopy(from, left, to, at, middle - left);
    System.arraycopy(from, right, to, at, end - right);
  }

  /** As {@link Arrays#compareUnsigned}, which is slow on keys that differ early. */
  private static int compare(byte[] a, byte[] b) {
    int shorter = Math.min(a.length, b.length);
    if (shorter < Long.BYTES) {
      return Arrays.compareUnsigned(a, b);
    }
    for (int i = 0; i < shorter; i += Long.BYTES) {
      int at = Math.min(i, shorter - Long.BYTES);
      long x = (long) WORDS.get(a, at);
      long y = (long) WORDS.get(b, at);
      if (x != y) {
        return Long.compareUnsigned(x, y);
      }
    }
    return a.length - b.length;
  }
}
