package dev.magpie.client;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;

/** Speaks the binary protocol on a real socket. The script gives a reply's bytes, or none. */
final class ScriptedNode implements AutoCloseable {
  volatile int form = Batch.CODED_FORM - 1;

  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Function<Batch, byte @Nullable []> script;

  ScriptedNode(Function<Batch, byte @Nullable []> script) throws IOException {
    this(ServerSocketFactory.getDefault(), script);
  }

  ScriptedNode(ServerSocketFactory factory, Function<Batch, byte @Nullable []> script)
      throws IOException {
    listener = factory.createServerSocket(0, 500, InetAddress.getLoopbackAddress());
    this.script = script;
    new Thread(this::accept).start();
  }

  String url() {
    return (listener instanceof SSLServerSocket ? "https" : "http")
        + "://127.0.0.1:"
        + listener.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        new Thread(() -> serve(socket)).start();
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      byte[] opening = new byte[Frames.OPENING_BYTES];
      in.readFully(opening);
      Frames.checkOpening(opening);
      write(socket, new Reply.Greeting(10_000, List.of(), 0, "ours", 0, form).toBytes());
      while (true) {
        byte[] batch = new byte[in.readInt()];
        in.readFully(batch);
        byte[] reply = script.apply(Batch.parse(batch));
        if (reply != null) {
          write(socket, reply);
        }
      }
    } catch (IOException left) {
      // The client has moved on.
    }
  }

  private static void write(Socket socket, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Frames.LENGTH_BYTES + payload.length);
    socket.getOutputStream().write(frame.putInt(payload.length).put(payload).array());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
