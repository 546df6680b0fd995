package dev.magpie.protocol;

/**
 * A column of numbers in a Rice code, with its two parts apart.
 *
 * <pre>
 * rice = k unaryLength low* unary      nothing at all for no numbers
 * </pre>
 *
 * The low {@code k} bits of each number are {@link Bits}. The unary part has {@code number >> k}
 * zeros and a one for each. With {@code k} taken from the mean, no column takes more than {@code k
 * + 3} bits a number, so there are no escapes. Counting the ones checks the whole column.
 */
final class RiceColumn {
  static final RiceColumn EMPTY = new RiceColumn(new ByteSource(new byte[0]), 0, 0);

  /** What reading into ints may write beyond the last number. */
  static final int SLACK = 64;

  private final byte[] bytes;
  private final int count;
  private final int k;
  private final int lowAt;
  private final int unaryAt;
  // The sum of all (number >> k).
  private final int highSum;

  /** Checks and passes over so many numbers. A word must follow the source's end. */
  RiceColumn(ByteSource in, int count, int mostK) {
    this.bytes = in.array();
    this.count = count;
    if (count == 0) {
      k = lowAt = unaryAt = highSum = 0;
      return;
    }
    k = in.atMost(mostK);
    int length = in.atMost(count);
    lowAt = in.take(Bits.bytesOf(count, k));
    unaryAt = in.take(length);
    int last = length == 0 ? 0 : bytes[unaryAt + length - 1] & 0xFF;
    if (last == 0 || countOnes(unaryAt, Byte.SIZE * length) != count) {
      throw ByteSource.malformed("a column has too few or too many numbers");
    }
    highSum = Byte.SIZE * (length - 1) + Bits.widthOf(last) - count;
  }

  /** Writes by how much each value exceeds the base, which must be under 2^56. */
  static void write(long[] values, int count, long base, ByteSink out) {
    if (count == 0) {
      return;
    }
    // The whole sum may not fit a long.
    long lowSum = 0;
    long highSum = 0;
    for (int i = 0; i < count; i++) {
      lowSum += (values[i] - base) & 0xFFFF_FFFFL;
      highSum += (values[i] - base) >>> Integer.SIZE;
    }
    long rest = ((highSum % count) << Integer.SIZE) + lowSum;
    long mean = ((highSum / count) << Integer.SIZE) + rest / count;
    int k = Bits.widthOf(mean | 1) - 1;
    long unaryBits = count;
    for (int i = 0; i < count; i++) {
      unaryBits += (values[i] - base) >>> k;
    }
    int length = (int) (unaryBits + 7) >>> 3;
    out.unsigned(k).unsigned(length).column(values, count, base, k);
    writeUnary(values, count, base, k, out.zeros(length), out.size() - length);
  }

  private static void writeUnary(long[] values, int count, long base, int k, byte[] to, int at) {
    long word = 0;
    for (int i = 0, bit = -1, current = 0; i < count; i++) {
      bit += (int) ((values[i] - base) >>> k) + 1;
      // It begins a new word without a branch, which would often be mispredicted.
      word = (word & ~((current - (bit >>> 6)) >> 31)) | (1L << bit);
      current = bit >>> 6;
      Words.set(to, at + Long.BYTES * current, word);
    }
  }

  private int countOnes(int from, int bits) {
    int ones = 0;
    int at = from;
    for (int end = from + Long.BYTES * (bits >>> 6); at < end; at += Long.BYTES) {
      ones += Long.bitCount(Words.get(bytes, at));
    }
    return ones + Long.bitCount(Words.get(bytes, at) & Bits.maskOf(bits & 63));
  }

  int count() {
    return count;
  }

  /** Whether all numbers together take under 61 bits, so that {@link #sum} cannot overflow. */
  boolean isSummable() {
    return k <= 40;
  }

  long sum() {
    long low = 0;
    if (k == 1) {
      low = countOnes(lowAt, count);
    } else if (k > 1) {
      long mask = Bits.maskOf(k);
      for (int i = 0, bit = 0; i < count; i++, bit += k) {
        low += Words.get(bytes, lowAt + (bit >>> 3)) >>> (bit & 7) & mask;
      }
    }
    return ((long) highSum << k) + low;
  }

  /** True only if no number reaches the limit. It does not decode them. */
  boolean isSurelyBelow(long limit) {
    return count == 0 || highSum < limit >> k;
  }

  /** Whether no number reaches the limit. Only one that is near it needs the numbers decoded. */
  boolean isBelow(long limit) {
    if (isSurelyBelow(limit)) {
      return true;
    }
    long[] numbers = new long[count];
    read(0, numbers);
    for (long number : numbers) {
      if (number < 0 || number >= limit) {
        return false;
      }
    }
    return true;
  }

  /** Gives the base plus each number, all of which must fit. */
  void read(int base, int[] to) {
    byte[] in = bytes;
    int size = count;
    int width = k;
    int low = lowAt;
    int mask = (int) Bits.maskOf(width);
    for (int i = 0, at = unaryAt, next = 0, bit = 0; i < size; at += Long.BYTES) {
      long word = Words.get(in, at);
      for (int end = Math.min(size, i + Long.bitCount(word)); i < end; i++, bit += width) {
        int one = Long.numberOfTrailingZeros(word);
        word &= word - 1;
        int lowBits = (int) (Words.get(in, low + (bit >>> 3)) >>> (bit & 7)) & mask;
        to[i] = base + ((one - next) << width | lowBits);
        next = one + 1;
      }
      next -= Long.SIZE;
    }
  }

  /** Gives the base plus each number. */
  void read(long base, long[] to) {
    // The JIT would read a field again after each store.
    byte[] in = bytes;
    int size = count;
    int width = k;
    int low = lowAt;
    long mask = Bits.maskOf(width);
    for (int i = 0, at = unaryAt, next = 0, bit = 0; i < size; at += Long.BYTES) {
      long word = Words.get(in, at);
      for (int end = Math.min(size, i + Long.bitCount(word)); i < end; i++, bit += width) {
        int one = Long.numberOfTrailingZeros(word);
        word &= word - 1;
        long lowBits = Words.get(in, low + (bit >>> 3)) >>> (bit & 7) & mask;
        to[i] = base + ((long) (one - next) << width | lowBits);
        next = one + 1;
      }
      next -= Long.SIZE;
    }
  }
}
