package dev.magpie.summary.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.magpie.summary.counter.KeyHashes;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the texts that a recorder counts by, so that a row's key is one word. A number lasts
 * until a {@linkplain #keepOnly sweep} finds it unused, and no output may depend on it. Not
 * thread-safe.
 */
final class Texts {
  static final int ABSENT = 0;

  /** The unit of an amount that names none. Its text is empty too, but it is there. */
  static final int PLAIN_UNIT = 1;

  /** Of a number. A key has up to three, the first one lowest. */
  static final int BITS = 21;

  private static final int MOST = (1 << BITS) - 1;
  private static final int ENTRY_BYTES = 64;

  private byte[] @Nullable [] bytes = {{}, {}};
  private int[] hashes = new int[2];
  // The secret half of a text's hash above its number, or 0. At most half are taken.
  private long[] places = new long[4];
  private int count;
  private int lastGiven;
  private long freshBytes;

  static long keyOf(int first, int second) {
    return first | ((long) second << BITS);
  }

  static int numberIn(long key, int index) {
    return (int) (key >>> (BITS * index)) & MOST;
  }

  int numberOf(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return numberOf(utf8, 0, utf8.length);
  }

  /** Of up to 128 bytes of UTF-8. */
  int numberOf(byte[] text, int from, int to) {
    if (from == to) {
      return ABSENT;
    }
    long hash = KeyHashes.of(text, from, to - from);
    int at = placeOf(hash);
    for (; places[at] != 0; at = (at + 1) & (places.length - 1)) {
      if ((places[at] ^ hash) >>> Integer.SIZE == 0 && is((int) places[at], text, from, to)) {
        return (int) places[at];
      }
    }
    int number = freeNumber();
    bytes[number] = Arrays.copyOfRange(text, from, to);
    hashes[number] = (int) hash;
    places[at] = ((hash >>> Integer.SIZE) << Integer.SIZE) | number;
    freshBytes += ENTRY_BYTES + to - from;
    if (2 * ++count > places.length) {
      arrange(2 * places.length);
    }
    return number;
  }

  private int placeOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (places.length - 1);
  }

  private int freeNumber() {
    do {
      if (++lastGiven == bytes.length) {
        if (lastGiven > MOST) {
          throw new IllegalStateException("a recorder holds more texts than any room allows");
        }
        bytes = Arrays.copyOf(bytes, Math.min(MOST + 1, 2 * lastGiven));
        hashes = Arrays.copyOf(hashes, bytes.length);
      }
    } while (bytes[lastGiven] != null);
    return lastGiven;
  }

  private void arrange(int placeCount) {
    long[] old = places;
    places = new long[placeCount];
    for (long entry : old) {
      if (entry != 0 && bytes[(int) entry] != null) {
        int at = placeOf(entry);
        while (places[at] != 0) {
          at = (at + 1) & (placeCount - 1);
        }
        places[at] = entry;
      }
    }
  }

  boolean is(int number, byte[] text, int from, int to) {
    byte[] own = utf8Of(number);
    return Arrays.equals(own, 0, own.length, text, from, to);
  }

  String text(int number) {
    return new String(utf8Of(number), UTF_8);
  }

  private byte[] utf8Of(int number) {
    return requireNonNull(bytes[number]);
  }

  /** The same in every process, and 0 for the absent text. */
  int hashOf(int number) {
    return hashes[number];
  }

  /** Likewise, of a key's three texts. */
  int hashOfKey(long key) {
    return hashes[numberIn(key, 0)]
        + 0x85EBCA6B * hashes[numberIn(key, 1)]
        + 0xC2B2AE35 * hashes[numberIn(key, 2)];
  }

  /** By the first so many of their texts. */
  int compareKeys(long left, long right, int width) {
    int order = 0;
    for (int i = 0; i < width && order == 0; i++) {
      order = Arrays.compareUnsigned(utf8Of(numberIn(left, i)), utf8Of(numberIn(right, i)));
    }
    return order;
  }

  int heapBytesOf(int number) {
    return number == ABSENT ? 0 : ENTRY_BYTES + utf8Of(number).length;
  }

  /** Of the texts that have come since the last sweep. The users of the others account for them. */
  long freshBytes() {
    return freshBytes;
  }

  /** Forgets all other texts, whose numbers are then given again. */
  void keepOnly(BitSet used) {
    count = 0;
    for (int number = PLAIN_UNIT + 1; number < bytes.length; number++) {
      if (used.get(number)) {
        count++;
      } else {
        bytes[number] = null;
      }
    }

    arrange(4 * Integer.highestOneBit(count + 1));
    bytes = Arrays.copyOf(bytes, Math.max(PLAIN_UNIT + 1, used.length()));
    hashes = Arrays.copyOf(hashes, bytes.length);
    lastGiven = ABSENT;
    freshBytes = 0;
  }
}
