package dev.magpie.server.security;

import java.util.function.LongSupplier;

/**
 * A token bucket that holds one second's worth of events. It may be overdrawn, so a batch of any
 * size gets its turn, and a sender can be refused before its batch is read. Thread-safe.
 */
final class RateLimit {
  private static final long SECOND_NANOS = 1_000_000_000;

  private int perSecond;
  private final LongSupplier nanos;
  // When all that was taken will have been earned again.
  private long fullAtNanos;

  RateLimit(int perSecond, LongSupplier nanos) {
    this.perSecond = perSecond;
    this.nanos = nanos;
    this.fullAtNanos = nanos.getAsLong();
  }

  /** The debt stays, as a number of events. */
  synchronized void changeTo(int otherPerSecond) {
    long now = nanos.getAsLong();
    fullAtNanos = now + Math.max(0, fullAtNanos - now) * perSecond / otherPerSecond;
    perSecond = otherPerSecond;
  }

  /** Takes nothing if it is empty. */
  synchronized boolean tryTake(int events) {
    if (isEmpty()) {
      return false;
    }
    take(events);
    return true;
  }

  synchronized boolean isEmpty() {
    return fullAtNanos - nanos.getAsLong() >= SECOND_NANOS;
  }

  synchronized void take(int events) {
    long now = nanos.getAsLong();
    fullAtNanos = now + Math.max(0, fullAtNanos - now) + SECOND_NANOS * events / perSecond;
  }
}
