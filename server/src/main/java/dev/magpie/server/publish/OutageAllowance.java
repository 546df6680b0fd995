package dev.magpie.server.publish;

import java.util.Arrays;

/**
 * The time that silent groups get to show themselves after an outage of the results log, which may
 * have been their outage too. It runs only while the log is within reach. A silent group gets it
 * once however many short outages follow, so those cannot put a result off for ever. Not
 * thread-safe.
 */
final class OutageAllowance {
  /** There has been no outage since the group last showed itself. */
  private static final long NONE = -1;

  private final long[] leftMs;

  OutageAllowance(int groups) {
    leftMs = new long[groups];
    Arrays.fill(leftMs, NONE);
  }

  /** For each group that has not had it yet. */
  void grant(long allowanceMs) {
    Arrays.setAll(leftMs, group -> leftMs[group] == NONE ? allowanceMs : leftMs[group]);
  }

  /** For each group, whatever it has had. */
  void grantAgain(long allowanceMs) {
    Arrays.fill(leftMs, allowanceMs);
  }

  /** The log has been within reach for this much longer. */
  void spend(long ms) {
    Arrays.setAll(leftMs, group -> leftMs[group] == NONE ? NONE : Math.max(0, leftMs[group] - ms));
  }

  /** A group that has shown itself may have a new allowance, once its last one has run out. */
  void noteProgress(int group) {
    if (leftMs[group] == 0) {
      leftMs[group] = NONE;
    }
  }

  boolean isRunning(int group) {
    return leftMs[group] > 0;
  }
}
