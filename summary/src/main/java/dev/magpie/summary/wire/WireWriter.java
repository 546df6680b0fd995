package dev.magpie.summary.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/** Appends values to a growing buffer, in the form that {@link WireReader} reads. */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private final int mostKept;
  private byte[] buffer;
  private int size;
  private int dropped;

  public WireWriter() {
    this(64, Integer.MAX_VALUE);
  }

  /** Beyond about {@code mostKept} bytes it only counts them. */
  WireWriter(int expectedBytes, int mostKept) {
    this.buffer = new byte[expectedBytes + MAX_VARINT_BYTES];
    this.mostKept = mostKept;
  }

  /** The bytes that were only counted. They are no part of {@link #size}. */
  int dropped() {
    return dropped;
  }

  /** Writes the low eight bits. */
  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  /** Writes a value that is not negative, seven bits a byte, lowest first. */
  public void writeVarint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("a varint cannot be negative: " + value);
    }
    writeBits(value);
  }

  /** Writes any value; those near zero, on either side, are short. */
  public void writeSignedVarint(long value) {
    writeBits((value << 1) ^ (value >> 63));
  }

  /** Writes the bytes without their length. */
  public void writeBytes(byte[] bytes, int offset, int length) {
    if (length > mostKept) {
      dropped = Math.addExact(dropped, length);
      return;
    }
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Writes the first so many as they lie in memory, which is several times faster than varints. */
  public void writeLongs(long[] values, int count) {
    writeRaw(count * Long.BYTES, to -> to.asLongBuffer().put(values, 0, count));
  }

  /** As {@link #writeLongs}. */
  public void writeInts(int[] values, int count) {
    writeRaw(count * Integer.BYTES, to -> to.asIntBuffer().put(values, 0, count));
  }

  /** As {@link #writeLongs}. */
  public void writeChars(char[] values, int count) {
    writeRaw(count * Character.BYTES, to -> to.asCharBuffer().put(values, 0, count));
  }

  private void writeRaw(int length, Consumer<ByteBuffer> fill) {
    if (length > mostKept) {
      dropped = Math.addExact(dropped, length);
      return;
    }
    reserve(length);
    fill.accept(ByteBuffer.wrap(buffer, size, length).order(ByteOrder.LITTLE_ENDIAN));
    size += length;
  }

  public void writeFlag(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes the number of bytes, then the bytes. */
  public void writeSized(byte[] bytes) {
    writeVarint(bytes.length);
    writeBytes(bytes, 0, bytes.length);
  }

  /** Writes the length of the text in UTF-8, then those bytes. */
  public void writeString(String text) {
    writeSized(text.getBytes(UTF_8));
  }

  public int size() {
    return size;
  }

  /** Starts again, in the same buffer. */
  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return toByteArray(0);
  }

  byte[] toByteArray(int spareBytes) {
    return Arrays.copyOf(buffer, size + spareBytes);
  }

  private void writeBits(long bits) {
    reserve(MAX_VARINT_BYTES);
    while ((bits & ~0x7FL) != 0) {
      buffer[size++] = (byte) (bits | 0x80);
      bits >>>= 7;
    }
    buffer[size++] = (byte) bits;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      grow(bytes);
    }
  }

  private void grow(int bytes) {
    if (size > mostKept) {
      dropped = Math.addExact(dropped, size);
      size = 0;
      reserve(bytes);
    } else {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, Math.addExact(size, bytes)));
    }
  }
}
