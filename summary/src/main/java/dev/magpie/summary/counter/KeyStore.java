package dev.magpie.summary.counter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * A bounded map from keys to counts, in flat arrays. It knows nothing of errors or eviction.
 *
 * <p>Entries are numbered in order of arrival. Only the index depends on the hash, and it compares
 * whole keys, so a collision changes neither a count nor that order.
 *
 * <p>An entry is four words: {@code count << 8 | length}, then the key's bytes 0-7, 8-15 and its
 * last eight. These overlap in a shorter key, so every length from 8 to 24 takes the same
 * straight-line code. What a longer key has in between is its <i>tail</i>, and is stored apart.
 */
final class KeyStore {
  static final int MAX_CAPACITY = 1 << 20;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int STRIDE = 4;
  private static final int HEAD_WORDS = 3;
  private static final int TAIL_OFFSET = 16;
  private static final int LENGTH_BITS = 8;
  private static final int LENGTH_MASK = 0xFF;
  private static final int FIRST_ROOM = 8;
  static final int MAX_TAIL_WORDS = tailWords(CounterTable.MAX_KEY_BYTES);

  private final int capacity;
  private final int tailCapacity;
  private final KeyHash hash;
  private long[] entries = {};
  private int size;
  // Linear probing, at most half full. A slot is 0, or holds the hash's bits above the mask and
  // entry + 1 below them, so that a search for an absent key seldom touches an entry.
  private int[] index = new int[1];
  private long[] tails = {};
  private int[] tailStarts = {};
  private int tailsUsed;

  KeyStore(int capacity, int tailCapacity, KeyHash hash) {
    this.capacity = capacity;
    this.tailCapacity = tailCapacity;
    this.hash = hash;
  }

  /**
   * Adds one to the key's count if it is here.
   *
   * @return whether it is
   */
  boolean increment(byte[] key, int offset, int length) {
    if (length < 1 || length > CounterTable.MAX_KEY_BYTES) {
      throw new IllegalArgumentException("a key has 1 to 128 bytes, not " + length);
    }
    long first = firstWord(key, offset, length);
    long second = secondWord(key, offset, length);
    long last = lastWord(key, offset, length);
    long sum = hash.head(length, first, second, last);
    int tailWords = tailWords(length);
    for (int i = 0; i < tailWords; i++) {
      sum += hash.word(HEAD_WORDS + i, tailWord(key, offset, i));
    }
    int code = KeyHash.finish(sum);
    int mask = index.length - 1;
    for (int probe = code; index[probe & mask] != 0; probe++) {
      int entry = (index[probe & mask] ^ (code & ~mask)) - 1;
      if (Integer.compareUnsigned(entry, mask) < 0) {
        int at = entry * STRIDE;
        long difference =
            ((entries[at] & LENGTH_MASK) ^ length)
                | (entries[at + 1] ^ first)
                | (entries[at + 2] ^ second)
                | (entries[at + 3] ^ last);
        if (difference == 0 && (tailWords == 0 || hasTail(entry, key, offset, tailWords))) {
          entries[at] += 1 << LENGTH_BITS;
          return true;
        }
      }
    }
    return false;
  }

  boolean hasRoomFor(int length) {
    return size < capacity && tailsUsed + tailWords(length) <= tailCapacity;
  }

  /** Adds a key that is absent and has room, with a count of zero, and returns its entry. */
  int append(byte[] key, int offset, int length) {
    if (size == room()) {
      grow();
    }
    int entry = size;
    int at = entry * STRIDE;
    entries[at] = length;
    entries[at + 1] = firstWord(key, offset, length);
    entries[at + 2] = secondWord(key, offset, length);
    entries[at + 3] = lastWord(key, offset, length);
    if (tailWords(length) > 0) {
      appendTail(entry, key, offset, tailWords(length));
    }
    size++;
    link(entry);
    return entry;
  }

  /** Asks about each entry once, in order, and renumbers those that stay without reordering. */
  void retain(IntPredicate stays) {
    int kept = 0;
    tailsUsed = 0;
    Arrays.fill(index, 0);
    for (int entry = 0; entry < size; entry++) {
      if (stays.test(entry)) {
        int tailWords = tailWords(length(entry));
        if (tailWords > 0) {
          System.arraycopy(tails, tailStarts[entry], tails, tailsUsed, tailWords);
          tailStarts[kept] = tailsUsed;
          tailsUsed += tailWords;
        }
        for (int word = 0; word < STRIDE; word++) {
          entries[kept * STRIDE + word] = entries[entry * STRIDE + word];
        }
        link(kept++);
      }
    }
    size = kept;
  }

  int size() {
    return size;
  }

  /** How many entries fit before the arrays grow. */
  int room() {
    return entries.length / STRIDE;
  }

  /** A count has 56 bits: 22 years of one key at 100 million events a second. */
  long count(int entry) {
    return entries[entry * STRIDE] >>> LENGTH_BITS;
  }

  void setCount(int entry, long count) {
    entries[entry * STRIDE] = count << LENGTH_BITS | length(entry);
  }

  byte[] key(int entry) {
    int at = entry * STRIDE;
    int length = length(entry);
    byte[] key = new byte[Math.max(length, Long.BYTES)];
    WORDS.set(key, 0, entries[at + 1]);
    if (length < Long.BYTES) {
      return Arrays.copyOf(key, length);
    }
    WORDS.set(key, secondOffset(length), entries[at + 2]);
    WORDS.set(key, length - Long.BYTES, entries[at + 3]);
    for (int i = 0; i < tailWords(length); i++) {
      WORDS.set(key, TAIL_OFFSET + i * Long.BYTES, tails[tailStarts[entry] + i]);
    }
    return key;
  }

  int hash(int entry, KeyHash function) {
    int at = entry * STRIDE;
    int length = length(entry);
    long sum = function.head(length, entries[at + 1], entries[at + 2], entries[at + 3]);
    for (int i = 0; i < tailWords(length); i++) {
      sum += function.word(HEAD_WORDS + i, tails[tailStarts[entry] + i]);
    }
    return KeyHash.finish(sum);
  }

  long memoryBytes() {
    return (long) Long.BYTES * (entries.length + tails.length)
        + (long) Integer.BYTES * (index.length + tailStarts.length);
  }

  /** What {@link #memoryBytes} can grow to. */
  long maxMemoryBytes() {
    return (long) Long.BYTES * (capacity * STRIDE + tailCapacity)
        + (long) Integer.BYTES * (slotsFor(capacity) + capacity);
  }

  private void link(int entry) {
    int code = hash(entry, hash);
    int mask = index.length - 1;
    int probe = code;
    while (index[probe & mask] != 0) {
      probe++;
    }
    index[probe & mask] = (code & ~mask) | (entry + 1);
  }

  private void grow() {
    int room = Math.min(capacity, Math.max(FIRST_ROOM, 4 * size));
    entries = Arrays.copyOf(entries, room * STRIDE);
    index = new int[slotsFor(room)];
    for (int entry = 0; entry < size; entry++) {
      link(entry);
    }
  }

  private void appendTail(int entry, byte[] key, int offset, int words) {
    if (tailStarts.length < room()) {
      tailStarts = Arrays.copyOf(tailStarts, room());
    }
    if (tails.length < tailsUsed + words) {
      tails = Arrays.copyOf(tails, Math.min(tailCapacity, 2 * (tailsUsed + words)));
    }
    tailStarts[entry] = tailsUsed;
    for (int i = 0; i < words; i++) {
      tails[tailsUsed++] = tailWord(key, offset, i);
    }
  }

  private boolean hasTail(int entry, byte[] key, int offset, int words) {
    for (int i = 0; i < words; i++) {
      if (tails[tailStarts[entry] + i] != tailWord(key, offset, i)) {
        return false;
      }
    }
    return true;
  }

  private int length(int entry) {
    return (int) entries[entry * STRIDE] & LENGTH_MASK;
  }

  /** The least power of two that is at least twice the room. */
  private static int slotsFor(int room) {
    return 2 * Integer.highestOneBit(2 * room - 1);
  }

  private static long firstWord(byte[] key, int offset, int length) {
    if (length >= Long.BYTES) {
      return (long) WORDS.get(key, offset);
    }
    Objects.checkFromIndexSize(offset, length, key.length);
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (key[offset + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return word;
  }

  private static long secondWord(byte[] key, int offset, int length) {
    return length < Long.BYTES ? 0 : (long) WORDS.get(key, offset + secondOffset(length));
  }

  private static long lastWord(byte[] key, int offset, int length) {
    return length < Long.BYTES ? 0 : (long) WORDS.get(key, offset + length - Long.BYTES);
  }

  private static long tailWord(byte[] key, int offset, int i) {
    return (long) WORDS.get(key, offset + TAIL_OFFSET + i * Long.BYTES);
  }

  private static int secondOffset(int length) {
    return Math.min(Long.BYTES, length - Long.BYTES);
  }

  private static int tailWords(int length) {
    return Math.max(0, (length - TAIL_OFFSET - 1) >> 3);
  }
}
