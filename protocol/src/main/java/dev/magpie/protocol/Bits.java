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

  /**
   * Writes the low bits of by how much each value exceeds the base, and returns where the column
   * ends.
   */
  public static int pack(long[] values, int count, long base, int width, byte[] out, int at) {
    if (width == 0) {
      return at;
    }
    long mask = maskOf(width);
    long word = 0;
    int position = at;
    int used = 0;
    int i = 0;
    // Each step waits for the one before, so narrow numbers go three at a time.
    for (int end = 3 * width <= MAX_WIDTH ? count - 2 : 0; i < end; i += 3) {
      long two = ((values[i + 1] - base) & mask) | ((values[i + 2] - base) & mask) << width;
      word |= (((values[i] - base) & mask) | two << width) << used;
      Words.set(out, position, word);
      used += 3 * width;
      position += used >>> 3;
      word >>>= used & ~7;
      used &= 7;
    }
    for (; i < count; i++) {
      word |= ((values[i] - base) & mask) << used;
      Words.set(out, position, word);
      used += width;
      position += used >>> 3;
      word >>>= used & ~7;
      used &= 7;
    }
    return at + bytesOf(count, width);
  }

  /** Reads so many numbers of a column into the array, from this place on. */
  static void unpack(byte[] bytes, int at, int width, int count, long[] to, int from) {
    long mask = maskOf(width);
    int i = from;
    int bit = Byte.SIZE * at;
    // Narrow numbers come four from one word.
    for (int end = 4 * width <= MAX_WIDTH ? from + count - 3 : 0; i < end; i += 4) {
      long word = from(bytes, bit);
      to[i] = word & mask;
      to[i + 1] = (word >>>= width) & mask;
      to[i + 2] = (word >>>= width) & mask;
      to[i + 3] = (word >>> width) & mask;
      bit += 4 * width;
    }
    for (; i < from + count; i++, bit += width) {
      to[i] = from(bytes, bit) & mask;
    }
  }

  public static long get(byte[] bytes, int at, int width, int index) {
    return from(bytes, Byte.SIZE * at + index * width) & maskOf(width);
  }

  /** At least {@link #MAX_WIDTH} bits, from this one of the array on. */
  public static long from(byte[] bytes, int bit) {
    return Words.get(bytes, bit >>> 3) >>> (bit & 7);
  }

  public static long maskOf(int width) {
    return (1L << width) - 1;
  }
}
