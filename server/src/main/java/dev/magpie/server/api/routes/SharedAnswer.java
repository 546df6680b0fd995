package dev.magpie.server.api.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.magpie.server.api.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a costly answer at most once in a while, however many ask. It is no cache: a caller waits
 * for the next to be begun, and so never learns of a time before its call. Thread-safe.
 */
final class SharedAnswer {
  private final Supplier<CompletableFuture<Response>> make;
  private final long pauseNanos;
  private final Executor workers;
  private @Nullable CompletableFuture<Response> next;
  private long dueNanos = System.nanoTime();

  SharedAnswer(Supplier<CompletableFuture<Response>> make, long pauseMs, Executor workers) {
    this.make = make;
    this.pauseNanos = MILLISECONDS.toNanos(pauseMs);
    this.workers = workers;
  }

  synchronized CompletableFuture<Response> get() {
    if (next == null) {
      Executor whenDue =
          CompletableFuture.delayedExecutor(dueNanos - System.nanoTime(), NANOSECONDS, workers);
      next = CompletableFuture.runAsync(this::begin, whenDue).thenCompose(begun -> make.get());
    }
    return next;
  }

  private synchronized void begin() {
    next = null;
    dueNanos = System.nanoTime() + pauseNanos;
  }
}
