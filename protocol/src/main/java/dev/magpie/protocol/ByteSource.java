package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what {@link ByteSink} wrote. Bytes that make no sense raise a {@link Refusal}. */
public final class ByteSource {
  private final byte[] bytes;
  private int position;

  public ByteSource(byte[] bytes) {
    this(bytes, 0);
  }

  ByteSource(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public long unsigned() {
    if (position < bytes.length && bytes[position] >= 0) {
      return bytes[position++];
    }
    // A latency's length is as good as random, so up to four bytes are read without a branch.
    long word = position <= bytes.length - Long.BYTES ? Words.get(bytes, position) : -1;
    int ends = (int) (~word & Words.TOP_BITS);
    if (ends == 0) {
      return byteByByte();
    }
    position += (Integer.numberOfTrailingZeros(ends) + 1) >>> 3;
    return Words.varintIn((int) word, ends);
  }

  private long byteByByte() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed("a number does not end");
  }

  public long signed() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int fixed() {
    if (bytes.length - position < Integer.BYTES) {
      throw malformed("a number does not end");
    }
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      value |= (bytes[position++] & 0xFF) << shift;
    }
    return value;
  }

  /** A count of things that take at least a byte each, so it cannot ask for a huge allocation. */
  public int count() {
    long count = unsigned();
    if (count < 0 || count > bytes.length - position) {
      throw malformed("a length points past the end");
    }
    return (int) count;
  }

  /** A number in {@code [0, most]}. */
  int atMost(int most) {
    long value = unsigned();
    if (value < 0 || value > most) {
      throw malformed("a column is too large");
    }
    return (int) value;
  }

  public String text() {
    int length = count();
    return new String(bytes, skip(length), length, UTF_8);
  }

  /** Text that must follow the rule for {@link Names}. */
  public String name(String field) {
    int length = count();
    if (!Names.isValid(bytes, position, length)) {
      throw Refusal.invalid(field, Names.RULE);
    }
    return new String(bytes, skip(length), length, UTF_8);
  }

  public byte[] sized() {
    int length = count();
    return Arrays.copyOfRange(bytes, skip(length), position);
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  int position() {
    return position;
  }

  /** Passes over a length that {@link #count} gave, and returns where it began. */
  public int skip(int length) {
    position += length;
    return position - length;
  }

  /** As {@link #skip}, for a length that may point past the end. */
  int take(int length) {
    if (length > bytes.length - position) {
      throw malformed("a length points past the end");
    }
    return skip(length);
  }

  static Refusal malformed(String fault) {
    return new Refusal(Refusal.INVALID, null, "malformed bytes: " + fault);
  }
}
