package dev.magpie.protocol;

/**
 * Columns of numbers that each take the same number of bits, lowest first. Whole words are read and
 * written, so {@link #PADDING} bytes of the array must follow a column, and writing overwrites
 * them.
 */
public final class Bits {
  public static final int PADDING = Long.BYTES;

  /** A number and the bits before it in its first byte must fit a word. */
  static final int MAX_WIDTH = 56;

  private Bits() {}

  public static int widthOf(long largest) {
    return Long.SIZE - Long.numberOfLeadingZeros(largest);
  }

  public static int bytesOf(int count, int width) {
    return (count * width + 7) >>> 3;
  }

  /** Writes by how much each value exceeds the base, and returns where the column ends. */
  public static int pack(long[] values, int count, long base, int width, byte[] out, int at) {
    long word = 0;
    for (int i = 0, position = at, used = 0; i < count; i++) {
      word |= (values[i] - base) << used;
      Words.set(out, position, word);
      used += width;
      position += used >>> 3;
      word >>>= used & ~7;
      used &= 7;
    }
    return at + bytesOf(count, width);
  }

  public static long get(byte[] bytes, int at, int width, int index) {
    int bit = index * width;
    return (Words.get(bytes, at + (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1);
  }
}
