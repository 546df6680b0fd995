package dev.magpie.server.api.port;

import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time between batches that one event loop asks of its senders. A batch costs the loop about
 * the same at any size, so one that falls behind asks for half as many. It belongs to that loop.
 * See journal/decisions/ingest/longer-intervals.md.
 */
final class Intervals {
  private static final Logger LOG = LoggerFactory.getLogger(Intervals.class);

  /** The clients' default, which is never asked for. */
  private static final int USUAL_MS = 500;

  /** A sender that is killed loses what it has not sent. */
  private static final int LONGEST_MS = 4000;

  /** So few batches a second are not what holds a loop up. */
  private static final int CHEAP_BATCHES = 4000;

  /** The loop is behind once its ticks have been this late in all, beyond half of their period. */
  private static final long BEHIND_MS = 750;

  /** No tick counts for more, so that one pause or one window's close is not enough. */
  private static final long MOST_LATE_MS = 500;

  /**
   * How long an interval stands at first. That doubles whenever a shorter one was tried in vain.
   */
  private static final long LEAST_HOLD_MS = 30_000;

  private static final long MOST_HOLD_MS = 16 * LEAST_HOLD_MS;

  private final IntSupplier connections;
  private volatile int intervalMs = USUAL_MS;
  private long behindMs;
  private long holdMs = LEAST_HOLD_MS;
  private long raisedMs = Long.MIN_VALUE / 2;
  private long loweredMs = Long.MIN_VALUE / 2;
  private long troubledMs;

  Intervals(IntSupplier connections) {
    this.connections = connections;
  }

  /** For a receipt: 0 if the sender may choose. Thread-safe. */
  int askedMs() {
    int ms = intervalMs;
    return ms == USUAL_MS ? 0 : ms;
  }

  /** The loop's {@link Ticker} has come round, so much later than it was due. */
  void noteTick(long nowMs, long lateMs) {
    behindMs = Math.max(0, behindMs + Math.min(lateMs, MOST_LATE_MS) - Ticker.TICK_MS / 2);
    if (behindMs >= BEHIND_MS) {
      behindMs = 0;
      troubledMs = nowMs;
      raise(nowMs);
    }
    boolean calm = nowMs - Math.max(troubledMs, loweredMs) >= holdMs;
    if (intervalMs > USUAL_MS && (calm || isCheap(intervalMs / 2))) {
      loweredMs = nowMs;
      ask(intervalMs / 2);
    }
  }

  private void raise(long nowMs) {
    boolean allHaveHeard = nowMs - raisedMs >= intervalMs;
    if (allHaveHeard && !isCheap(intervalMs) && intervalMs < LONGEST_MS) {
      if (loweredMs > raisedMs) {
        holdMs = nowMs - loweredMs < holdMs ? Math.min(MOST_HOLD_MS, 2 * holdMs) : LEAST_HOLD_MS;
      }
      raisedMs = nowMs;
      ask(2 * intervalMs);
    }
  }

  private boolean isCheap(int ms) {
    return connections.getAsInt() * 1000L <= (long) CHEAP_BATCHES * ms;
  }

  private void ask(int ms) {
    intervalMs = ms;
    LOG.info("Asking {} senders for a batch every {} ms", connections.getAsInt(), ms);
  }
}
