package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.lab.local.LocalNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Gives each connection to the next node, and can lose the answers that say "saved". It hangs up on
 * a GET, so that a sender cannot learn of a way around it.
 */
final class LossyProxy implements AutoCloseable {
  enum Fate {
    PASS,
    RESET,
    WITHHOLD
  }

  /** The bytes of each request that was saved, but whose sender was not told. */
  final List<byte[]> unanswered = new CopyOnWriteArrayList<>();

  /** The bytes of each request that got 400. */
  final List<byte[]> refused = new CopyOnWriteArrayList<>();

  volatile Supplier<Fate> fate = () -> Fate.PASS;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  LossyProxy(List<LocalNode> nodes) throws IOException {
    threads.submit(
        () -> {
          for (int turn = 0; ; turn++) {
            Socket caller = listener.accept();
            URI node = nodes.get(turn % nodes.size()).url();
            threads.submit(() -> relay(caller, node));
          }
        });
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  private boolean relay(Socket caller, URI url) throws IOException {
    try (caller;
        Socket node = new Socket(url.getHost(), url.getPort())) {
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      threads.submit(() -> forward(caller, node, request));
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = node.getInputStream().read(bytes)) >= 0; ) {
        if (request.toString(ISO_8859_1).startsWith("GET")) {
          break;
        }
        String asked = request.toString(ISO_8859_1);
        String answer = new String(bytes, 0, count, ISO_8859_1);
        if (answer.startsWith("HTTP/1.1 400")) {
          refused.add(request.toByteArray());
        }
        boolean saved =
            (asked.startsWith("POST /v1/events") || asked.startsWith("POST /v1/traces"))
                && answer.startsWith("HTTP/1.1 200");
        Fate chosen = saved ? fate.get() : Fate.PASS;
        if (chosen != Fate.PASS) {
          unanswered.add(request.toByteArray());
        }
        request.reset();
        if (chosen == Fate.PASS) {
          caller.getOutputStream().write(bytes, 0, count);
        } else if (chosen == Fate.RESET) {
          caller.setSoLinger(true, 0);
          break;
        }
      }
      return true;
    }
  }

  private static boolean forward(Socket caller, Socket node, ByteArrayOutputStream copy)
      throws IOException {
    try (node) {
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = caller.getInputStream().read(bytes)) >= 0; ) {
        copy.write(bytes, 0, count);
        node.getOutputStream().write(bytes, 0, count);
      }
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
