package dev.magpie.server.engine.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes connections on, but once delivers {@link #FORGOTTEN} in place of {@link #SENT}. TCP does
 * that for a machine which sent the one, was resumed from a snapshot, and then sent the other.
 */
public final class SplicingRelay implements AutoCloseable {
  public static final String SENT = "made-after-resume";
  public static final String FORGOTTEN = "made-before-crash";

  private final ServerSocket listener;
  private final AtomicBoolean spliced = new AtomicBoolean();

  public SplicingRelay(int port, int onwardPort) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Threads.daemon("relay", () -> acceptAll(onwardPort)).start();
  }

  public boolean hasSpliced() {
    return spliced.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptAll(int onwardPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Threads.daemon("relay", () -> relay(caller, onwardPort)).start();
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void relay(Socket caller, int onwardPort) {
    try (caller;
        Socket onward = dial(onwardPort)) {
      Threads.daemon("relay", () -> copy(onward, caller)).start();
      copy(caller, onward);
    } catch (IOException | InterruptedException e) {
      // The caller dials again.
    }
  }

  /** A follower may call before its leader listens. */
  private Socket dial(int port) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return new Socket(listener.getInetAddress(), port);
      } catch (IOException refused) {
        if (attempt == 50) {
          throw refused;
        }
        Thread.sleep(20);
      }
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[65_536];
    try (from;
        to) {
      for (int size; (size = from.getInputStream().read(buffer)) >= 0; ) {
        String bytes = new String(buffer, 0, size, ISO_8859_1);
        if (bytes.contains(SENT) && !spliced.getAndSet(true)) {
          bytes = bytes.replace(SENT, FORGOTTEN);
        }
        to.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      }
    } catch (IOException e) {
      // One side has hung up.
    }
  }
}
