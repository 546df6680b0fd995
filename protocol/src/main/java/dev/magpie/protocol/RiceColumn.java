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
  static final int SLACK = Long.BYTES;

  // For each byte of a unary part, a byte for each of its ones: how many zeros come just before it.
  private static final long[] RUNS = new long[256];

  static {
    for (int unary = 1; unary < RUNS.length; unary++) {
      int zeros = Integer.numberOfTrailingZeros(unary);
      RUNS[unary] = RUNS[unary >>> (zeros + 1)] << Byte.SIZE | zeros;
    }
  }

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
    int k = Bits.widthOf(meanOf(values, count, base) | 1) - 1;
    long unaryBits = count;
    for (int i = 0; i < count; i++) {
      unaryBits += (values[i] - base) >>> k;
    }
    int length = (int) (unaryBits + 7) >>> 3;
    out.unsigned(k).unsigned(length).column(values, count, base, k);
    writeUnary(values, count, base, k, out.room(length), out.size());
    out.resize(out.size() + length);
  }

  private static long meanOf(long[] values, int count, long base) {
    long sum = 0;
    long bits = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i] - base;
      bits |= values[i] - base;
    }
    if (bits >>> Integer.SIZE == 0) {
      return sum / count;
    }
    // The sum may not fit a long.
    long whole = 0;
    long rest = 0;
    for (int i = 0; i < count; i++) {
      whole += (values[i] - base) / count;
      rest += (values[i] - base) % count;
    }
    return whole + rest / count;
  }

  private static void writeUnary(long[] values, int count, long base, int k, byte[] to, int at) {
    int place = at;
    long word = 0;
    for (int i = 0, used = 0; i < count; i++) {
      for (used += (int) ((values[i] - base) >>> k); used >= Long.SIZE; used -= Long.SIZE) {
        Words.set(to, place, word);
        place += Long.BYTES;
        word = 0;
      }
      word |= 1L << used++;
    }
    Words.set(to, place, word);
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

  /**
   * Gives the base plus each number, all of which must fit.
   *
   * @param highs working memory. It needs {@link #SLACK}, as the other array does
   */
  void read(int base, int[] to, byte[] highs) {
    if (k <= Bits.MAX_WIDTH / 3 && readHighs(highs)) {
      joinParts(base, highs, to);
      return;
    }
    int mask = (int) Bits.maskOf(k);
    for (int i = 0, at = unaryAt, next = 0; i < count; at += Long.BYTES, next -= Long.SIZE) {
      for (long word = Words.get(bytes, at); word != 0 && i < count; word &= word - 1, i++) {
        int one = Long.numberOfTrailingZeros(word);
        int lowBits = (int) (Words.get(bytes, lowAt + ((i * k) >>> 3)) >>> ((i * k) & 7)) & mask;
        to[i] = base + ((one - next) << k | lowBits);
        next = one + 1;
      }
    }
  }

  /** Takes the unary part apart a byte at a time. Returns whether each number fits a byte. */
  private boolean readHighs(byte[] highs) {
    byte[] in = bytes;
    int zeros = 0;
    int allZeros = 0;
    for (int at = unaryAt, end = at + ((highSum + count + 7) >>> 3), i = 0; at < end; at++) {
      int unary = in[at] & 0xFF;
      Words.set(highs, i, RUNS[unary] + zeros);
      i += Integer.bitCount(unary);
      zeros = (zeros & ((unary - 1) >> 31)) + Integer.numberOfLeadingZeros(unary) - 24;
      allZeros |= zeros;
    }
    return allZeros < 128;
  }

  /** One word has the low bits of three numbers. */
  private void joinParts(int base, byte[] highs, int[] to) {
    // The JIT would read a field again after each store.
    byte[] in = bytes;
    int width = k;
    int low = lowAt;
    int unit = 1 << width;
    int mask = unit - 1;
    for (int i = 0, size = count, bit = 0; i < size; i += 3, bit += 3 * width) {
      long word = Words.get(in, low + (bit >>> 3)) >>> (bit & 7);
      to[i] = base + unit * (highs[i] & 0xFF) + ((int) word & mask);
      word >>>= width;
      to[i + 1] = base + unit * (highs[i + 1] & 0xFF) + ((int) word & mask);
      word >>>= width;
      to[i + 2] = base + unit * (highs[i + 2] & 0xFF) + ((int) word & mask);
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
