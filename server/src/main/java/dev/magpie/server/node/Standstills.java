package dev.magpie.server.node;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Adds up the time in which this process could not run at all, as under a CPU quota, by how late a
 * sleeping thread wakes. The processors look idle meanwhile. Thread-safe.
 */
final class Standstills {
  private static final long SLEEP_NANOS = 20_000_000;

  /** A thread that only waits for its turn at a processor is less late. */
  private static final long LEAST_NANOS = 15_000_000;

  /** More than a quota's period. A long pause says nothing of the time that follows it. */
  private static final long MOST_NANOS = 150_000_000;

  private static final long WATCH_NANOS = 2_000_000_000;

  private final AtomicBoolean watching = new AtomicBoolean();
  private volatile long wantedNanos;
  private volatile long stoodNanos;

  /** So far, while it was watching. */
  long nanos() {
    return stoodNanos;
  }

  /** Watches for the next seconds. An idle node does not call this, and is spared the wake-ups. */
  void keepWatching() {
    wantedNanos = System.nanoTime();
    if (watching.compareAndSet(false, true)) {
      Thread thread = new Thread(this::watch, "standstills");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void watch() {
    long stood = stoodNanos;
    for (long began = System.nanoTime(); began - wantedNanos < WATCH_NANOS; ) {
      LockSupport.parkNanos(SLEEP_NANOS);
      long woke = System.nanoTime();
      long more = stoodIn(woke - began);
      if (more > 0) {
        stood += more;
        stoodNanos = stood;
        // A node that has given its logs away must still learn when the quota ends.
        wantedNanos = woke;
      }
      began = woke;
    }
    watching.set(false);
  }

  /** On average a standstill begins in the middle of the sleep. */
  static long stoodIn(long sleptNanos) {
    return sleptNanos - SLEEP_NANOS < LEAST_NANOS
        ? 0
        : Math.min(MOST_NANOS, sleptNanos - SLEEP_NANOS / 2);
  }
}
