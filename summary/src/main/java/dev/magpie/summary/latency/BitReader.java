package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;

/** Reads what {@link BitWriter} wrote, and trusts none of it. A number has one code only. */
final class BitReader {
  private static final long MAX_NUMBER = 1L << 58;
  private static final int MAX_WIDTH = 59;

  // Followed by a long's worth of zeros, so that a long can be read at any position up to the end.
  private final byte[] bytes;
  private final long end;
  private long position;

  /** Checks that the input can hold that many numbers, so the caller may allocate for them. */
  BitReader(WireReader in, long numbers) {
    int length = in.readCount("the length of a packed column", 1);
    end = (long) length * Byte.SIZE;
    WireReader.check(numbers <= end, "it lists more numbers than its bytes can hold");
    bytes = new byte[length + Long.BYTES];
    in.readBytes(bytes, 0, length);
  }

  /** Returns a number in [0, 2^58]. */
  long read(Scale scale) {
    int order = scale.order();
    long word = peek();
    int zeros = Long.numberOfTrailingZeros(word);
    int width = zeros + order;
    long shifted;
    if (zeros + 1 + width <= BitWriter.CHUNK_BITS) {
      skip(zeros + 1 + width);
      shifted = 1L << width | (word >>> (zeros + 1) & ((1L << width) - 1));
    } else {
      shifted = readLongCode(order);
    }
    long value = shifted - (1L << order);
    WireReader.check(value <= MAX_NUMBER, "a number is too large");
    scale.observe(value);
    return value;
  }

  long readSigned(Scale scale) {
    long folded = read(scale);
    return (folded >>> 1) ^ -(folded & 1);
  }

  void finish() {
    WireReader.check(end - position < Byte.SIZE && peek() == 0, "bits follow the last number");
  }

  private long readLongCode(int order) {
    int width = order;
    while (readBit() == 0) {
      WireReader.check(++width <= MAX_WIDTH, "a number is too large");
    }
    long shifted = 1L << width;
    for (int bit = 0; bit < width; bit++) {
      shifted |= readBit() << bit;
    }
    return shifted;
  }

  private long readBit() {
    long bit = peek() & 1;
    skip(1);
    return bit;
  }

  private long peek() {
    return (long) BitWriter.LONGS.get(bytes, (int) (position >> 3)) >>> (position & 7);
  }

  private void skip(int bits) {
    position += bits;
    WireReader.check(position <= end, "it ends too early");
  }
}
