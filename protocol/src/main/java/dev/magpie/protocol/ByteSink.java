package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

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
    if (value >>> 28 != 0) {
      return byteByByte(value);
    }
    // Lengths are as good as random, so up to four bytes are written without a branch.
    int bits = (int) value;
    int spread =
        (bits & 0x7F) | (bits << 1 & 0x7F00) | (bits << 2 & 0x7F0000) | (bits >>> 21 << 24);
    int followers = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(spread | 1)) >>> 3;
    Words.set(bytes, size, spread | (Words.TOP_BITS & ((1L << (8 * followers)) - 1)));
    size += followers + 1;
    return this;
  }

  private ByteSink byteByByte(long value) {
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

  /** Four bytes, lowest first, for a number that is as good as random. */
  public ByteSink fixed(int value) {
    reserve(Long.BYTES);
    Words.set(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Eight bytes, lowest first. */
  public ByteSink word(long value) {
    reserve(Long.BYTES);
    Words.set(bytes, size, value);
    size += Long.BYTES;
    return this;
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

  /** An event of a {@link Batch}. */
  void event(byte[] merchant, int offset, int length, int region, long stepMs, long latencyUs) {
    long step = (stepMs << 1) ^ (stepMs >> 63);
    if ((length | region | step) >>> 7 == 0) {
      // The usual event, in which each of those takes a byte.
      reserve(length + 3);
      int at = size;
      bytes[at] = (byte) length;
      System.arraycopy(merchant, offset, bytes, at + 1, length);
      bytes[at + length + 1] = (byte) region;
      bytes[at + length + 2] = (byte) step;
      size = at + length + 3;
    } else {
      unsigned(length).raw(merchant, offset, length).unsigned(region).unsigned(step);
    }
    unsigned(latencyUs);
  }

  /** See {@link Bits#pack}. */
  void column(long[] values, int count, long base, int width) {
    reserve(Bits.bytesOf(count, width) + Bits.PADDING);
    size = Bits.pack(values, count, base, width, bytes, size);
  }

  public ByteSink raw(ByteSink other) {
    return raw(other.bytes, 0, other.size);
  }

  /** The array itself, which begins with the bytes so far. The next write may replace it. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Starts again, in the same array. */
  public void clear() {
    size = 0;
  }

  /** The array, with room for so many more bytes and a word. {@link #resize} then takes them in. */
  byte[] room(int more) {
    reserve(more + Long.BYTES);
    return bytes;
  }

  /** Keeps just this many bytes of the array. */
  void resize(int kept) {
    size = kept;
  }

  /** Moves to an array without room to spare. */
  void trim() {
    bytes = toBytes();
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** The bytes so far, and each item as {@link #sized} writes it. It copies the items only once. */
  public byte[] toBytesWith(List<byte[]> items) {
    int length = size;
    for (byte[] item : items) {
      length += sizedLength(item.length);
    }
    ByteSink whole = new ByteSink(length).raw(this);
    items.forEach(whole::sized);
    return whole.finish();
  }

  /** What {@link #sized} writes for so many bytes. */
  public static int sizedLength(int length) {
    return lengthOf(length) + length;
  }

  /** What {@link #unsigned} writes. */
  static int lengthOf(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  /** The bytes, without a copy if they fill the array. Nothing may be written afterwards. */
  public byte[] finish() {
    return size == bytes.length ? bytes : toBytes();
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
