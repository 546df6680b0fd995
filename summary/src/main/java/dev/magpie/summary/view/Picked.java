package dev.magpie.summary.view;

import java.util.BitSet;

/** A few events, by their indexes, that are worked on together. Not thread-safe. */
final class Picked {
  /** So few that they stay in the cache, and that a recorder cannot grow much by them. */
  static final int MOST = 256;

  static final int BYTES = 64 + 2 * Integer.BYTES * MOST;

  final int[] events = new int[MOST];

  /** For the use of one step. */
  final int[] spare = new int[MOST];

  int count;

  /** Up to {@link #MOST}. The end is not included. */
  void pickRange(int from, int to) {
    count = to - from;
    for (int i = 0; i < count; i++) {
      events[i] = from + i;
    }
  }

  void leaveOut(BitSet some) {
    if (!some.isEmpty()) {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        events[kept] = events[i];
        kept += some.get(events[i]) ? 0 : 1;
      }
      count = kept;
    }
  }
}
