package dev.magpie.client;

import java.time.InstantSource;

/** Real time and real sockets. */
final class SocketHost implements Host {
  private final EventLoop loop;
  private final Dialer dialer;
  private final InstantSource clock;
  private long timers;

  SocketHost(EventLoop loop, Dialer dialer, InstantSource clock) {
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
      // It only times cuts and watermarks, which are hints.
      Warnings.CALLBACK.warn("the clock {} failed", clock, failure);
      return System.currentTimeMillis();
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
