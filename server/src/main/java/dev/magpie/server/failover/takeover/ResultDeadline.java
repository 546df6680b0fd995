package dev.magpie.server.failover.takeover;

import dev.magpie.server.contracts.cluster.FailoverSettings;

/**
 * While one node is at fault, a result is promised within 11 s of its window's end. This counts
 * back from there, in the time after the window's grace.
 */
final class ResultDeadline {
  private static final long PROMISED_MS = 11_000;
  private static final long DEFAULT_GRACE_MS = 500;

  /** What a seal needs to become durable, and to be folded and published. */
  private static final long PUBLISHING_MS = 1000;

  /** Any owner may wait this long beyond the grace for its senders. */
  private static final long LEAST_HOLD_MS = 3000;

  private ResultDeadline() {}

  /** When a standby must take the log from an owner that has stalled. */
  static long takenOverMs(long graceMs, FailoverSettings settings) {
    return Math.max(LEAST_HOLD_MS, settings.longestHoldMs() - excessMs(graceMs));
  }

  /**
   * How much of that time a longer grace than the default uses up. With one so long that even a
   * healthy cluster may be late, a hurry would redate events and still not keep the promise.
   */
  private static long excessMs(long graceMs) {
    boolean leavesRoom = graceMs + LEAST_HOLD_MS + PUBLISHING_MS <= PROMISED_MS;
    return leavesRoom ? Math.max(0, graceMs - DEFAULT_GRACE_MS) : 0;
  }
}
