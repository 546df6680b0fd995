package dev.magpie.server.engine.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.runtime.Threads;

/**
 * Elapsed time for voters that share the test's process. If that whole process stalls, all of them
 * are paused at once, which is a fault that no test has asked for. So a stall counts for a second
 * at most. Voters that a test stops or cuts off are out of touch for as long as they really are.
 */
final class RunningTime {
  private static final long TICK_MS = 50;
  private static final long LONGEST_STEP_MS = 1000;

  private static long lastNanos = System.nanoTime();
  private static long runningNanos;

  static {
    Threads.scheduler("running-time")
        .scheduleWithFixedDelay(RunningTime::nowMs, TICK_MS, TICK_MS, MILLISECONDS);
  }

  private RunningTime() {}

  static synchronized long nowMs() {
    long nowNanos = System.nanoTime();
    runningNanos += Math.min(nowNanos - lastNanos, MILLISECONDS.toNanos(LONGEST_STEP_MS));
    lastNanos = nowNanos;
    return runningNanos / 1_000_000;
  }

  static void sleep(long ms) throws InterruptedException {
    for (long endMs = nowMs() + ms; nowMs() < endMs; ) {
      Thread.sleep(TICK_MS);
    }
  }
}
