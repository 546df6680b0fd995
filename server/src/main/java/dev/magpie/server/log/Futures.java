package dev.magpie.server.log;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** What {@link CompletableFuture} lacks. */
final class Futures {
  private Futures() {}

  static CompletableFuture<Void> after(long millis) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(millis, MILLISECONDS, Runnable::run));
  }

  /** The future's outcome, or a failure with this message if that takes too long. */
  static <T> CompletableFuture<T> within(
      long millis, CompletableFuture<T> future, Supplier<String> message) {
    return future
        .copy()
        .orTimeout(millis, MILLISECONDS)
        .exceptionallyCompose(e -> future.isDone() ? future : failure(message.get()));
  }

  static <T> CompletableFuture<T> failure(String message) {
    return failedFuture(new LogException(message));
  }

  static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  static String messageOf(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return messageOf(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  static long millisSince(long nanoTime) {
    return (System.nanoTime() - nanoTime) / 1_000_000;
  }
}
