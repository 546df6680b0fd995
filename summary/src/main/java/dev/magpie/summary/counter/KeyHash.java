package dev.magpie.summary.counter;

import java.security.SecureRandom;
import java.util.Random;

/**
 * Hashes a key that is packed into words, as {@link KeyStore} holds it.
 *
 * <p>The sum is Thorup's pair-multiply-shift ("High Speed Hashing for Integers and Strings", 2015):
 * over random addends, any two keys agree in its top 32 bits with probability 2^-32. A general
 * library hash would need each stored key unpacked again whenever the index is rebuilt.
 *
 * <p>This is a record so that the JIT turns the fields of the two instances into constants, which
 * saves a quarter of the time of a hit.
 */
record KeyHash(long base, long perByte, Pair first, Pair second, Pair last, Pair[] tail) {
  /** Places keys in the index. No output depends on it, so a sender cannot learn it from one. */
  static final KeyHash SECRET = draw(new SecureRandom());

  /** Picks a key's floor cell. The same everywhere, as {@link Random}'s sequence is specified. */
  static final KeyHash PUBLIC = draw(new Random(0x6d6167706965L));

  /** The addends for the two halves of one word. */
  record Pair(long high, long low) {
    long share(long word) {
      return (high + (word >>> 32)) * (low + (word & 0xFFFFFFFFL));
    }
  }

  /** Hashes a key in the caller's buffer. */
  int of(byte[] key, int offset, int length) {
    long sum =
        head(
            length,
            KeyWords.first(key, offset, length),
            KeyWords.second(key, offset, length),
            KeyWords.last(key, offset, length));
    if (KeyWords.hasTail(length)) {
      for (int i = 0; i < KeyWords.tailWords(length); i++) {
        sum += tail[i].share(KeyWords.tail(key, offset, i));
      }
    }
    return finish(sum);
  }

  /** Hashes a key that {@link KeyWords} has packed. */
  int of(long[] words, int at) {
    int length = KeyWords.lengthIn(words[at]);
    long sum = head(length, words[at + 1], words[at + 2], words[at + 3]);
    if (KeyWords.hasTail(length)) {
      for (int i = 0; i < KeyWords.tailWords(length); i++) {
        sum += tail[i].share(words[at + KeyWords.HEAD_WORDS + i]);
      }
    }
    return finish(sum);
  }

  /** The share of the sum that comes from the length and the three words that every key has. */
  long head(int length, long firstWord, long secondWord, long lastWord) {
    return base
        + perByte * length
        + first.share(firstWord)
        + second.share(secondWord)
        + last.share(lastWord);
  }

  /** Scrambles the sum, whose arithmetic patterns would form long runs under linear probing. */
  static int finish(long sum) {
    return (int) (((sum ^ (sum >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32);
  }

  private static KeyHash draw(Random random) {
    Pair[] tail = new Pair[KeyWords.MAX_TAIL_WORDS];
    for (int i = 0; i < tail.length; i++) {
      tail[i] = pair(random);
    }
    return new KeyHash(
        random.nextLong(), random.nextLong(), pair(random), pair(random), pair(random), tail);
  }

  private static Pair pair(Random random) {
    return new Pair(random.nextLong(), random.nextLong());
  }
}
