package dev.magpie.client;

import java.time.InstantSource;
import java.util.function.LongSupplier;

/** Real time and real sockets. */
final class SocketHost implements Host {
  private final EventLoop loop;
  private final Dialer dialer;
  private final InstantSource clock;
  private final LongSupplier recordedUntilMs;
  private long timers;

  SocketHost(EventLoop loop, Dialer dialer, InstantSource clock) {
    this(loop, dialer, clock, () -> Long.MAX_VALUE);
  }

  SocketHost(EventLoop loop, Dialer dialer, InstantSource clock, LongSupplier recordedUntilMs) {
    this.recordedUntilMs = recordedUntilMs;
    this.loop = loop;
    this.dialer = dialer;
    this.clock = clock;
  }

  @Override
  public long nowMs() {
    return EventLoop.nowMs();
  }

  @Override
  public long wallClockMs() {
    try {
      return clock.millis();
    } catch (Throwable failure) {
      // It only times cuts and watermarks.
      Warnings.CALLBACK.warn("the clock {} failed", clock, failure);
      return System.currentTimeMillis();
    }
  }

  @Override
  public long recordedUntilMs() {
    try {
      return recordedUntilMs.getAsLong();
    } catch (Throwable failure) {
      Warnings.CALLBACK.warn("the callback {} failed", recordedUntilMs, failure);
      return Long.MIN_VALUE;
    }
  }

  @Override
  public void wakeAt(long timeMs, Guest guest) {
    long timer = ++timers;
    loop.runAt(
        timeMs,
        () -> {
          if (timer == timers) {
            guest.wake();
          }
        });
  }

  @Override
  public Link connect(String url, Guest guest) {
    SocketLink link = new SocketLink(loop, url, guest);
    link.open(dialer);
    return link;
  }
}
