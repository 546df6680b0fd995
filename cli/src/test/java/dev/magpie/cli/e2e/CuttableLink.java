package dev.magpie.cli.e2e;

import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A client's only way to a node, in the binary protocol. It hides the node's own URL. */
final class CuttableLink implements AutoCloseable {
  private enum State {
    OPEN,
    CUT_AT_NEXT_RECEIPT,
    CUT
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile State state = State.OPEN;

  CuttableLink(URI node) throws IOException {
    threads.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            threads.submit(() -> relay(client, node));
          }
        });
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** So a batch with events is saved, and its client does not hear of that. */
  void cutAtNextReceipt() {
    state = State.CUT_AT_NEXT_RECEIPT;
  }

  boolean isCut() {
    return state == State.CUT;
  }

  void mend() {
    state = State.OPEN;
  }

  private boolean relay(Socket client, URI url) throws IOException {
    try (client;
        Socket node = new Socket(url.getHost(), url.getPort())) {
      threads.submit(() -> forward(client, node));
      DataInputStream replies = new DataInputStream(node.getInputStream());
      while (!isCut()) {
        byte[] bytes = replies.readNBytes(replies.readInt());
        Reply reply = Reply.parse(bytes);
        if (reply instanceof Reply.Greeting hello) {
          bytes =
              new Reply.Greeting(
                      hello.windowMs(),
                      List.of(),
                      hello.timeMs(),
                      hello.clusterId(),
                      hello.generation(),
                      hello.form())
                  .toBytes();
        } else if (reply instanceof Reply.Saved saved
            && saved.receipt().saved() > 0
            && state == State.CUT_AT_NEXT_RECEIPT) {
          state = State.CUT;
        }
        if (!isCut() && !(reply instanceof Reply.Owner)) {
          ByteBuffer frame = ByteBuffer.allocate(Frames.LENGTH_BYTES + bytes.length);
          client.getOutputStream().write(frame.putInt(bytes.length).put(bytes).array());
        }
      }
      return true;
    }
  }

  private static long forward(Socket client, Socket node) throws IOException {
    try (node) {
      return client.getInputStream().transferTo(node.getOutputStream());
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
