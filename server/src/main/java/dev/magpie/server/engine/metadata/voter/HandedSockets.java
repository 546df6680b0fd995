package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Queue;

/** A listener without a port, which accepts the sockets that it is handed. Thread-safe. */
final class HandedSockets extends ServerSocket {
  private final Queue<Socket> waiting = new ArrayDeque<>();

  HandedSockets() throws IOException {}

  synchronized void hand(Socket socket) {
    if (isClosed()) {
      VoterTls.close(socket);
    } else {
      waiting.add(socket);
      notifyAll();
    }
  }

  @Override
  public synchronized Socket accept() throws IOException {
    try {
      while (!isClosed() && waiting.isEmpty()) {
        wait();
      }
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
      close();
    }
    if (isClosed()) {
      throw new SocketException("the leader is stopping");
    }
    return waiting.remove();
  }

  @Override
  public synchronized void close() throws IOException {
    super.close();
    waiting.forEach(VoterTls::close);
    waiting.clear();
    notifyAll();
  }
}
