package dev.magpie.server.result.publish;

import java.util.concurrent.atomic.AtomicLong;

/** Keeps windows' summaries from expiring until the history is seen to have them. Thread-safe. */
public final class SummaryHold {
  private final AtomicLong dueBelow = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong releasedBelow = new AtomicLong(Long.MIN_VALUE);

  /** The summaries below this window are old enough to expire. */
  public long dueBelow() {
    return dueBelow.get();
  }

  public long releasedBelow() {
    return releasedBelow.get();
  }

  public void releaseBelow(long window) {
    releasedBelow.accumulateAndGet(window, Math::max);
  }

  /**
   * What may expire of all that has been due. A summary is found through its result, and goes too.
   */
  Expired limit(Expired due) {
    long summariesDue = dueBelow.accumulateAndGet(due.summariesBelow(), Math::max);
    return new Expired(
        due.resultsBelow(), Math.max(due.resultsBelow(), Math.min(summariesDue, releasedBelow())));
  }
}
