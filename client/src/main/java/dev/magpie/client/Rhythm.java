package dev.magpie.client;

import java.util.random.RandomGenerator;

/**
 * Says when to cut a batch: at a steady interval, and just after each window's end. Each client has
 * a phase of its own, so that a fleet does not send all at once.
 */
final class Rhythm {
  // Phases are multiples of this, so that clients that share a thread also share its wake-ups.
  private static final long STEP_MS = 5;
  private static final int STEPS_AFTER_WINDOW = 4;

  // Receipts that take longer than this are a sign of a busy cluster.
  private static final long PROMPT_MS = 200;
  // For this long, events of the last window may still be recorded, and must not miss its seal.
  private static final long WINDOW_START_MS = 300;

  private final long intervalMs;
  private final long phaseMs;
  private final long afterWindowMs;
  private long windowMs;
  private long lastCutMs;

  Rhythm(long intervalMs, RandomGenerator random) {
    this.intervalMs = intervalMs;
    phaseMs = random.nextLong(intervalMs) / STEP_MS * STEP_MS;
    afterWindowMs = (1 + random.nextInt(STEPS_AFTER_WINDOW)) * STEP_MS;
  }

  void learnWindow(long lengthMs) {
    windowMs = lengthMs;
  }

  /**
   * Whether to make a cut that is due. A node's work is mostly per batch, so while receipts are
   * slow, batches are made fewer and larger. Never at the turn of a window.
   *
   * @param waitedMs how long the oldest batch has been without a receipt
   */
  boolean shouldCut(long nowMs, long wallClockMs, long waitedMs) {
    boolean atTurn = windowMs > 0 && Math.floorMod(wallClockMs, windowMs) < WINDOW_START_MS;
    if (!atTurn && waitedMs > PROMPT_MS && nowMs - lastCutMs < waitedMs / 2) {
      return false;
    }
    lastCutMs = nowMs;
    return true;
  }

  /** The first cut after now, by the monotonic clock. */
  long nextCutMs(long nowMs, long wallClockMs) {
    long waitMs = intervalMs - Math.floorMod(nowMs - phaseMs, intervalMs);
    if (windowMs > 0) {
      waitMs = Math.min(waitMs, windowMs - Math.floorMod(wallClockMs - afterWindowMs, windowMs));
    }
    return nowMs + waitMs;
  }
}
