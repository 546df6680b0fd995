package dev.magpie.server.contracts.log;

import java.util.concurrent.CompletableFuture;

/** A log could not do what it was asked. The message is for an operator. */
public final class LogException extends RuntimeException {
  public LogException(String message) {
    super(message);
  }

  public static <T> CompletableFuture<T> failed(String message) {
    return CompletableFuture.failedFuture(new LogException(message));
  }
}
