package dev.magpie.summary.counter;

import java.security.SecureRandom;
import java.util.Random;

/**
 * Hashes a key that is already packed into words, as {@link KeyStore} holds it.
 *
 * <p>The sum is Thorup's pair-multiply-shift ("High Speed Hashing for Integers and Strings", 2015):
 * over random addends, any two keys agree in its top 32 bits with probability 2^-32. A general
 * library hash would load the key's bytes a second time, and need them unpacked at each eviction.
 */
final class KeyHash {
  /** Places keys in the index. No output depends on it, so a sender cannot learn it from one. */
  static final KeyHash SECRET = new KeyHash(new SecureRandom());

  /**
   * Picks a key's floor cell. The same everywhere, since {@link Random}'s sequence is specified.
   */
  static final KeyHash PUBLIC = new KeyHash(new Random(0x6d6167706965L));

  // Two for each word of the longest key, then two for the length.
  private final long[] addends;

  KeyHash(Random random) {
    addends = new long[2 * (CounterTable.MAX_KEY_BYTES / Long.BYTES + 1)];
    for (int i = 0; i < addends.length; i++) {
      addends[i] = random.nextLong();
    }
  }

  /** The share of the sum that comes from the length and the three words that every key has. */
  long head(int length, long first, long second, long last) {
    return addends[addends.length - 1]
        + addends[addends.length - 2] * length
        + word(0, first)
        + word(1, second)
        + word(2, last);
  }

  /** The share of the sum that comes from one word. */
  long word(int position, long word) {
    return (addends[2 * position] + (word >>> 32))
        * (addends[2 * position + 1] + (word & 0xFFFFFFFFL));
  }

  /** Scrambles the sum, whose arithmetic patterns would form long runs under linear probing. */
  static int finish(long sum) {
    return (int) (((sum ^ (sum >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
