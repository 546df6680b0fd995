package dev.magpie.server.api.port;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes small answers straight to their sockets. A sender's connection is used twice a second, so
 * its pipeline and its queue of output have left the processor's cache each time. It belongs to one
 * event loop.
 */
final class DirectWriter {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_QUICKACK = 12;
  private static final long PROMPT_MS = 32;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1024);

  /**
   * Returns how many of the bytes the socket has taken, which may be none.
   *
   * @param tookMs since the request was read
   */
  int write(Socket socket, byte[] bytes, long tookMs) {
    if (bytes.length > buffer.capacity() || !socket.isOpen()) {
      return 0;
    }
    int sent = 0;
    try {
      sent = socket.send(buffer.put(0, bytes), 0, bytes.length);
      // After one answer that took over 40 ms, Linux would acknowledge the next request in a packet
      // of its own, and not wait for that one's answer. See
      // journal/measurements/packets-and-bytes.md.
      if (tookMs > PROMPT_MS) {
        socket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
      }
    } catch (IOException broken) {
      // The channel's own read or write fails too, and closes it.
    }
    return sent;
  }
}
