package dev.magpie.server.engine.net;

import static dev.magpie.server.engine.net.Transcript.TRAILER_BYTES;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.nio.ByteBuffer;

/**
 * Keeps a {@link Transcript} of a connected socket, whose other end must do the same. It cuts the
 * stream into frames of its own. It has only the methods that ZooKeeper's leader and followers use.
 */
public final class CheckedSocket extends Socket {
  private static final int MAX_PAYLOAD_BYTES = 1 << 16;

  private final Socket socket;
  private final Transcript transcript = new Transcript();
  private final InputStream in;
  private final OutputStream out;

  public CheckedSocket(Socket socket) throws IOException {
    super((SocketImpl) null);
    this.socket = socket;
    in = new Verified(socket.getInputStream());
    out = new Signed(socket.getOutputStream());
  }

  /** It ends with an exception, never with -1. */
  @Override
  public InputStream getInputStream() {
    return in;
  }

  /** Each write is sent at once. */
  @Override
  public OutputStream getOutputStream() {
    return out;
  }

  @Override
  public synchronized void setSoTimeout(int timeoutMs) throws SocketException {
    socket.setSoTimeout(timeoutMs);
  }

  @Override
  public void setTcpNoDelay(boolean on) throws SocketException {
    socket.setTcpNoDelay(on);
  }

  @Override
  public SocketAddress getLocalSocketAddress() {
    return socket.getLocalSocketAddress();
  }

  @Override
  public SocketAddress getRemoteSocketAddress() {
    return socket.getRemoteSocketAddress();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public synchronized void close() throws IOException {
    socket.close();
  }

  @Override
  public String toString() {
    return socket.toString();
  }

  private final class Signed extends OutputStream {
    private final OutputStream wire;

    Signed(OutputStream wire) {
      this.wire = wire;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte});
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int count) throws IOException {
      for (int done = 0; done < count; done += MAX_PAYLOAD_BYTES) {
        int size = Math.min(MAX_PAYLOAD_BYTES, count - done);
        ByteBuffer payload = ByteBuffer.wrap(bytes, from + done, size);
        ByteBuffer trailer = transcript.sign(payload);
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + size + TRAILER_BYTES);
        wire.write(frame.putInt(size).put(payload).put(trailer).array());
      }
      wire.flush();
    }
  }

  private final class Verified extends InputStream {
    private final DataInputStream wire;
    private ByteBuffer unread = ByteBuffer.allocate(0);

    Verified(InputStream wire) {
      this.wire = new DataInputStream(new BufferedInputStream(wire));
    }

    @Override
    public int read() throws IOException {
      return Byte.toUnsignedInt(awaitBytes().get());
    }

    @Override
    public int read(byte[] bytes, int from, int most) throws IOException {
      int count = most == 0 ? 0 : Math.min(most, awaitBytes().remaining());
      unread.get(bytes, from, count);
      return count;
    }

    private ByteBuffer awaitBytes() throws IOException {
      if (!unread.hasRemaining()) {
        int size = wire.readInt();
        if (size <= 0 || size > MAX_PAYLOAD_BYTES) {
          throw new IOException("it sent a frame of " + size + " bytes");
        }
        ByteBuffer frame = ByteBuffer.allocate(size + TRAILER_BYTES);
        wire.readFully(frame.array());
        transcript.verify(frame.slice(0, size), frame.slice(size, TRAILER_BYTES));
        unread = frame.slice(0, size);
      }
      return unread;
    }
  }
}
