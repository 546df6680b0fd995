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

  private final long intervalMs;
  private final long phaseMs;
  private final long afterWindowMs;
  private long windowMs;

  Rhythm(long intervalMs, RandomGenerator random) {
    this.intervalMs = intervalMs;
    phaseMs = random.nextLong(intervalMs) / STEP_MS * STEP_MS;
    afterWindowMs = (1 + random.nextInt(STEPS_AFTER_WINDOW)) * STEP_MS;
  }

  void learnWindow(long lengthMs) {
    windowMs = lengthMs;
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
