package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes connections on to a server on loopback, until a client sends certain words. */
final class TrippingRelay implements AutoCloseable {
  enum Then {
    /** That connection passes nothing more on, but stays open. */
    HANG,
    /** Every connection ends at its next request. */
    FAIL
  }

  final CompletableFuture<Void> tripped = new CompletableFuture<>();
  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final String words;
  private final Then then;

  TrippingRelay(URI server, String words, Then then) throws IOException {
    this.words = words;
    this.then = then;
    threads.execute(
        () -> {
          try {
            while (true) {
              Socket client = port.accept();
              Socket onward = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
              threads.execute(() -> copy(client, onward, true));
              threads.execute(() -> copy(onward, client, false));
            }
          } catch (IOException closed) {
            // The test has ended.
          }
        });
  }

  String url() {
    return "http://127.0.0.1:" + port.getLocalPort();
  }

  private void copy(Socket from, Socket to, boolean isRequest) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        if (isRequest && new String(buffer, 0, length, ISO_8859_1).contains(words)) {
          tripped.complete(null);
        }
        if (!tripped.isDone()) {
          to.getOutputStream().write(buffer, 0, length);
        } else if (then == Then.FAIL) {
          return;
        }
      }
    } catch (IOException ended) {
      // Either side may hang up.
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
    threads.shutdownNow();
  }
}
