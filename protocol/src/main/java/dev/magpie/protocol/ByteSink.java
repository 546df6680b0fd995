package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Writes what {@link ByteSource} reads, into an array that grows. */
public final class ByteSink {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int size;

  public ByteSink(int expectedSize) {
    bytes = new byte[expectedSize];
  }

  /** Seven bits a byte, lowest first; a set top bit says that more follow. */
  public ByteSink unsigned(long value) {
    reserve(MAX_VARINT_BYTES);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      bytes[size++] = (byte) (value | 0x80);
    }
    bytes[size++] = (byte) value;
    return this;
  }

  /** Zigzag: numbers near zero are short, whatever their sign. */
  public ByteSink signed(long value) {
    return unsigned((value << 1) ^ (value >> 63));
  }

  public ByteSink text(String text) {
    return sized(text.getBytes(UTF_8));
  }

  /** The length, then the bytes. */
  public ByteSink sized(byte[] source) {
    return unsigned(source.length).raw(source, 0, source.length);
  }

  public ByteSink raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public ByteSink raw(ByteSink other) {
    return raw(other.bytes, 0, other.size);
  }

  public int size() {
    return size;
  }

  /** Starts again, in the same array. */
  public void clear() {
    size = 0;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
