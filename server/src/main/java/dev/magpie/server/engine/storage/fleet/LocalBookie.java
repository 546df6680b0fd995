package dev.magpie.server.engine.storage.fleet;

import io.netty.buffer.ByteBuf;

/** A bookie that runs in this process. Thread-safe. */
public interface LocalBookie {
  /**
   * Never blocks. The responder hears once, on any thread, unless the bookie stops first.
   *
   * @param body an intact entry, or empty
   */
  void handle(BookieFrames.Request request, ByteBuf body, Responder responder);
}
