package dev.magpie.summary.counter;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A bounded map from keys to counts, in flat arrays. It knows nothing of errors or eviction.
 *
 * <p>Entries are numbered in order of arrival. Only the index depends on the hash, and it compares
 * whole keys, so a collision changes neither a count nor that order.
 *
 * <p>An entry is half a cache line: {@code count << 8 | length}, then the three words of {@link
 * KeyWords}. Tails are stored apart.
 */
final class KeyStore {
  static final int MAX_CAPACITY = 1 << 20;

  private static final int STRIDE = 4;
  private static final int LENGTH_BITS = 8;
  private static final int LENGTH_MASK = 0xFF;
  private static final int ENTRY_MASK = 2 * MAX_CAPACITY - 1;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int FIRST_ROOM = 8;

  private final int capacity;
  private final int tailCapacity;
  private long[] entries = {};
  private int size;
  // Linear probing, at most half full. A slot is 0, or holds entry + 1 under ENTRY_MASK and the
  // hash's own bits above it, so that a search for an absent key seldom touches an entry.
  private int[] index = new int[1];
  private long[] tails = {};
  private int[] tailStarts = {};
  private int tailsUsed;

  KeyStore(int capacity, int tailCapacity) {
    this.capacity = capacity;
    this.tailCapacity = tailCapacity;
  }

  /**
   * Adds to the key's count if it is here.
   *
   * @return whether it is
   */
  boolean increment(byte[] key, int offset, int length, long events) {
    int hash = KeyHash.SECRET.of(key, offset, length);
    int mask = index.length - 1;
    for (int probe = hash; index[probe & mask] != 0; probe++) {
      int slot = index[probe & mask];
      int entry = (slot & ENTRY_MASK) - 1;
      if (((slot ^ hash) & ~ENTRY_MASK) == 0 && holds(entry, key, offset, length)) {
        entries[entry * STRIDE] += events << LENGTH_BITS;
        return true;
      }
    }
    return false;
  }

  /** Reads a word of each cache line in use. */
  long sweep() {
    long sum = 0;
    for (int i = 0; i < size * STRIDE; i += CACHE_LINE_BYTES / Long.BYTES) {
      sum += entries[i];
    }
    for (int i = 0; i < index.length; i += CACHE_LINE_BYTES / Integer.BYTES) {
      sum += index[i];
    }
    return sum;
  }

  boolean holds(int entry, byte[] key, int offset, int length) {
    int at = entry * STRIDE;
    long difference =
        ((entries[at] & LENGTH_MASK) ^ length)
            | (entries[at + 1] ^ KeyWords.first(key, offset, length))
            | (entries[at + 2] ^ KeyWords.second(key, offset, length))
            | (entries[at + 3] ^ KeyWords.last(key, offset, length));
    return difference == 0 && (!KeyWords.hasTail(length) || holdsTail(entry, key, offset, length));
  }

  boolean hasRoomFor(int length) {
    return size < capacity && tailsUsed + KeyWords.tailWords(length) <= tailCapacity;
  }

  /** Adds a key that is absent and has room, with a count of zero, and returns its entry. */
  int append(byte[] key, int offset, int length) {
    if (size == room()) {
      grow();
    }
    int entry = size;
    int at = entry * STRIDE;
    entries[at] = length;
    entries[at + 1] = KeyWords.first(key, offset, length);
    entries[at + 2] = KeyWords.second(key, offset, length);
    entries[at + 3] = KeyWords.last(key, offset, length);
    if (KeyWords.hasTail(length)) {
      appendTail(entry, key, offset, KeyWords.tailWords(length));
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
        int tailWords = KeyWords.tailWords(length(entry));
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
    int tailStart = KeyWords.hasTail(length) ? tailStarts[entry] : 0;
    return KeyWords.toKey(
        length, entries[at + 1], entries[at + 2], entries[at + 3], tails, tailStart);
  }

  /** Equals {@code function.of} the entry's key. */
  int hash(int entry, KeyHash function) {
    int at = entry * STRIDE;
    int length = length(entry);
    long sum = function.head(length, entries[at + 1], entries[at + 2], entries[at + 3]);
    for (int i = 0; i < KeyWords.tailWords(length); i++) {
      sum += function.tail()[i].share(tails[tailStarts[entry] + i]);
    }
    return KeyHash.finish(sum);
  }

  long keyBytes() {
    return IntStream.range(0, size).mapToLong(this::length).sum();
  }

  long tailBytes() {
    return (long) Long.BYTES * tailsUsed;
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
    int hash = hash(entry, KeyHash.SECRET);
    int mask = index.length - 1;
    int probe = hash;
    while (index[probe & mask] != 0) {
      probe++;
    }
    index[probe & mask] = (hash & ~ENTRY_MASK) | (entry + 1);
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
      tails[tailsUsed++] = KeyWords.tail(key, offset, i);
    }
  }

  private boolean holdsTail(int entry, byte[] key, int offset, int length) {
    for (int i = 0; i < KeyWords.tailWords(length); i++) {
      if (tails[tailStarts[entry] + i] != KeyWords.tail(key, offset, i)) {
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
}
