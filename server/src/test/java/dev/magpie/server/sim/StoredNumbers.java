package dev.magpie.server.sim;

import dev.magpie.protocol.ByteSource;
import java.util.stream.IntStream;

/** Reads columns of bits with none of the server's own decoding. */
final class StoredNumbers {
  private StoredNumbers() {}

  static long[] column(ByteSource in, byte[] bytes, int count, long width) {
    int at = in.skip((int) (count * width + 7) / 8);
    return IntStream.range(0, count).mapToLong(i -> bits(bytes, at, (int) width, i)).toArray();
  }

  static long bits(byte[] bytes, int at, int width, int index) {
    long value = 0;
    for (int bit = (index + 1) * width - 1; bit >= index * width; bit--) {
      value = 2 * value + (bytes[at + bit / 8] >> (bit % 8) & 1);
    }
    return value;
  }
}
