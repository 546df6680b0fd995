package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A TCP relay on loopback that can stop passing bytes, as if its far end were paused. */
final class Link implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> doomed = ConcurrentHashMap.newKeySet();
  private final Set<Socket> stalled = ConcurrentHashMap.newKeySet();
  // By the near end of each connection, what it has been sent since the snapshot.
  private final Map<Socket, ByteArrayOutputStream> answers = new ConcurrentHashMap<>();
  private volatile boolean resumedFromSnapshot;
  private volatile int port;
  private volatile CompletableFuture<Void> flowing = completedFuture(null);

  Link(int port) throws IOException {
    this.port = port;
    spawn(this::accept);
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void pause() {
    flowing = new CompletableFuture<>();
  }

  /** As after a power cut at the far end: each present connection breaks when it is next used. */
  void breakOnNextUse() {
    doomed.addAll(sockets);
  }

  /** Each present connection goes on taking bytes, and delivers none. New ones work. */
  void stall() {
    stalled.addAll(sockets);
  }

  void takeSnapshot() {
    sockets.stream()
        .filter(socket -> socket.getLocalPort() == listener.getLocalPort())
        .forEach(near -> answers.put(near, new ByteArrayOutputStream()));
  }

  /**
   * The connections of the snapshot now behave as if their near end had gone back to it: new bytes
   * are dropped as duplicates, and are met by the answers to the forgotten ones.
   */
  void resumeFromSnapshot() {
    resumedFromSnapshot = true;
  }

  boolean isInUse() {
    return !sockets.isEmpty();
  }

  void resume() {
    flowing.complete(null);
  }

  /** Leads new connections to this port, and leaves the present ones alone. */
  void divert(int newPort) {
    port = newPort;
  }

  /** Breaks the connections, losing what they held, and leads new ones to this port. */
  void reset(int newPort) {
    port = newPort;
    sockets.forEach(this::drop);
    resume();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    reset(port);
  }

  private void accept() {
    while (!listener.isClosed()) {
      Socket near = null;
      try {
        near = listener.accept();
        relay(near);
      } catch (IOException e) {
        if (near != null) {
          drop(near);
        }
      }
    }
  }

  private void relay(Socket near) throws IOException {
    int target = port;
    Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
    sockets.addAll(List.of(near, far));
    // A reset that came while it connected did not find these two.
    if (port != target) {
      drop(near);
      drop(far);
      return;
    }
    spawn(() -> pump(near, far));
    spawn(() -> pump(far, near));
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try {
      to.setTcpNoDelay(true);
      for (int n; (n = from.getInputStream().read(buffer)) > 0 && !doomed.remove(from); ) {
        flowing.join();
        ByteArrayOutputStream forgotten = resumedFromSnapshot ? answers.get(from) : null;
        if (forgotten != null) {
          forgotten.writeTo(from.getOutputStream());
        } else if (!stalled.contains(from)) {
          ByteArrayOutputStream sent = answers.get(to);
          if (sent != null) {
            sent.write(buffer, 0, n);
          }
          to.getOutputStream().write(buffer, 0, n);
        }
      }
    } catch (IOException e) {
      // One end has gone, and the other follows.
    } finally {
      drop(from);
      drop(to);
    }
  }

  private void drop(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "link");
    thread.setDaemon(true);
    thread.start();
  }
}
