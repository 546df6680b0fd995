package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Notices when a bookie has been paused or cut off for long. Meanwhile a writer may have had
 * entries acknowledged without it, and been resumed from a snapshot that lacks them. This bookie
 * could not tell that writer's new entries from the old, so it takes no more appends to the ledgers
 * from before. Thread-safe.
 */
final class Contact {
  private static final long LOST_AFTER_NANOS = SECONDS.toNanos(30);

  private final LongSupplier nanoTime;
  private long lastNanos;
  private long appendsFrom;

  Contact(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.lastNanos = nanoTime.getAsLong();
  }

  /** The bookie has taken an append, or has reached the metadata store or enough others. */
  synchronized void note() {
    appendsFrom = appendsFrom();
    lastNanos = nanoTime.getAsLong();
  }

  /** The lowest ledger that may be appended to. */
  synchronized long appendsFrom() {
    return nanoTime.getAsLong() - lastNanos > LOST_AFTER_NANOS ? Long.MAX_VALUE : appendsFrom;
  }

  synchronized boolean isLost() {
    return appendsFrom() == Long.MAX_VALUE;
  }

  /** Whether it is time to reach somebody, since no appends come. */
  synchronized boolean isFading() {
    return nanoTime.getAsLong() - lastNanos > LOST_AFTER_NANOS / 6;
  }

  /** Called with a boundary that was asked for after the contact was lost. */
  synchronized void regain(long boundary) {
    appendsFrom = boundary;
    lastNanos = nanoTime.getAsLong();
  }
}
