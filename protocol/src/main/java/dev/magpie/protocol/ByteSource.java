package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what {@link ByteSink} wrote. Bytes that make no sense raise a {@link Refusal}. */
public final class ByteSource {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteSource(byte[] bytes) {
    this(bytes, 0);
  }

  ByteSource(byte[] bytes, int position) {
    this(bytes, position, bytes.length);
  }

  private ByteSource(byte[] bytes, int position, int end) {
    this.bytes = bytes;
    this.position = position;
    this.end = end;
  }

  /**
   * Of all but the last 8 of these bytes, so that a whole word can be read at any of its places.
   */
  static ByteSource beforeWord(byte[] bytes, int from, int to) {
    if (to - from < Long.BYTES) {
      throw malformed("a column does not end");
    }
    return new ByteSource(bytes, from, to - Long.BYTES);
  }

  byte[] array() {
    return bytes;
  }

  public long unsigned() {
    if (position < end && bytes[position] >= 0) {
      return bytes[position++];
    }
    // A latency's length is as good as random, so up to four bytes are read without a branch.
    long word = position <= end - Long.BYTES ? Words.get(bytes, position) : -1;
    int ends = (int) (~word & Words.TOP_BITS);
    if (ends == 0) {
      return byteByByte();
    }
    position += (Integer.numberOfTrailingZeros(ends) + 1) >>> 3;
    return Words.varintIn((int) word, ends);
  }

  private long byteByByte() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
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
    if (end - position < Integer.BYTES) {
      throw malformed("a number does not end");
    }
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      value |= (bytes[position++] & 0xFF) << shift;
    }
    return value;
  }

  /** Eight bytes, lowest first. */
  public long word() {
    return Words.get(bytes, take(Long.BYTES));
  }

  /** A count of things that take at least a byte each, so it cannot ask for a huge allocation. */
  public int count() {
    long count = unsigned();
    if (count < 0 || count > end - position) {
      throw malformed("a length points past the end");
    }
    return (int) count;
  }

  /** A {@link #count} in {@code [0, most]}. */
  int count(int most) {
    int count = count();
    if (count > most) {
      throw tooLarge(count, most);
    }
    return count;
  }

  /** A number in {@code [0, most]}. */
  int atMost(int most) {
    long value = unsigned();
    if (value < 0 || value > most) {
      throw tooLarge(value, most);
    }
    return (int) value;
  }

  private Refusal tooLarge(long value, int most) {
    return malformed(
        "the number that ends at offset %s is too large: %s, where at most %s may be"
            .formatted(position - 1, Long.toUnsignedString(value), most));
  }

  public String text() {
    int length = count();
    return new String(bytes, skip(length), length, UTF_8);
  }

  /** Text that must follow the rule for {@link Names}. */
  public String name(String field) {
    int from = skipName(field);
    return new String(bytes, from, position - from, UTF_8);
  }

  /** Checks and passes over such text, and returns where it began. */
  int skipName(String field) {
    int length = count();
    if (!Names.isValid(bytes, position, length)) {
      throw Refusal.invalid(field, Names.RULE);
    }
    return skip(length);
  }

  void skipNameOrEmpty(String field) {
    if (hasMore() && bytes[position] == 0) {
      position++;
    } else {
      skipName(field);
    }
  }

  public byte[] sized() {
    int length = count();
    return Arrays.copyOfRange(bytes, skip(length), position);
  }

  public boolean hasMore() {
    return position < end;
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
    if (length > end - position) {
      throw malformed("a length points past the end");
    }
    return skip(length);
  }

  static Refusal malformed(String fault) {
    return new Refusal(Refusal.INVALID, null, "malformed bytes: " + fault);
  }
}
