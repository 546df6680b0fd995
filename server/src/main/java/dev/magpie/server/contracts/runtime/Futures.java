package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  public static CompletableFuture<Void> after(long millis) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(millis, MILLISECONDS, Runnable::run));
  }

  /** Completes on the loop, by its time. */
  public static CompletableFuture<Void> after(Loop loop, long millis) {
    CompletableFuture<Void> due = new CompletableFuture<>();
    loop.schedule(millis, () -> due.complete(null));
    return due;
  }

  /**
   * Completes when the future has, well or not, or when the time is up. The timer does not keep the
   * future's value alive.
   */
  public static CompletableFuture<Void> doneOrAfter(
      CompletableFuture<?> future, Loop loop, long millis) {
    CompletableFuture<Void> due = after(loop, millis);
    future.whenComplete((value, failure) -> due.complete(null));
    return due;
  }

  /** Completes when all have, and then fails if any did. */
  public static CompletableFuture<Void> all(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** The same, with their values in order. */
  public static <T> CompletableFuture<List<T>> valuesOf(List<CompletableFuture<T>> futures) {
    return all(futures).thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** If the step fails, so does the outcome. */
  public static void passFailure(CompletableFuture<?> step, CompletableFuture<?> outcome) {
    step.exceptionally(
        failure -> {
          outcome.completeExceptionally(failure);
          return null;
        });
  }

  /** Completes when all have, or fails as soon as one does. */
  public static CompletableFuture<Void> allOrFirstFailure(
      List<? extends CompletableFuture<?>> futures) {
    CompletableFuture<Void> all = all(futures);
    futures.forEach(future -> passFailure(future, all));
    return all;
  }

  /** The first value that any of them gives. It fails once all have failed. Needs at least one. */
  public static <T> CompletableFuture<T> firstValueOf(List<CompletableFuture<T>> futures) {
    CompletableFuture<T> first = new CompletableFuture<>();
    passFailure(
        all(futures.stream().map(future -> future.thenAccept(first::complete)).toList()), first);
    return first;
  }

  public static String messageOf(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return messageOf(cause);
    }
    return Objects.requireNonNullElse(
        failure.getMessage(),
        failure instanceof TimeoutException ? "no answer came in time" : failure.toString());
  }

  public static long millisSince(long nanoTime) {
    return (System.nanoTime() - nanoTime) / 1_000_000;
  }
}
