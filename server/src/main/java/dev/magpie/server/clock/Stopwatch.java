package dev.magpie.server.clock;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * A node's elapsed time, and the gaps in it. A running node reads it several times a second. So a
 * long gap between two readings means that the process was paused, or that its clock source has
 * jumped. The node cannot tell which by itself. Thread-safe.
 */
final class Stopwatch {
  /** Of the time between two readings, only what exceeds this is a gap. */
  static final long SMOOTH_MS = 1000;

  /** Keeping each reading would make the threads contend. */
  private static final long KEEP_EVERY_MS = 50;

  /** {@code gapsMs} is the sum of all {@code gaps} so far, which {@code elapsedMs} includes. */
  record Reading(long elapsedMs, long gapsMs, long gaps) {
    static final Reading START = new Reading(0, 0, 0);

    /** The gaps since then, each with the second before it, which may never have passed either. */
    long doubtfulMsSince(Reading earlier) {
      return gapsMs - earlier.gapsMs + (gaps - earlier.gaps) * SMOOTH_MS;
    }
  }

  private final LongSupplier elapsed;
  private final AtomicReference<Reading> kept;
  private volatile long gapEndedMs;

  Stopwatch(LongSupplier elapsed) {
    this.elapsed = elapsed;
    this.kept = new AtomicReference<>(new Reading(elapsed.getAsLong(), 0, 0));
    this.gapEndedMs = elapsed.getAsLong();
  }

  /** Or since it was started, if it has had none. */
  long sinceGapMs() {
    return Math.max(0, read().elapsedMs() - gapEndedMs);
  }

  Reading read() {
    while (true) {
      Reading last = requireNonNull(kept.get());
      long nowMs = elapsed.getAsLong();
      long sinceMs = nowMs - last.elapsedMs();
      long gapMs = Math.max(0, sinceMs - SMOOTH_MS);
      if (gapMs > 0) {
        gapEndedMs = nowMs;
      }
      Reading now = new Reading(nowMs, last.gapsMs() + gapMs, last.gaps() + Long.signum(gapMs));
      if (sinceMs < KEEP_EVERY_MS || kept.compareAndSet(last, now)) {
        return now;
      }
    }
  }
}
