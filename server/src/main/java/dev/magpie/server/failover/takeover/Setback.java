package dev.magpie.server.failover.takeover;

/**
 * The last trouble that a node has had, and until when senders may be catching up with it and with
 * all before. Times are those of the node's loops.
 */
record Setback(long endedMs, long caughtUpMs) {
  static final Setback NONE = new Setback(Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);

  /** A window waits for a backlog for at most this multiple of the outage. */
  private static final long CATCH_UP_PER_OUTAGE = 4;

  /** Adds trouble that has lasted for this long until now. It may be told again as it goes on. */
  Setback plus(long lengthMs, long nowMs) {
    long sinceMs = Math.max(endedMs, nowMs - lengthMs);
    long owedMs = Math.max(0, caughtUpMs - sinceMs) + CATCH_UP_PER_OUTAGE * (nowMs - sinceMs);
    return new Setback(nowMs, nowMs + owedMs);
  }

  /** Results have caught up with any trouble before this time. */
  Setback settledBy(long ms) {
    return endedMs < ms ? new Setback(endedMs, NONE.caughtUpMs) : this;
  }

  /** Whether it was over by then, or had ended longer before than a node remembers. */
  boolean wasOverBy(long ms, long memoryMs) {
    return Math.min(caughtUpMs, endedMs + memoryMs) < ms;
  }
}
