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
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1024);

  /** Returns how many of the bytes the socket has taken, which may be none. */
  int write(Socket socket, byte[] bytes) {
    if (bytes.length > buffer.capacity() || !socket.isOpen()) {
      return 0;
    }
    try {
      return socket.send(buffer.put(0, bytes), 0, bytes.length);
    } catch (IOException broken) {
      // The channel's own write fails too, and closes it.
      return 0;
    }
  }
}
