package dev.magpie.client;

import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * A connection that speaks {@link Frames}. It works in its loop's buffers, and keeps bytes of its
 * own only when a read or a write stops halfway.
 */
final class SocketLink implements Host.Link {
  private final EventLoop loop;
  private final String url;
  private final Host.Guest guest;
  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private @Nullable Tls tls;
  // Not copied until the socket takes them, or a silent node would double the client's heap.
  private final Queue<byte[]> queued = new ArrayDeque<>();
  private boolean established;
  private byte[] opening = {};
  // What the socket has not taken yet, ready for the wire, or null if there is none.
  private @Nullable Queue<ByteBuffer> unwritten;
  private boolean broken;
  private boolean closed;

  // The reply that is arriving.
  private int lengthBytesRead;
  private int length;
  private @Nullable ByteBuffer reply;

  SocketLink(EventLoop loop, String url, Host.Guest guest) {
    this.loop = loop;
    this.url = url;
    this.guest = guest;
  }

  void open(Dialer dialer) {
    try {
      InetSocketAddress node = dialer.addressOf(url);
      opening = dialer.opening();
      SSLEngine engine = dialer.engineFor(node);
      tls = engine == null ? null : new Tls(engine, loop, this::transmit, this::receive);
      channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      key = loop.watch(channel, OP_CONNECT, this::serve);
      if (channel.connect(new InetSocketAddress(node.getHostString(), node.getPort()))) {
        connected();
      }
    } catch (IOException | RuntimeException | LinkageError failure) {
      fail(failure);
    } catch (Error failure) {
      // Nobody else knows of this link yet.
      release();
      throw failure;
    }
  }

  @Override
  public String url() {
    return url;
  }

  @Override
  public void send(byte[] batch) {
    if (!broken) {
      try {
        queued.add(batch);
        writeQueued();
      } catch (IOException | RuntimeException failure) {
        fail(failure);
      }
    }
  }

  @Override
  public boolean isBackedUp() {
    return !queued.isEmpty();
  }

  @Override
  public void close() {
    closed = true;
    release();
  }

  private void serve() {
    try {
      if (!broken && requireNonNull(key).isConnectable()) {
        if (channel().finishConnect()) {
          connected();
        }
      } else if (!broken) {
        boolean wasBackedUp = isBackedUp();
        writeRest();
        writeQueued();
        read();
        if (wasBackedUp && !isBackedUp() && !broken) {
          guest.wake();
        }
      }
    } catch (IOException | RuntimeException failure) {
      fail(failure);
    }
  }

  private void connected() throws IOException {
    requireNonNull(key).interestOps(OP_READ);
    if (tls == null) {
      established();
    } else {
      tls.beginHandshake();
    }
  }

  /** With TLS, the node has now proved that it has its name, and so may see the token. */
  private void established() throws IOException {
    established = true;
    write(loop.plainOut.clear(), opening);
    writeQueued();
  }

  private void writeQueued() throws IOException {
    while (established && unwritten == null && !queued.isEmpty()) {
      byte[] batch = queued.remove();
      write(loop.plainOut.clear().putInt(batch.length), batch);
    }
  }

  /** Writes what the buffer holds, and then these bytes. */
  private void write(ByteBuffer buffer, byte[] bytes) throws IOException {
    for (int done = 0; done < bytes.length; buffer.clear()) {
      int count = Math.min(buffer.remaining(), bytes.length - done);
      buffer.put(bytes, done, count).flip();
      done += count;
      if (tls == null) {
        transmit(buffer);
      } else {
        tls.encrypt(buffer);
      }
    }
  }

  private void transmit(ByteBuffer wire) throws IOException {
    if (unwritten == null) {
      channel().write(wire);
    }
    if (wire.hasRemaining()) {
      if (unwritten == null) {
        unwritten = new ArrayDeque<>();
        requireNonNull(key).interestOps(OP_READ | OP_WRITE);
      }
      unwritten.add(ByteBuffer.allocate(wire.remaining()).put(wire).flip());
    }
  }

  private void writeRest() throws IOException {
    while (unwritten != null) {
      channel().write(unwritten.element());
      if (unwritten.element().hasRemaining()) {
        return;
      }
      unwritten.remove();
      if (unwritten.isEmpty()) {
        unwritten = null;
        requireNonNull(key).interestOps(OP_READ);
      }
    }
  }

  private void read() throws IOException {
    ByteBuffer wire = loop.wireIn.clear();
    if (tls != null) {
      tls.putRest(wire);
    }
    if (channel().read(wire) < 0) {
      throw new EOFException("the node closed the connection");
    }
    wire.flip();
    if (tls == null) {
      receive(wire);
      return;
    }
    tls.decrypt(wire);
    if (!broken && !established && tls.isEstablished()) {
      established();
    }
  }

  private void receive(ByteBuffer plain) throws IOException {
    while (plain.hasRemaining() && !broken) {
      if (reply == null) {
        length = (length << Byte.SIZE) | Byte.toUnsignedInt(plain.get());
        if (++lengthBytesRead < Frames.LENGTH_BYTES) {
          continue;
        }
        if (length < 0 || length > Frames.MAX_REPLY_BYTES) {
          throw new IOException("a reply is too long for this protocol");
        }
        reply = ByteBuffer.allocate(length);
      }
      int count = Math.min(reply.remaining(), plain.remaining());
      plain.get(reply.array(), reply.position(), count);
      if (!reply.position(reply.position() + count).hasRemaining()) {
        byte[] payload = reply.array();
        reply = null;
        length = 0;
        lengthBytesRead = 0;
        guest.replied(this, Reply.parse(payload));
      }
    }
  }

  private SocketChannel channel() {
    return requireNonNull(channel);
  }

  /** The guest hears in a task of its own, since a failure can surface within a call from it. */
  private void fail(Throwable failure) {
    if (!broken) {
      release();
      String reason = reasonFor(failure);
      loop.offer(
          () -> {
            if (!closed) {
              guest.broke(this, reason);
            }
          });
    }
  }

  /** BoringSSL names a bad certificate only in the cause of its exception. */
  static String reasonFor(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return "its certificate is not trusted; check the client's authority, and the host name in its URL (%s: %s)"
            .formatted(failure.getClass().getSimpleName(), cause.getMessage());
      }
    }
    return failure instanceof EOFException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private void release() {
    if (broken) {
      return;
    }
    broken = true;
    queued.clear();
    unwritten = null;
    if (tls != null) {
      tls.release();
    }
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException goneAnyway) {
      // The descriptor is given back even if closing reports an error.
    }
  }
}
