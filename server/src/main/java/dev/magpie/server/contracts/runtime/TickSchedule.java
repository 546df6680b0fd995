package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongConsumer;

/**
 * The process's elapsed time, and the moments at which its periodic tasks run. Waking a thread
 * costs more than a heartbeat does. So all tasks run at multiples of their periods, and these fall
 * together on all machines whose clocks agree. A socket's thread then handles a whole round of
 * heartbeats, probes and polls in a few wake-ups. Nothing relies on that for being right.
 */
public final class TickSchedule {
  private static final long MILLI = 1_000_000;

  /** Groups append at multiples of 50 ms of the time of day, and are done by then. */
  private static final long PHASE_MS = 35;

  private static final long ORIGIN_NANOS =
      System.nanoTime() - Math.floorMod(System.currentTimeMillis() - PHASE_MS, 1000) * MILLI;

  private TickSchedule() {}

  public static long nowMs() {
    return (System.nanoTime() - ORIGIN_NANOS) / MILLI;
  }

  /** A task that is late skips a tick rather than run twice within half of its period. */
  static long nextAfter(long nowMs, long periodMs) {
    return (Math.floorDiv(nowMs + periodMs / 2, periodMs) + 1) * periodMs;
  }

  /** Runs the task once, at the next tick of that period, and tells it when it was due. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void atNext(ScheduledExecutorService thread, long periodMs, LongConsumer task) {
    long dueMs = nextAfter(nowMs(), periodMs);
    long delayNanos = ORIGIN_NANOS + dueMs * MILLI - System.nanoTime();
    try {
      thread.schedule(() -> task.accept(dueMs), delayNanos, NANOSECONDS);
    } catch (RejectedExecutionException e) {
      if (!thread.isShutdown()) {
        throw e;
      }
    }
  }

  /** The same at every tick, until the thread is shut down. */
  public static void atEach(ScheduledExecutorService thread, long periodMs, LongConsumer task) {
    atNext(
        thread,
        periodMs,
        dueMs -> {
          task.accept(dueMs);
          atEach(thread, periodMs, task);
        });
  }
}
