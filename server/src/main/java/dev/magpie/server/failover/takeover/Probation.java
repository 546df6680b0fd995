package dev.magpie.server.failover.takeover;

import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Keeps logs from a node that has lost one against its will. Without logs any node looks well, so
 * it must sit out a penalty and also show that it is fast and that its links are steady. Belongs to
 * the controller's loop.
 */
final class Probation {
  private static final int MAX_DOUBLINGS = 3;

  /** In a row, since a throttled process has its lucky moments. */
  private static final int TRIALS = 3;

  /** Of one processor. */
  private static final double FAST_ENOUGH = 0.3;

  private final Loop loop;
  private final Supplier<CompletableFuture<Double>> trial;
  private final LongPredicate linksAreSteadyFor;
  private final long firstPenaltyMs;
  private int doublings;
  private long endedMs = Long.MIN_VALUE / 2;
  private boolean over = true;

  /** A trial gives the share of a processor that a thread got. */
  Probation(
      Loop loop,
      Supplier<CompletableFuture<Double>> trial,
      LongPredicate linksAreSteadyFor,
      FailoverSettings settings) {
    this.loop = loop;
    this.trial = trial;
    this.linksAreSteadyFor = linksAreSteadyFor;
    this.firstPenaltyMs = settings.memoryMs();
  }

  static long longestMs(FailoverSettings settings) {
    return settings.memoryMs() << MAX_DOUBLINGS;
  }

  /** A node that soon loses its logs again waits longer each time. */
  void begin() {
    if (over) {
      boolean relapse = loop.nowMs() - endedMs < 2 * penaltyMs();
      doublings = relapse ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
      over = false;
      scheduleTrial(penaltyMs() - (TRIALS - 1) * trialPauseMs(), 0);
    }
  }

  boolean isOver() {
    return over;
  }

  private void scheduleTrial(long delayMs, int passed) {
    loop.schedule(
        delayMs,
        () ->
            loop.after(
                trial.get(),
                speed -> judge(speed >= FAST_ENOUGH ? passed + 1 : 0),
                unknown -> judge(passed + 1)));
  }

  private void judge(int passed) {
    if (!linksAreSteadyFor.test(trialPauseMs())) {
      scheduleTrial(trialPauseMs(), 0);
    } else if (passed < TRIALS) {
      scheduleTrial(trialPauseMs(), passed);
    } else {
      over = true;
      endedMs = loop.nowMs();
    }
  }

  private long penaltyMs() {
    return firstPenaltyMs << doublings;
  }

  private long trialPauseMs() {
    return firstPenaltyMs / (TRIALS + 1);
  }
}
