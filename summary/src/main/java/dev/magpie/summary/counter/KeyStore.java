package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A bounded map from keys to counts, in flat arrays. It knows nothing of errors or eviction.
 *
 * <p>Entries are numbered in order of arrival. Only the index depends on the hash, and it compares
 * whole keys, so a collision changes neither a count nor that order.
 *
 * <p>An entry is half a cache line: a key as {@link KeyWords} packs it. Tails are stored apart.
 */
final class KeyStore {
  static final int MAX_CAPACITY = 1 << 20;
  static final int CACHE_LINE_BYTES = 64;

  private static final int STRIDE = KeyWords.HEAD_WORDS;
  private static final int LENGTH_BITS = KeyWords.LENGTH_BITS;
  private static final int ENTRY_MASK = 2 * MAX_CAPACITY - 1;
  private static final int ENTRY_BITS = Integer.bitCount(ENTRY_MASK);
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
   * Adds to a packed key's count if it is here.
   *
   * @param hash the key's {@link KeyHash#SECRET} one
   * @return whether it is
   */
  boolean increment(long[] key, int from, int hash, long events) {
    int entry = find(key, from, hash);
    if (entry >= 0) {
      entries[entry * STRIDE] += events << LENGTH_BITS;
    }
    return entry >= 0;
  }

  /** The entry of a packed key with this {@link KeyHash#SECRET} hash, or -1. */
  int find(long[] key, int from, int hash) {
    int mask = index.length - 1;
    for (int probe = hash, slot; (slot = index[probe & mask]) != 0; probe++) {
      int entry = (slot & ENTRY_MASK) - 1;
      if (((slot ^ hash) & ~ENTRY_MASK) == 0 && holds(entry, key, from)) {
        return entry;
      }
    }
    return -1;
  }

  /** Reads a word of each cache line in use. */
  long sweep() {
    long sum = sweepIndex();
    for (int i = 0; i < size * STRIDE; i += CACHE_LINE_BYTES / Long.BYTES) {
      sum += entries[i];
    }
    return sum;
  }

  long sweepIndex() {
    long sum = 0;
    for (int i = 0; i < index.length; i += CACHE_LINE_BYTES / Integer.BYTES) {
      sum += index[i];
    }
    return sum;
  }

  /** Reads the first slot of each hash, and the entry that it names if that may be the key's. */
  long fetch(int[] hashes, int count) {
    int mask = index.length - 1;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index[hashes[i] & mask];
    }
    for (int i = 0; i < count && size > 0; i++) {
      int slot = index[hashes[i] & mask];
      int matches = (((slot ^ hashes[i]) >>> ENTRY_BITS) - 1) >> 31;
      int at = Math.max(0, (slot & ENTRY_MASK & matches) - 1) * STRIDE;
      // It may straddle two cache lines.
      sum += entries[at] + entries[at + STRIDE - 1];
    }
    return sum;
  }

  boolean holds(int entry, long[] key, int from) {
    int at = entry * STRIDE;
    long difference =
        KeyWords.lengthIn(entries[at] ^ key[from])
            | (entries[at + 1] ^ key[from + 1])
            | (entries[at + 2] ^ key[from + 2])
            | (entries[at + 3] ^ key[from + 3]);
    return difference == 0 && (!KeyWords.hasTail(length(entry)) || holdsTail(entry, key, from));
  }

  boolean hasRoomFor(int length) {
    return size < capacity && tailsUsed + KeyWords.tailWords(length) <= tailCapacity;
  }

  /** Adds a packed key that is absent and has room, and returns its entry. */
  int append(long[] key, int from, int hash, long count) {
    if (size == room()) {
      grow();
    }
    int entry = size;
    int at = entry * STRIDE;
    int length = KeyWords.lengthIn(key[from]);
    entries[at] = count << LENGTH_BITS | length;
    entries[at + 1] = key[from + 1];
    entries[at + 2] = key[from + 2];
    entries[at + 3] = key[from + 3];
    if (KeyWords.hasTail(length)) {
      appendTail(entry, key, from + STRIDE, KeyWords.tailWords(length));
    }
    size++;
    link(entry, hash);
    return entry;
  }

  /**
   * Drops this many entries, and renumbers the others without reordering. Of equal counts, the
   * later ones stay.
   *
   * @param dropped is told of each entry first
   * @param beside empty, or a value for each entry, which moves with it
   */
  void dropLightest(int leaving, IntConsumer dropped, long[] beside) {
    // The index is made again anyway. Until then it lists those that stay, and from `size` on those
    // that leave. Which is which is as good as random, so they are parted without a branch.
    long threshold = countOfRank(leaving);
    int ties = leaving - entriesBelow(threshold);
    for (int entry = 0, left = 0; entry < size; entry++) {
      long excess = count(entry) - threshold;
      int isTie = (int) (~(excess | -excess) >>> 63);
      ties -= isTie;
      index[entry - left] = entry;
      index[size + left] = entry;
      left += (int) (excess >>> 63) | (isTie & ~ties >>> 31);
    }
    for (int i = 0; i < leaving; i++) {
      dropped.accept(index[size + i]);
    }
    size -= leaving;
    tailsUsed = 0;
    for (int to = 0; to < size; to++) {
      int entry = index[to];
      if (beside.length > 0) {
        beside[to] = beside[entry];
      }
      int tailWords = KeyWords.tailWords(length(entry));
      if (tailWords > 0) {
        System.arraycopy(tails, tailStarts[entry], tails, tailsUsed, tailWords);
        tailStarts[to] = tailsUsed;
        tailsUsed += tailWords;
      }
      for (int word = 0; word < STRIDE; word++) {
        entries[to * STRIDE + word] = entries[entry * STRIDE + word];
      }
    }
    Arrays.fill(index, 0);
    linkAll();
  }

  /** The rank-th lowest count, from 1. Counts are usually small, so it gallops up to it. */
  private long countOfRank(int rank) {
    long low = 0;
    long high = 0;
    while (entriesBelow(high + 1) < rank) {
      low = high + 1;
      high = 2 * high + 1;
    }
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (entriesBelow(middle + 1) < rank) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int entriesBelow(long count) {
    int below = 0;
    for (int entry = 0; entry < size; entry++) {
      below += (int) ((count(entry) - count) >>> 63);
    }
    return below;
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
    return bytesForRoom(capacity) + (long) Long.BYTES * tailCapacity;
  }

  /**
   * The least bound on {@link #memoryBytes} that a new key raises by no more than {@code perKey}
   * and twice its tail.
   */
  long reservedBytes(long perKey) {
    long bytes = bytesForRoom(room());
    for (int room = room(); room < capacity; room = roomAfter(room)) {
      bytes = Math.max(bytes, bytesForRoom(roomAfter(room)) - perKey * (room + 1 - size));
    }
    return bytes
        + (long) Long.BYTES * Math.min(tailCapacity, Math.max(tails.length, 2 * tailsUsed));
  }

  private static long bytesForRoom(int room) {
    int slots = room == 0 ? 1 : slotsFor(room);
    return (long) Long.BYTES * room * STRIDE + (long) Integer.BYTES * (slots + room);
  }

  private int roomAfter(int room) {
    return Math.min(capacity, Math.max(FIRST_ROOM, 4 * room));
  }

  /** With the arrays' sizes, by which memory is charged. The index depends on the process. */
  void writeTo(WireWriter out) {
    out.writeVarint(room());
    out.writeVarint(size);
    out.writeLongs(entries, size * STRIDE);
    out.writeVarint(tails.length);
    out.writeVarint(tailsUsed);
    out.writeLongs(tails, tailsUsed);
    out.writeVarint(tailStarts.length);
    out.writeInts(tailStarts, Math.min(size, tailStarts.length));
  }

  void load(WireReader in) {
    int room = in.readInt("a table's room", 0, capacity);
    entries = new long[room * STRIDE];
    size = in.readInt("a table's size", 0, room);
    in.readLongs(entries, size * STRIDE);
    tails = new long[in.readInt("the room for tails", 0, tailCapacity)];
    tailsUsed = in.readInt("the length of the tails", 0, tails.length);
    in.readLongs(tails, tailsUsed);
    tailStarts = new int[in.readInt("the number of tails", 0, room)];
    in.readInts(tailStarts, Math.min(size, tailStarts.length));

    index = new int[room == 0 ? 1 : slotsFor(room)];
    linkAll();
  }

  private void linkAll() {
    for (int entry = 0; entry < size; entry++) {
      link(entry, hash(entry, KeyHash.SECRET));
    }
  }

  private void link(int entry, int hash) {
    int mask = index.length - 1;
    int probe = hash;
    while (index[probe & mask] != 0) {
      probe++;
    }
    index[probe & mask] = (hash & ~ENTRY_MASK) | (entry + 1);
  }

  private void grow() {
    int room = roomAfter(size);
    entries = Arrays.copyOf(entries, room * STRIDE);
    index = new int[slotsFor(room)];
    linkAll();
  }

  private void appendTail(int entry, long[] key, int from, int words) {
    if (tailStarts.length < room()) {
      tailStarts = Arrays.copyOf(tailStarts, room());
    }
    if (tails.length < tailsUsed + words) {
      tails = Arrays.copyOf(tails, Math.min(tailCapacity, 2 * (tailsUsed + words)));
    }
    tailStarts[entry] = tailsUsed;
    for (int i = 0; i < words; i++) {
      tails[tailsUsed++] = key[from + i];
    }
  }

  private boolean holdsTail(int entry, long[] key, int from) {
    for (int i = 0; i < KeyWords.tailWords(length(entry)); i++) {
      if (tails[tailStarts[entry] + i] != key[from + STRIDE + i]) {
        return false;
      }
    }
    return true;
  }

  private int length(int entry) {
    return KeyWords.lengthIn(entries[entry * STRIDE]);
  }

  /** The least power of two that is at least twice the room. */
  private static int slotsFor(int room) {
    return 2 * Integer.highestOneBit(2 * room - 1);
  }
}
