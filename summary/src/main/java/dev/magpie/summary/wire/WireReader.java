package dev.magpie.summary.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link WireWriter} wrote, and trusts none of it: every failure is a {@link
 * DamagedBytesException}. A value has one encoding only, so what decodes encodes to the same bytes.
 */
public final class WireReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** Refuses the input, for the given reason, unless the condition holds. */
  public static void check(boolean condition, String reason) {
    if (!condition) {
      throw new DamagedBytesException(reason);
    }
  }

  /** Returns 0 to 255. */
  public int readByte() {
    check(position < end, "it ends too early");
    return bytes[position++] & 0xFF;
  }

  /** Returns a value that is not negative. */
  public long readVarint() {
    long value = readBits();
    check(value >= 0, "a number is too large");
    return value;
  }

  /** Reads a varint that must lie in {@code [min, max]}; {@code what} names it in the error. */
  public long readLong(String what, long min, long max) {
    long value = readVarint();
    if (value < min || value > max) {
      throw new DamagedBytesException(what + " is " + value + ", not in " + min + ".." + max);
    }
    return value;
  }

  /** As {@link #readLong}. */
  public int readInt(String what, int min, int max) {
    return (int) readLong(what, min, max);
  }

  /**
   * Reads the number of items that follow. The rest of the input must be able to hold them, so the
   * caller may allocate that many.
   */
  public int readCount(String what, int minBytesEach) {
    long count = readVarint();
    if (count > remaining() / minBytesEach) {
      throw new DamagedBytesException(what + " is " + count + ", more than the bytes can hold");
    }
    return (int) count;
  }

  public long readSignedVarint() {
    long bits = readBits();
    return (bits >>> 1) ^ -(bits & 1);
  }

  public byte[] readBytes(int length) {
    check(length >= 0 && length <= remaining(), "it ends too early");
    byte[] result = new byte[length];
    readBytes(result, 0, length);
    return result;
  }

  public void readBytes(byte[] target, int offset, int length) {
    check(length >= 0 && length <= remaining(), "it ends too early");
    System.arraycopy(bytes, position, target, offset, length);
    position += length;
  }

  /** Fills the first so many places with what {@link WireWriter#writeLongs} wrote. */
  public void readLongs(long[] target, int count) {
    readRaw(count, target.length, Long.BYTES).asLongBuffer().get(target, 0, count);
  }

  public void readInts(int[] target, int count) {
    readRaw(count, target.length, Integer.BYTES).asIntBuffer().get(target, 0, count);
  }

  public void readChars(char[] target, int count) {
    readRaw(count, target.length, Character.BYTES).asCharBuffer().get(target, 0, count);
  }

  private ByteBuffer readRaw(int count, int room, int bytesEach) {
    check(count >= 0 && count <= room, "an array has too many values");
    check(count <= remaining() / bytesEach, "it ends too early");
    ByteBuffer raw = ByteBuffer.wrap(bytes, position, count * bytesEach);
    position += count * bytesEach;
    return raw.order(ByteOrder.LITTLE_ENDIAN);
  }

  public boolean readFlag() {
    return readInt("a flag", 0, 1) == 1;
  }

  public byte[] readSized() {
    return readBytes(readCount("a length", 1));
  }

  /** Passes over what {@link #readSized} would give, and returns where that begins in the array. */
  public int skipSized() {
    int length = readCount("a length", 1);
    position += length;
    return position - length;
  }

  public String readString() {
    byte[] text = readBytes(readCount("a name's length", 1));
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
    } catch (CharacterCodingException e) {
      throw new DamagedBytesException("a name is not UTF-8");
    }
  }

  /** A copy of what has been read since {@link #remaining} returned this. */
  public byte[] readSince(int remaining) {
    return Arrays.copyOfRange(bytes, end - remaining, position);
  }

  public int remaining() {
    return end - position;
  }

  private long readBits() {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      check(shift < 63 || next <= 1, "a number is too large");
      bits |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        check(next != 0 || shift == 0, "a number is padded");
        return bits;
      }
    }
  }
}
