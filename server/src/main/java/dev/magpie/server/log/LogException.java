package dev.magpie.server.log;

/** A log could not do what it was asked. The message is for an operator. */
public final class LogException extends RuntimeException {
  LogException(String message) {
    super(message);
  }
}
