package dev.magpie.server.contracts.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Passes tasks on to some threads, and tells when one is overdue, be it running or still waiting.
 * Work that is slow but ends raises the limit, so that it is not taken for a hang twice. A hang
 * that ends does not, since it used no processor. Thread-safe.
 */
public final class WatchedExecutor implements Executor {
  /** Far above the longest fold on a sound machine, and half the default wait for a group. */
  private static final long LEAST_LIMIT_MS = 4000;

  private static final long SLOWEST_KEPT_MS = 120_000;

  /** On crowded processors, work may last this many times as long as it runs. */
  private static final long CROWDING = 8;

  private record Start(long atMs, long workedMs) {}

  private final Executor threads;
  private final LongSupplier nowMs;
  private final LongSupplier workedMs;
  // When each unfinished task was handed in, oldest first.
  private final Map<Object, Start> unfinished = new LinkedHashMap<>();
  private long slowestMs;
  private long slowestEndedMs;

  /** {@code workedMs} gives the processor time that those threads have used so far. */
  public WatchedExecutor(Executor threads, LongSupplier nowMs, LongSupplier workedMs) {
    this.workedMs = workedMs;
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
    return Math.max(0, oldestAgeMs() - Math.max(LEAST_LIMIT_MS, 2 * slowestMs));
  }

  /** Whether a task is beyond the least limit, however slow earlier ones were. */
  public synchronized boolean isSlow() {
    return oldestAgeMs() > LEAST_LIMIT_MS;
  }

  /** Whether one is, or lately was. */
  public synchronized boolean hasBeenSlow() {
    return isSlow() || slowestMs > LEAST_LIMIT_MS;
  }

  /** The work that was slowest may still be there, so its time is kept for longer. */
  public synchronized void keepSlowest() {
    slowestEndedMs = nowMs.getAsLong();
  }

  private long oldestAgeMs() {
    return unfinished.isEmpty()
        ? 0
        : nowMs.getAsLong() - unfinished.values().iterator().next().atMs();
  }

  private synchronized Object begin() {
    Object ticket = new Object();
    unfinished.put(ticket, new Start(nowMs.getAsLong(), workedMs.getAsLong()));
    return ticket;
  }

  private synchronized void end(Object ticket) {
    long endedMs = nowMs.getAsLong();
    Start start = unfinished.remove(ticket);
    if (start == null) {
      return;
    }
    long tookMs =
        Math.min(endedMs - start.atMs(), CROWDING * (workedMs.getAsLong() - start.workedMs()));
    if (tookMs > slowestMs || endedMs - slowestEndedMs > SLOWEST_KEPT_MS) {
      slowestMs = tookMs;
      slowestEndedMs = endedMs;
    }
  }
}
