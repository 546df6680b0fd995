package dev.magpie.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes eight bytes at a time, the first of them lowest. */
final class Words {
  /** The top bit of each byte. */
  static final long TOP_BITS = 0x8080_8080_8080_8080L;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long get(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  static void set(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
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
