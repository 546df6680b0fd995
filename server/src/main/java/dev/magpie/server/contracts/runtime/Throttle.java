package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs a few jobs at a time, lets some more wait their turn, and refuses the rest. Thread-safe. */
public final class Throttle {
  private final int maxRunning;
  private final int maxWaiting;
  private final String whenFull;
  private final Executor executor;
  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private int running;

  /** A job that had to wait is begun on the executor. {@code whenFull} is the refusal's reason. */
  public Throttle(int maxRunning, int maxWaiting, String whenFull, Executor executor) {
    this.maxRunning = maxRunning;
    this.maxWaiting = maxWaiting;
    this.whenFull = whenFull;
    this.executor = executor;
  }

  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> job) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    synchronized (this) {
      if (running < maxRunning) {
        running++;
        turn.complete(null);
      } else if (waiting.size() < maxWaiting) {
        waiting.add(turn);
      } else {
        return CompletableFuture.failedFuture(Refusal.overloaded(whenFull));
      }
    }
    // A copy, because a caller that cancels must not keep the turn from being passed on.
    return turn.thenCompose(mine -> job.get()).whenComplete((done, failure) -> passOn()).copy();
  }

  private void passOn() {
    CompletableFuture<Void> next;
    synchronized (this) {
      next = waiting.poll();
      if (next == null) {
        running--;
        return;
      }
    }
    executor.execute(() -> next.complete(null));
  }
}
