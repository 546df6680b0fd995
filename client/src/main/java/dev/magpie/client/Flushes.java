package dev.magpie.client;

import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The callers who wait until the events before some position are settled. Thread-safe. */
final class Flushes {
  private record Flush(long position, CompletableFuture<ClientStats> done) {}

  private final Queue<Flush> waiting = new ConcurrentLinkedQueue<>();
  private final Supplier<ClientStats> stats;

  Flushes(Supplier<ClientStats> stats) {
    this.stats = stats;
  }

  CompletableFuture<ClientStats> add(long position) {
    CompletableFuture<ClientStats> done = new CompletableFuture<>();
    waiting.add(new Flush(position, done));
    return done;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void completeBelow(long position) {
    for (Iterator<Flush> all = waiting.iterator(); all.hasNext(); ) {
      Flush flush = all.next();
      if (flush.position <= position) {
        flush.done.complete(stats.get());
        all.remove();
      }
    }
  }
}
