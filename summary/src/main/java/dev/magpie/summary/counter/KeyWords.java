package dev.magpie.summary.counter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads a key as 64-bit words, which together with its length determine it.
 *
 * <p>Every key has three: its bytes 0-7, 8-15, and its last eight. They overlap in a shorter key,
 * so all lengths from 8 to 24 take the same straight-line code. What a longer key has in between is
 * its <i>tail</i>. A key of under eight bytes is all in the first word.
 *
 * <p>A <i>packed</i> key is {@code count << 8 | length}, then the three words, then any tail.
 */
final class KeyWords {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int TAIL_OFFSET = 2 * Long.BYTES;
  static final int MAX_TAIL_WORDS = tailWords(CounterTable.MAX_KEY_BYTES);

  /** Those of a packed key that come before its tail. */
  static final int HEAD_WORDS = 4;

  static final int MAX_WORDS = HEAD_WORDS + MAX_TAIL_WORDS;
  static final int LENGTH_BITS = 8;

  private KeyWords() {}

  /** The size of a packed key. */
  static int wordsOf(int length) {
    return HEAD_WORDS + tailWords(length);
  }

  /** Where the next packed key begins. */
  static int after(long[] words, int at) {
    return at + wordsOf(lengthIn(words[at]));
  }

  /** Takes the first word of a packed key. */
  static int lengthIn(long header) {
    return (int) header & ((1 << LENGTH_BITS) - 1);
  }

  static void pack(byte[] key, int offset, int length, int events, long[] words, int at) {
    if (events < 1) {
      throw new IllegalArgumentException("cannot count " + events + " events");
    }
    words[at] = (long) events << LENGTH_BITS | length;
    words[at + 1] = first(key, offset, length);
    words[at + 2] = second(key, offset, length);
    words[at + 3] = last(key, offset, length);
    if (hasTail(length)) {
      for (int i = 0; i < tailWords(length); i++) {
        words[at + HEAD_WORDS + i] = tail(key, offset, i);
      }
    }
  }

  /** Also checks the length, so it is read before the others. */
  static long first(byte[] key, int offset, int length) {
    return length >= Long.BYTES && length <= CounterTable.MAX_KEY_BYTES
        ? (long) WORDS.get(key, offset)
        : shortKey(key, offset, length);
  }

  static long second(byte[] key, int offset, int length) {
    return length < Long.BYTES ? 0 : (long) WORDS.get(key, offset + secondOffset(length));
  }

  static long last(byte[] key, int offset, int length) {
    return length < Long.BYTES ? 0 : (long) WORDS.get(key, offset + length - Long.BYTES);
  }

  static long tail(byte[] key, int offset, int word) {
    return (long) WORDS.get(key, offset + TAIL_OFFSET + word * Long.BYTES);
  }

  static boolean hasTail(int length) {
    return length > TAIL_OFFSET + Long.BYTES;
  }

  static int tailWords(int length) {
    return hasTail(length) ? (length - TAIL_OFFSET - 1) / Long.BYTES : 0;
  }

  static byte[] toKey(int length, long first, long second, long last, long[] tails, int tailStart) {
    byte[] key = new byte[Math.max(length, Long.BYTES)];
    WORDS.set(key, 0, first);
    if (length < Long.BYTES) {
      return Arrays.copyOf(key, length);
    }
    WORDS.set(key, secondOffset(length), second);
    WORDS.set(key, length - Long.BYTES, last);
    for (int i = 0; i < tailWords(length); i++) {
      WORDS.set(key, TAIL_OFFSET + i * Long.BYTES, tails[tailStart + i]);
    }
    return key;
  }

  private static long shortKey(byte[] key, int offset, int length) {
    if (length < 1 || length > CounterTable.MAX_KEY_BYTES) {
      throw new IllegalArgumentException("a key has 1 to 128 bytes, not " + length);
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (key[offset + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return word;
  }

  private static int secondOffset(int length) {
    return Math.min(Long.BYTES, length - Long.BYTES);
  }
}
