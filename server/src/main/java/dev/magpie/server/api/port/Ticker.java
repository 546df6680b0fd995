package dev.magpie.server.api.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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
  private final Set<Listener> listeners = new HashSet<>();
  private boolean tickDue;

  Ticker(EventExecutor loop) {
    this.loop = loop;
  }

  void add(Listener listener) {
    listeners.add(listener);
    askForTick();
  }

  private void askForTick() {
    if (!tickDue && !listeners.isEmpty()) {
      tickDue = true;
      loop.schedule(this::tick, TICK_MS, MILLISECONDS);
    }
  }

  private void tick() {
    try {
      for (Listener listener : List.copyOf(listeners)) {
        if (!listener.tick()) {
          listeners.remove(listener);
        }
      }
    } finally {
      tickDue = false;
      askForTick();
    }
  }
}
