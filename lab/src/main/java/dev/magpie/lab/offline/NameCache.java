package dev.magpie.lab.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Decodes a name that keeps coming only once, so that its hash code is kept too. Bounded. */
final class NameCache {
  private static final int SLOTS = 1 << 16;

  private final byte[][] encoded = new byte[SLOTS][];
  private final String[] names = new String[SLOTS];

  String decode(byte[] bytes, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      hash = 31 * hash + bytes[at];
    }
    int slot = hash & (SLOTS - 1);
    byte[] known = encoded[slot];
    if (known == null || !Arrays.equals(known, 0, known.length, bytes, from, to)) {
      encoded[slot] = Arrays.copyOfRange(bytes, from, to);
      names[slot] = new String(encoded[slot], UTF_8);
    }
    return names[slot];
  }
}
