package dev.magpie.server.takeover;

import dev.magpie.server.placement.Processors;
import dev.magpie.server.runtime.Loop;
import java.util.function.BooleanSupplier;

/**
 * Keeps logs from a node that has lost one against its will. Without logs any node looks well, so
 * it must sit out a penalty and also show that it is fast. Belongs to the keeper's loop.
 */
final class Probation {
  private static final long FIRST_PENALTY_MS = 10_000;
  private static final long MAX_PENALTY_MS = 160_000;
  private static final long TRIAL_PAUSE_MS = 3000;

  /** In a row, since a throttled process has its lucky moments. */
  private static final int TRIALS = 3;

  /** Of one processor. */
  private static final double FAST_ENOUGH = 0.3;

  /** A drain may be waiting for this node, so even a slow one has another try in the end. */
  private static final long MAX_TRIALS_MS = 600_000;

  private final Loop loop;
  private final Processors processors;
  private final BooleanSupplier allAreFull;
  private long penaltyMs;
  private long penaltyEndMs;
  private boolean trying;
  // Each counts the latest trials in a row.
  private int failedTrials;
  private int passedTrials = TRIALS;

  /** Where all machines are full, none is fast, and none need be. */
  Probation(Loop loop, Processors processors, BooleanSupplier allAreFull) {
    this.loop = loop;
    this.processors = processors;
    this.allAreFull = allAreFull;
    this.penaltyEndMs = loop.nowMs();
  }

  /** A node that keeps losing its logs waits longer each time. */
  void begin() {
    long sinceEndMs = loop.nowMs() - penaltyEndMs;
    if (sinceEndMs >= 0) {
      boolean relapse = sinceEndMs < 2 * penaltyMs;
      penaltyMs = relapse ? Math.min(2 * penaltyMs, MAX_PENALTY_MS) : FIRST_PENALTY_MS;
      penaltyEndMs = loop.nowMs() + penaltyMs;
    }
    passedTrials = 0;
    if (!trying) {
      trying = true;
      trySpeed();
    }
  }

  boolean isOver() {
    return loop.nowMs() >= penaltyEndMs && passedTrials >= TRIALS;
  }

  /** One trial may have met a pause. */
  boolean isSlow() {
    return failedTrials > 1;
  }

  private void trySpeed() {
    loop.after(processors.trySpeed(), this::judge, unknown -> judge(1));
  }

  private void judge(double speed) {
    boolean passed =
        speed >= FAST_ENOUGH
            || allAreFull.getAsBoolean()
            || loop.nowMs() - penaltyEndMs > MAX_TRIALS_MS;
    failedTrials = passed ? 0 : failedTrials + 1;
    passedTrials = passed ? passedTrials + 1 : 0;
    trying = !isOver();
    if (trying) {
      loop.schedule(failedTrials == 1 ? 0 : TRIAL_PAUSE_MS, this::trySpeed);
    }
  }
}
