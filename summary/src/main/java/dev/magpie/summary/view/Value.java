package dev.magpie.summary.view;

import java.security.SecureRandom;

/**
 * A text that a recorder counts by.
 *
 * @param hash its low half depends on the text alone. Its high half is secret, and no output
 *     depends on it, so a sender cannot crowd a table
 */
record Value(String text, long hash) {
  private static final long SECRET = new SecureRandom().nextLong() | 1;

  /** With this hash, a key of one value has that value's. */
  static final Value ABSENT = new Value(Key.ABSENT, 0);

  static Value of(String text) {
    if (text.isEmpty()) {
      return ABSENT;
    }
    int plain = 0;
    long secret = SECRET;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      plain = Integer.rotateLeft((plain ^ next) * 0x9E3779B1, 15);
      secret = Long.rotateLeft((secret ^ next) * SECRET, 29);
    }
    return new Value(text, (secret * SECRET & -1L << Integer.SIZE) | Integer.toUnsignedLong(plain));
  }

  /** Of a row's three values. Carries go only upwards, so the low half stays plain. */
  static long hashOf(Value first, Value second, Value third) {
    return first.hash + 0x85EBCA6BL * second.hash + 0xC2B2AE35L * third.hash;
  }

  long heapBytes() {
    return 24 + heapBytesOf(text);
  }

  static long heapBytesOf(String text) {
    return text.isEmpty() ? 0 : 48 + 2L * text.length();
  }
}
