package dev.magpie.protocol;

import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Hashes and compares names where they lie, each a {@link Slice}. It reads no byte outside them.
 */
final class NameBytes {
  // A sender that knew these could choose names that all meet in one slot of a table. They change
  // only how long a search takes, and never what it finds.
  private static final long FIRST_SEED;
  private static final long SECOND_SEED;
  private static final long THIRD_SEED;

  static {
    SecureRandom random = new SecureRandom();
    FIRST_SEED = random.nextLong();
    SECOND_SEED = random.nextLong();
    THIRD_SEED = random.nextLong();
  }

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private NameBytes() {}

  static int hashOf(byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    long hash;
    if (last >= 0 && length <= Words.USUAL_NAME_BYTES) {
      long first = Words.get(bytes, offset) ^ FIRST_SEED;
      long middle = Words.get(bytes, offset + (last >>> 1)) ^ SECOND_SEED;
      hash = Words.fold(first, middle) ^ Words.get(bytes, offset + last);
    } else {
      hash = foldUnusual(bytes, offset, length);
    }
    return (int) ((Words.fold(hash, THIRD_SEED + length) * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  private static long foldUnusual(byte[] bytes, int offset, int length) {
    long hash = 0;
    if (length < Long.BYTES) {
      for (int i = offset; i < offset + length; i++) {
        hash = hash << Byte.SIZE | (bytes[i] & 0xFF);
      }
      return hash ^ FIRST_SEED;
    }
    int last = offset + length - Long.BYTES;
    for (int at = offset; at < last; at += Long.BYTES) {
      hash = Words.fold(Words.get(bytes, at) ^ FIRST_SEED, hash ^ SECOND_SEED);
    }
    return hash ^ Words.get(bytes, last);
  }

  static boolean areEqual(byte[] bytes, int name, byte[] otherBytes, int other) {
    return differenceOf(bytes, name, otherBytes, other) == 0;
  }

  /** Zero only if the names are equal. For usual ones, nothing branches on whether they are. */
  static long differenceOf(byte[] bytes, int name, byte[] otherBytes, int other) {
    return differenceOf(bytes, Slice.offset(name), Slice.length(name), otherBytes, other);
  }

  static long differenceOf(byte[] bytes, int from, int length, byte[] otherBytes, int other) {
    int otherFrom = Slice.offset(other);
    int otherLength = Slice.length(other);
    int last = length - Long.BYTES;
    int otherLast = otherLength - Long.BYTES;
    if ((last | otherLast | (Words.USUAL_NAME_BYTES - length)) < 0) {
      return Arrays.mismatch(
              bytes, from, from + length, otherBytes, otherFrom, otherFrom + otherLength)
          + 1L;
    }
    return (length ^ otherLength)
        | (Words.get(bytes, from) ^ Words.get(otherBytes, otherFrom))
        | (Words.get(bytes, from + (last >>> 1))
            ^ Words.get(otherBytes, otherFrom + (otherLast >>> 1)))
        | (Words.get(bytes, from + last) ^ Words.get(otherBytes, otherFrom + otherLast));
  }
}
