package dev.magpie.server.contracts.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;

/** A log could not do what it was asked. The message is for an operator. */
public final class LogException extends RuntimeException {
  public LogException(String message) {
    super(message);
  }

  public static <T> CompletableFuture<T> failed(String message) {
    return CompletableFuture.failedFuture(new LogException(message));
  }

  /** The future's outcome, or a failure with this message if that takes too long. */
  public static <T> CompletableFuture<T> unlessWithin(
      long millis, CompletableFuture<T> future, String message) {
    return future
        .copy()
        .orTimeout(millis, MILLISECONDS)
        .exceptionallyCompose(e -> future.isDone() ? future : failed(message));
  }
}
