package dev.magpie.summary.view;

/**
 * Working memory for a few consecutive events of a run, on their way into one view. The arrays are
 * indexed from the first of those. Not thread-safe.
 */
final class Turn {
  static final int BYTES = 192 + 38 * Picked.MOST;

  /** The key of an event that belongs in no row. */
  static final long NO_KEY = -1;

  int from;
  int count;

  final long[] keys = new long[Picked.MOST];
  final int[] rows = new int[Picked.MOST];
  final char[] outcomes = new char[Picked.MOST];

  // Some of the events, and what a step needs for each of those.
  final int[] some = new int[Picked.MOST];
  final long[] unitKeys = new long[Picked.MOST];
  final int[] numbers = new int[Picked.MOST];

  /** What a quick loop leaves to slower code. */
  final int[] rest = new int[Picked.MOST];
}
