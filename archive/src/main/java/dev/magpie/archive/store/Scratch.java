package dev.magpie.archive.store;

import com.google.common.io.ByteSource;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Bytes that may be too many for the heap. They lie in a temporary file without a name, so even a
 * process that is killed leaves nothing behind. One writer at a time, and any number of readers.
 */
public final class Scratch extends ByteSource implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  // Not a channel, which an interrupt closes: that is how the SDK ends a try that takes too long.
  private final RandomAccessFile file;

  public Scratch() throws IOException {
    Path path = Files.createTempFile("magpie-", null);
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
  }

  /** Empties it. What is then written can be read once the stream is flushed. */
  public OutputStream rewrite() throws IOException {
    file.setLength(0);
    return new BufferedOutputStream(new Appender(), BUFFER_BYTES);
  }

  /** As a {@link Store.Reader}. */
  public Scratch fillFrom(InputStream in) throws IOException {
    try (OutputStream out = rewrite()) {
      in.transferTo(out);
    }
    return this;
  }

  @Override
  public long size() throws IOException {
    return file.length();
  }

  @Override
  public InputStream openStream() {
    return new Cursor();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private final class Appender extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      synchronized (file) {
        try {
          file.seek(file.length());
          file.write(bytes, offset, length);
        } catch (IOException e) {
          throw new IOException(
              "cannot write in %s: %s"
                  .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
              e);
        }
      }
    }
  }

  private final class Cursor extends InputStream {
    private long position;

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      synchronized (file) {
        file.seek(position);
        int count = file.read(bytes, offset, length);
        position += Math.max(0, count);
        return count;
      }
    }

    /** With this and {@link #skip}, a slice begins without reading all before it. */
    @Override
    public int available() throws IOException {
      return (int) Math.min(Integer.MAX_VALUE, size() - position);
    }

    @Override
    public long skip(long count) throws IOException {
      long skipped = Math.max(0, Math.min(count, size() - position));
      position += skipped;
      return skipped;
    }
  }
}
