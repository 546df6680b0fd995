package dev.magpie.summary.counter;

import java.util.Arrays;
import java.util.Comparator;

/** A key that a summary lists. Nobody changes the array, so summaries share it. */
record Entry(byte[] key, int column, long lower, long upper) {
  static final Comparator<Entry> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key, b.key);
}
