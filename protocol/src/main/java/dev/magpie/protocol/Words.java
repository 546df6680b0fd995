package dev.magpie.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes eight bytes at a time, the first of them lowest. */
public final class Words {
  /** The top bit of each byte. */
  static final long TOP_BITS = 0x8080_8080_8080_8080L;

  /** Most names fit three words, so those are read without a loop. See {@link #ofName}. */
  public static final int USUAL_NAME_BYTES = 3 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long get(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  public static void set(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
  }

  /**
   * The word that begins {@code at} bytes into a name, or its last word if that one would pass its
   * end. A name of under eight bytes is all in each of its words. Nothing here branches on the
   * length, but seven bytes of the array must come before the name.
   */
  public static long ofName(byte[] bytes, int offset, int length, int at) {
    int last = length - Long.BYTES;
    return get(bytes, offset + Math.min(at, last)) >>> (Byte.SIZE * Math.max(0, -last));
  }

  /** Folds the halves of a 128-bit product, so that every bit can change every other. */
  public static long fold(long a, long b) {
    return (a * b) ^ Math.multiplyHigh(a, b);
  }

  /** Turns each byte, which must be below 16, into its lower-case digit. */
  public static long hexDigits(long values) {
    long ones = TOP_BITS >>> 7;
    long letters = (values + 6 * ones) >>> 4 & ones;
    return values + '0' * ones + ('a' - '0' - 10) * letters;
  }

  /**
   * The place of the first control character or of either ASCII delimiter, or 8 if there is none.
   */
  public static int findDelimiter(long word, int one, int other) {
    long ones = TOP_BITS >>> 7;
    // A byte borrows if it is such a one, and no byte below the first of them does.
    long borrows =
        ((word ^ (one * ones)) - ones) | ((word ^ (other * ones)) - ones) | (word - ' ' * ones);
    return Long.numberOfTrailingZeros(borrows & ~word & TOP_BITS) >>> 3;
  }

  /** How many decimal digits the word begins with. */
  public static int countDigits(long word) {
    long ones = TOP_BITS >>> 7;
    long values = word ^ ('0' * ones);
    // A byte above 9 reaches its top bit, and no byte below the first of them carries.
    return Long.numberOfTrailingZeros(((values + 0x76 * ones) | values) & TOP_BITS) >>> 3;
  }

  /** The number that the word's first 1 to 8 bytes spell, which must be decimal digits. */
  public static long valueOfDigits(long word, int count) {
    long digits = (word & 0x0F0F_0F0F_0F0F_0F0FL) << (Long.SIZE - Byte.SIZE * count);
    long pairs = (10 * digits + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long fours = (100 * pairs + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (10_000 * fours + (fours >>> 32)) & 0xFFFF_FFFFL;
  }

  /** The number that four bytes begin with. {@code ends} has those top bits that they lack. */
  static int varintIn(int bytes, int ends) {
    int own = bytes & (ends ^ (ends - 1));
    int pairs = (own & 0x007F007F) | (own >>> 1 & 0x3F803F80);
    return (pairs & 0xFFFF) | (pairs >>> 16 << 14);
  }

  static boolean isAscii(byte[] bytes, int offset, int length) {
    long bits = 0;
    if (length < Long.BYTES) {
      for (int i = offset; i < offset + length; i++) {
        bits |= bytes[i];
      }
    } else {
      int last = offset + length - Long.BYTES;
      bits = get(bytes, last);
      for (int i = offset; i < last; i += Long.BYTES) {
        bits |= get(bytes, i);
      }
    }
    return (bits & TOP_BITS) == 0;
  }
}
