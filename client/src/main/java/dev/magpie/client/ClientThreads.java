package dev.magpie.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Daemon threads that many clients can share. Close the clients first. */
public final class ClientThreads implements AutoCloseable {
  private static final AtomicInteger STARTED = new AtomicInteger();

  private final List<EventLoop> loops = new ArrayList<>();
  private final AtomicInteger given = new AtomicInteger();

  public ClientThreads(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("clients need at least one thread");
    }
    for (int i = 0; i < count; i++) {
      loops.add(EventLoop.start("magpie-client-" + STARTED.incrementAndGet()));
    }
  }

  EventLoop next() {
    return loops.get(Math.floorMod(given.getAndIncrement(), loops.size()));
  }

  @Override
  public void close() {
    loops.forEach(EventLoop::close);
  }
}
