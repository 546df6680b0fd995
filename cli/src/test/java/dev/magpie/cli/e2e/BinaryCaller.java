package dev.magpie.cli.e2e;

import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;

/** One connection in the binary protocol, which sends whatever bytes it is given. */
final class BinaryCaller implements AutoCloseable {
  final Reply greeting;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  BinaryCaller(URI node) throws IOException {
    this(SocketFactory.getDefault(), node, Frames.opening());
  }

  BinaryCaller(SocketFactory sockets, URI node, byte[] opening) throws IOException {
    socket = sockets.createSocket(node.getHost(), node.getPort());
    socket.setSoTimeout((int) Eventually.LIMIT_MS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    out.write(opening);
    out.flush();
    greeting = read();
  }

  /** Returns as many replies, in the order in which they came. */
  List<Reply> send(List<byte[]> batches) throws IOException {
    for (byte[] batch : batches) {
      out.writeInt(batch.length);
      out.write(batch);
    }
    out.flush();
    List<Reply> replies = new ArrayList<>();
    while (replies.size() < batches.size()) {
      Reply reply = read();
      // A node may greet again, as when another would take the source's group over.
      if (!(reply instanceof Reply.Greeting)) {
        replies.add(reply);
      }
    }
    return replies;
  }

  private Reply read() throws IOException {
    Reply reply = Reply.parse(in.readNBytes(in.readInt()));
    return reply instanceof Reply.Held ? read() : reply;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
