package dev.magpie.server.api.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Wakes one event loop once for all its connections that have a request under way. A timer for each
 * request would wake it thousands of times a second. It belongs to that loop.
 */
final class Ticker {
  static final long TICK_MS = 50;

  interface Listener {
    /** Returns whether it wants another. */
    boolean tick();
  }

  private final EventExecutor loop;
  private final long tickMs;
  private final Queue<Subscription> listeners = new ArrayDeque<>();
  private boolean tickDue;

  Ticker(EventExecutor loop, long tickMs) {
    this.tickMs = tickMs;
    this.loop = loop;
  }

  /** One listener's place among those that tick. It is taken for each batch, so it is cheap. */
  final class Subscription {
    private final Listener listener;
    private boolean active;

    private Subscription(Listener listener) {
      this.listener = listener;
    }

    /** It ticks until it wants no more. */
    void start() {
      if (!active) {
        active = true;
        listeners.add(this);
        askForTick();
      }
    }
  }

  Subscription subscribe(Listener listener) {
    return new Subscription(listener);
  }

  private void askForTick() {
    if (!tickDue && !listeners.isEmpty()) {
      tickDue = true;
      loop.schedule(this::tick, tickMs, MILLISECONDS);
    }
  }

  private void tick() {
    try {
      for (int left = listeners.size(); left > 0; left--) {
        Subscription next = listeners.remove();
        next.active = false;
        if (next.listener.tick()) {
          next.start();
        }
      }
    } finally {
      tickDue = false;
      askForTick();
    }
  }
}
