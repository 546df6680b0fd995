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

  /** But one that has stalled gets as little as this, if the promise leaves no more. */
  private static final long SHORTEST_HOLD_MS = 500;

  /** For the takeover, and one try of the senders. */
  private static final long HEIR_MS = 1000;

  private ResultDeadline() {}

  /** When a standby must take the log from an owner that has stalled. */
  static long takenOverMs(long graceMs, FailoverSettings settings) {
    long leftMs = PROMISED_MS - PUBLISHING_MS - HEIR_MS - graceMs;
    if (leftMs < SHORTEST_HOLD_MS) {
      // A hurry would not keep the promise either.
      return settings.longestHoldMs();
    }
    long excessMs = Math.max(0, graceMs - DEFAULT_GRACE_MS);
    return Math.max(Math.min(LEAST_HOLD_MS, leftMs), settings.longestHoldMs() - excessMs);
  }
}
