package dev.magpie.client;

import dev.magpie.protocol.Batch;

/**
 * Estimates, at each cut, the time before which the application will record no more events. That is
 * the present, unless the application is seen to lag. A wrong estimate has some events counted in
 * the next window, and a cautious one delays the result.
 */
final class Watermark {
  /** Within the default grace, after which a window waits for nobody. */
  static final long MAX_LAG_MS = 400;

  /** A silence in which so many events were due means that the application is held up. */
  private static final int SUSPICIOUS_EVENTS = 10;

  /** One hiccup must not delay the next window's result. */
  private static final double HALF_LIFE_MS = 2500;

  private long cutAtMs;
  private long presentMs = Long.MIN_VALUE;
  private long accepted;
  private double recentEvents;
  private double recentMs;
  private double lagMs;
  private double disorderMs;
  private long markMs = Batch.NO_WATERMARK;

  /** As of the last cut. */
  long ms() {
    return markMs;
  }

  /** Of the last few seconds. */
  double eventsPerMs() {
    return recentEvents / Math.max(1, recentMs);
  }

  void noteCut(long nowMs, long wallClockMs, Outbox.Recorded recorded) {
    if (presentMs != Long.MIN_VALUE) {
      double kept = Math.pow(0.5, (nowMs - cutAtMs) / HALF_LIFE_MS);
      recentEvents = recentEvents * kept + (double) (recorded.accepted() - accepted);
      recentMs = recentMs * kept + (double) (nowMs - cutAtMs);
      // By how much the last cut would have been wrong without a lag.
      double missedMs = (double) presentMs - (double) recorded.earliestMs();
      lagMs = Math.min(MAX_LAG_MS, Math.max(lagMs * kept, missedMs));
      disorderMs *= kept;
    }
    disorderMs = Math.min(MAX_LAG_MS, Math.max(disorderMs, (double) recorded.disorderMs()));
    double silentMs = (double) wallClockMs - (double) recorded.latestMs();
    boolean heldUp =
        silentMs < MAX_LAG_MS && silentMs * recentEvents > SUSPICIOUS_EVENTS * recentMs;
    presentMs = heldUp ? recorded.latestMs() : wallClockMs;
    markMs = Math.max(presentMs - Math.round(lagMs), wallClockMs - MAX_LAG_MS);
    if (recorded.accepted() > 0 && recorded.latestMs() <= wallClockMs) {
      // However late it records, an application is done with all before its last event, but for
      // how far it is seen to record out of order.
      markMs = Math.max(markMs, recorded.latestMs() - Math.round(2 * disorderMs));
    }
    cutAtMs = nowMs;
    accepted = recorded.accepted();
  }
}
