package dev.magpie.lab.torture.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.magpie.client.http.Keyring;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Reply;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** A node's two protocols on bare sockets, for what no client library would send. */
final class Wire {
  private static final int SILENCE_MS = 8_000;

  private Wire() {}

  /**
   * Sends the batches once, on a connection of their own. Their sequences must differ.
   *
   * @return the replies that came, by sequence
   */
  static Map<Long, Reply> send(URI node, List<Batch> batches) {
    Map<Long, Reply> replies = new HashMap<>();
    try (Socket socket = connect(node)) {
      DataOutputStream out =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      String token = Keyring.forUrl(node).currentToken();
      out.write(token == null ? Frames.opening() : Frames.opening(token));
      for (Batch batch : batches) {
        out.writeInt(batch.bytes().length);
        out.write(batch.bytes());
      }
      out.flush();
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (replies.size() < batches.size()) {
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        Reply reply = Reply.parse(frame);
        if (reply instanceof Reply.Saved saved) {
          replies.put(saved.sequence(), saved);
        } else if (reply instanceof Reply.Refused refused) {
          replies.put(refused.sequence(), refused);
        }
      }
    } catch (IOException away) {
      // The other batches have no answer.
    }
    return replies;
  }

  /** Returns the answer's status. */
  static int postGzipped(URI node, String path, byte[] body) throws IOException {
    try (Socket socket = connect(node)) {
      socket
          .getOutputStream()
          .write(head(node, "POST " + path, body.length, "Content-Encoding: gzip"));
      socket.getOutputStream().write(body);
      byte[] start = new byte["HTTP/1.1 200".length()];
      new DataInputStream(socket.getInputStream()).readFully(start);
      return Integer.parseInt(new String(start, US_ASCII).substring("HTTP/1.1 ".length()));
    }
  }

  /** All of a request but its body. */
  static byte[] head(URI node, String request, int bodyBytes, String... headers)
      throws IOException {
    String token = Keyring.forUrl(node).currentToken();
    StringBuilder head = new StringBuilder(request + " HTTP/1.1\r\n");
    head.append("Host: " + node.getAuthority() + "\r\nContent-Type: application/json\r\n");
    head.append("Content-Length: " + bodyBytes + "\r\n");
    head.append(token == null ? "" : "Authorization: Bearer " + token + "\r\n");
    List.of(headers).forEach(header -> head.append(header).append("\r\n"));
    return head.append("\r\n").toString().getBytes(US_ASCII);
  }

  private static Socket connect(URI node) throws IOException {
    Socket socket;
    try {
      if (node.getScheme().equals("https")) {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, Pem.trust(Keyring.forUrl(node).ca()).getTrustManagers(), null);
        socket = tls.getSocketFactory().createSocket();
      } else {
        socket = new Socket();
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    socket.setSoTimeout(SILENCE_MS);
    socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), SILENCE_MS);
    return socket;
  }
}
