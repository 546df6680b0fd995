package dev.magpie.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Halves text that is nearly all decimal or lower-case hexadecimal digits, as most ids are after
 * their prefix. A compressor gains no more from it, and takes several times as long.
 *
 * <pre>
 * packed = pairCount word* (wordIndex word)*
 * </pre>
 *
 * Each pair of eight-byte words becomes one, with the first's digits in the low halves of its
 * bytes. The words that hold anything else follow as they are.
 */
public final class Digits {
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long LOW_HALVES = 0x0F * ONES;
  private static final int PAIR_BYTES = 2 * Long.BYTES;

  private Digits() {}

  /** Null if it would not save a quarter. The text is padded in place to whole pairs. */
  public static byte @Nullable [] pack(byte[] text, int size) {
    int pairs = padded(size) / PAIR_BYTES;
    Arrays.fill(text, size, pairs * PAIR_BYTES, (byte) '0');
    ByteSink head = new ByteSink(16).unsigned(pairs);
    byte[] packed = Arrays.copyOf(head.array(), head.size() + Long.BYTES * pairs);
    ByteSink others = new ByteSink(64);
    int spareBytes = size - size / 4 - packed.length;
    for (int pair = 0; pair < pairs && others.size() < spareBytes; pair++) {
      long word = valuesAt(text, 2 * pair, others) | valuesAt(text, 2 * pair + 1, others) << 4;
      Words.set(packed, head.size() + Long.BYTES * pair, word);
    }
    if (others.size() >= spareBytes) {
      return null;
    }
    byte[] whole = Arrays.copyOf(packed, packed.length + others.size());
    System.arraycopy(others.array(), 0, whole, packed.length, others.size());
    return whole;
  }

  /** Also lists the word if it would not come back from its values. */
  private static long valuesAt(byte[] text, int index, ByteSink others) {
    long word = Words.get(text, Long.BYTES * index);
    long values = ((word & LOW_HALVES) + 9 * (word >>> 6 & ONES)) & LOW_HALVES;
    if (Words.hexDigits(values) != word) {
      others.unsigned(index).raw(text, Long.BYTES * index, Long.BYTES);
    }
    return values;
  }

  static int padded(int size) {
    return (size + PAIR_BYTES - 1) / PAIR_BYTES * PAIR_BYTES;
  }

  /** With its padding. */
  public static int plainSize(byte[] packed) {
    return PAIR_BYTES * new ByteSource(packed).count();
  }

  /** Fills the start of the array, or throws a {@link Refusal}. */
  public static byte[] unpack(byte[] packed, byte[] text) {
    ByteSource in = new ByteSource(packed);
    int pairs = in.count();
    int from = in.take(Long.BYTES * pairs);
    for (int pair = 0; pair < pairs; pair++) {
      long word = Words.get(packed, from + Long.BYTES * pair);
      Words.set(text, PAIR_BYTES * pair, Words.hexDigits(word & LOW_HALVES));
      Words.set(text, PAIR_BYTES * pair + Long.BYTES, Words.hexDigits(word >>> 4 & LOW_HALVES));
    }
    while (in.hasMore()) {
      int index = in.atMost(2 * pairs - 1);
      Words.set(text, Long.BYTES * index, Words.get(packed, in.take(Long.BYTES)));
    }
    return text;
  }
}
