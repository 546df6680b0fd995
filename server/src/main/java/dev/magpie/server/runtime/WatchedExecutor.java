package dev.magpie.server.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Passes tasks on to some threads, and tells when one is overdue, be it running or still waiting.
 * Work that is slow but ends raises the limit, so that it is not taken for a hang twice.
 * Thread-safe.
 */
public final class WatchedExecutor implements Executor {
  /** Far above the longest fold on a sound machine, and half the default wait for a group. */
  private static final long LEAST_LIMIT_MS = 4000;

  private static final long SLOWEST_KEPT_MS = 120_000;

  private final Executor threads;
  private final LongSupplier nowMs;
  // When each unfinished task was handed in, oldest first.
  private final Map<Object, Long> unfinished = new LinkedHashMap<>();
  private long slowestMs;
  private long slowestEndedMs;

  public WatchedExecutor(Executor threads, LongSupplier nowMs) {
    this.threads = threads;
    this.nowMs = nowMs;
  }

  @Override
  public void execute(Runnable task) {
    Object ticket = begin();
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } finally {
              end(ticket);
            }
          });
    } catch (RuntimeException refused) {
      end(ticket);
      throw refused;
    }
  }

  /** For how long the oldest task has been beyond the limit, or 0. */
  public synchronized long overdueMs() {
    if (unfinished.isEmpty()) {
      return 0;
    }
    long ageMs = nowMs.getAsLong() - unfinished.values().iterator().next();
    return Math.max(0, ageMs - Math.max(LEAST_LIMIT_MS, 2 * slowestMs));
  }

  private synchronized Object begin() {
    Object ticket = new Object();
    unfinished.put(ticket, nowMs.getAsLong());
    return ticket;
  }

  private synchronized void end(Object ticket) {
    long endedMs = nowMs.getAsLong();
    Long beganMs = unfinished.remove(ticket);
    if (beganMs != null
        && (endedMs - beganMs > slowestMs || endedMs - slowestEndedMs > SLOWEST_KEPT_MS)) {
      slowestMs = endedMs - beganMs;
      slowestEndedMs = endedMs;
    }
  }
}
