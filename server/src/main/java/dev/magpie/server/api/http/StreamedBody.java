package dev.magpie.server.api.http;

import dev.magpie.protocol.Refusal;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A long body, made piece by piece as its reader takes it. Nothing is sent before the first piece
 * is ready, so a failure up to then still gets its own status.
 */
public interface StreamedBody {
  byte[] END = {};

  /**
   * The next piece, or an empty list at the end. It comes in parts, so that a result that goes to
   * thousands of readers at once need not be copied for each. One call at a time.
   */
  CompletableFuture<List<byte[]>> next();

  /**
   * The last bytes of a body that failed midway. HTTP shows the failure too, but only to the first
   * program that reads it: these spoil the file that is left behind.
   */
  byte[] brokenOff(Refusal why);

  /** The same, if the last piece was not sent whole. */
  default byte[] brokenOffInPiece(Refusal why) {
    return END;
  }

  /**
   * Asked before the first piece, for a caller that speaks HTTP/1.0. Such a caller takes a closed
   * connection for the end, unless it is told the length. A body that knows neither that nor
   * another way to show a cut is refused.
   *
   * @return the length, or nothing if the bytes themselves show whether they are whole
   */
  default CompletableFuture<OptionalLong> lengthWithoutChunks() {
    throw new Refusal(
        Refusal.INVALID,
        null,
        "this needs HTTP/1.1, or a cut answer would look whole; in nginx, set proxy_http_version 1.1");
  }

  /** Whether waiting for its end would be in vain. */
  default boolean endless() {
    return false;
  }

  /** Called once, however the body ends, and perhaps while a piece is being made. */
  default void close() {}
}
