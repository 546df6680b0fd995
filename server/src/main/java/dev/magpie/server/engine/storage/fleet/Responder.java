package dev.magpie.server.engine.storage.fleet;

import io.netty.buffer.ByteBuf;

/** Takes a bookie's reply to one request. Must not block. */
public interface Responder {
  /**
   * See {@link BookieFrames.Reply}.
   *
   * @param body is released after the call, unless it is retained
   */
  void reply(int outcome, ByteBuf body);
}
