package dev.magpie.server.engine.metadata.voter;

import java.util.Arrays;

/**
 * How long this process has lately had to wait for a processor, as a timer's lateness shows it.
 * While voters are that slow, silence and late answers say little about a leader or a link.
 */
final class Stalls {
  private static final int TICKS = 100;
  // A pause is one late tick however long it is, and no sign of load.
  private static final int IGNORED_TICKS = 2;

  private final long[] latenessMs = new long[TICKS];
  private int next;
  private volatile long usualMs;

  /** For one thread only. */
  void tickWasLateBy(long ms) {
    latenessMs[next] = ms;
    next = (next + 1) % TICKS;
    long[] sorted = latenessMs.clone();
    Arrays.sort(sorted);
    usualMs = Math.max(0, sorted[TICKS - 1 - IGNORED_TICKS]);
  }

  /** The longest stall that has happened several times. */
  long usualMs() {
    return usualMs;
  }
}
