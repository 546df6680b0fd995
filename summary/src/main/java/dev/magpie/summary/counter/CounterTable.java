package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the keys of one stream in bounded memory. It is exact until it is full; then it evicts its
 * lighter half, and goes on with a lower and an upper count for each key. Not thread-safe.
 *
 * <p>This is Space-Saving (Metwally et al., 2005), evicting in batches so that a known key costs
 * one lookup and one addition. The same stream gives the same summary on any machine.
 *
 * <p>Invariant: a key in the table was seen between {@code upper - missed} and {@code upper} times,
 * and any other key at most as often as its floor says. After n events no floor exceeds {@code n /
 * (guaranteedCapacity() / 2 + 1)}.
 */
public final class CounterTable {
  public static final int MAX_KEY_BYTES = 128;

  /** Sized for a shard that sees some hundred thousand events in a window. */
  public static final int DEFAULT_CAPACITY = 6144;

  /** How many entries a shard should ship: 19 to 25 KB of 21-byte names. */
  public static final int DEFAULT_KEEP = 1024;

  private static final int CELLS_PER_ENTRY = 4;
  // Memory is budgeted for keys of 48 bytes on average. Longer ones leave room for fewer entries,
  // though never for fewer than this.
  private static final int LONGEST_KEYS_HELD = 1024;
  private static final int TAIL_WORDS_PER_ENTRY = 3;

  private final int guaranteedCapacity;
  private final int capacity;
  // Its counts are the upper counts.
  private final KeyStore store;
  private final Floors floors;
  // By entry: the highest floor when the key arrived. Empty while the table is exact.
  private long[] missed = {};
  private long total;
  // Keys that are counted elsewhere. Summaries have them as entries that follow the store's.
  private PinnedColumn pinned = PinnedColumn.NONE;
  // For a key that comes by itself.
  private long[] packed = {};

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private long fetched;

  /**
   * Starts empty, and grows as keys arrive.
   *
   * @param capacity the most keys held at once, from 2 to 2^20
   */
  public CounterTable(int capacity) {
    if (capacity < 2 || capacity > KeyStore.MAX_CAPACITY) {
      throw new IllegalArgumentException("capacity must be from 2 to 2^20, not " + capacity);
    }
    int tailCapacity =
        Math.max(
            capacity * TAIL_WORDS_PER_ENTRY,
            Math.min(capacity, LONGEST_KEYS_HELD) * KeyWords.MAX_TAIL_WORDS);
    this.capacity = capacity;
    this.guaranteedCapacity = tailCapacity / KeyWords.MAX_TAIL_WORDS;
    this.store = new KeyStore(capacity, tailCapacity);
    this.floors = new Floors(capacity * CELLS_PER_ENTRY);
  }

  /** Counts one event. The key has 1 to 128 bytes, and is copied if it is new. */
  public void add(byte[] key, int offset, int length) {
    add(key, offset, length, 1);
  }

  /** Has the effect of counting this many events of the key, one after the other. */
  public void add(byte[] key, int offset, int length, int events) {
    if (packed.length == 0) {
      packed = new long[KeyWords.MAX_WORDS];
    }
    KeyWords.pack(key, offset, length, events, packed, 0);
    add(packed, 0);
  }

  /**
   * Counts the keys that {@link KeyWords} has packed into this many words, in order. The table has
   * usually left the cache. Many keys are worth reading all of it in order, and for fewer only
   * their places are fetched first.
   */
  void addAll(long[] words, int used) {
    fetched =
        used > size() / 2
            ? store.sweep() + floors.sweep() + pinned.sweep()
            : fetchEach(words, used);
    for (int at = 0; at < used; at = KeyWords.after(words, at)) {
      add(words, at);
    }
  }

  private long fetchEach(long[] words, int used) {
    int[] hashes = new int[used / KeyWords.HEAD_WORDS];
    int count = 0;
    for (int at = 0; at < used; at = KeyWords.after(words, at)) {
      hashes[count++] = KeyHash.SECRET.of(words, at);
    }
    return store.fetch(hashes, count);
  }

  private void add(long[] words, int at) {
    int events = (int) (words[at] >>> KeyWords.LENGTH_BITS);
    int hash = KeyHash.SECRET.of(words, at);
    if (store.increment(words, at, hash, events)) {
      total += events;
      return;
    }
    if (pinned.take(words, at, hash, events)) {
      return;
    }
    total += events;
    long floor = floors.highest();
    int left = isExact() ? events : floors.absorb(KeyHash.PUBLIC.of(words, at), events);
    if (left == 0) {
      return;
    }
    while (!store.hasRoomFor(KeyWords.lengthIn(words[at]))) {
      evictLighterHalf();
    }
    int entry = store.append(words, at, hash, floor + left);
    if (!isExact()) {
      missed[entry] = floor;
    }
  }

  public long total() {
    return total + pinned.total();
  }

  /** Takes over a listed key and its bounds. */
  interface Heir {
    void take(int rank, long lower, long upper);
  }

  /** Drops the list's keys and their counted events. They must be pinned before one comes again. */
  void giveUp(KeyList.Index keys, Heir heir) {
    long[] words = new long[KeyWords.MAX_WORDS];
    int leaving = 0;
    for (int entry = 0; entry < store.size(); entry++) {
      int hash = store.hash(entry, KeyHash.SECRET);
      if (keys.mayHave(hash)) {
        byte[] key = store.key(entry);
        KeyWords.pack(key, 0, key.length, 1, words, 0);
        int rank = keys.rankOf(words, 0, hash);
        if (rank >= 0) {
          heir.take(rank, lower(entry), store.count(entry));
          total -= lower(entry);
          store.setCount(entry, 0);
          leaving++;
        }
      }
    }
    if (leaving > 0) {
      store.dropLightest(leaving, entry -> {}, missed);
    }
  }

  /** In place of any before. No interval of theirs may be wider than this table's floor. */
  void pin(PinnedColumn keys) {
    pinned = keys;
  }

  /**
   * Takes a snapshot of the {@code keep} keys with the highest upper counts.
   *
   * <p>The caller promises that keys are divided among {@code columns} classes, and that this table
   * saw only keys of class {@code column}. If any key can reach any table, pass 0 and 1.
   */
  public CounterSummary summarize(int column, int columns, int keep) {
    CounterSummary.checkKeep(keep);
    long[] counts = counts();
    Cut cut = new Cut(counts, keep);
    return select(column, columns, cut.kept(counts), cut.threshold());
  }

  /**
   * Summarises tables that share no key, for a merge that will keep {@code keepTogether} keys. No
   * key can gain in that merge, so it is known beforehand which ones it would cut. They are left
   * out here, before they are copied and sorted.
   *
   * @param columnOf a different column for each table
   */
  public static List<CounterSummary> summarizeDisjoint(
      List<CounterTable> tables, int[] columnOf, int columns, int keep, int keepTogether) {
    List<int[]> candidates = new ArrayList<>();
    long[] dropped = new long[tables.size()];
    long[] all = new long[tables.size() * keep];
    int size = 0;
    for (int t = 0; t < tables.size(); t++) {
      long[] counts = tables.get(t).counts();
      Cut own = new Cut(counts, keep);
      dropped[t] = own.threshold();
      candidates.add(own.kept(counts));
      for (int entry : candidates.get(t)) {
        all[size++] = counts[entry];
      }
    }
    Cut common = new Cut(Arrays.copyOf(all, size), keepTogether);
    List<CounterSummary> summaries = new ArrayList<>();
    for (int t = 0, next = 0; t < tables.size(); t++) {
      int[] entries = candidates.get(t);
      int kept = 0;
      for (int entry : entries) {
        long count = all[next++];
        if (common.keeps(count)) {
          entries[kept++] = entry;
        } else {
          dropped[t] = Math.max(dropped[t], count);
        }
      }
      summaries.add(
          tables.get(t).select(columnOf[t], columns, Arrays.copyOf(entries, kept), dropped[t]));
    }
    return summaries;
  }

  /** {@code dropped} bounds the counts of the entries that are left out. */
  CounterSummary select(int column, int columns, int[] chosen, long dropped) {
    List<Entry> entries = new ArrayList<>(chosen.length);
    for (int entry : chosen) {
      entries.add(
          entry < size()
              ? new Entry(store.key(entry), column, lower(entry), store.count(entry))
              : pinned.entry(entry - size(), column));
    }
    return CounterSummary.ofColumn(column, columns, total(), Math.max(floor(), dropped), entries);
  }

  private long lower(int entry) {
    return store.count(entry) - (isExact() ? 0 : missed[entry]);
  }

  private long[] counts() {
    long[] counts = new long[size() + pinned.size()];
    for (int entry = 0; entry < counts.length; entry++) {
      counts[entry] = upper(entry);
    }
    return counts;
  }

  /** The number of keys that it holds itself. */
  public int size() {
    return store.size();
  }

  /** The sum of the keys' lengths. */
  public long keyBytes() {
    return store.keyBytes();
  }

  long upper(int entry) {
    return entry < size() ? store.count(entry) : pinned.upper(entry - size());
  }

  /** For each entry, one of so many cells. It is the same for a key in every table and process. */
  int[] cells(int cellCount) {
    int[] cells = new int[size() + pinned.size()];
    for (int entry = 0; entry < cells.length; entry++) {
      int hash =
          entry < size()
              ? store.hash(entry, KeyHash.PUBLIC)
              : pinned.hash(entry - size(), KeyHash.PUBLIC);
      cells[entry] = (int) ((Integer.toUnsignedLong(hash) * cellCount) >>> Integer.SIZE);
    }
    return cells;
  }

  /** No key that is not in the table was seen more often. */
  long floor() {
    return floors.highest();
  }

  /** How many keys fit however long they are. Up to 48 bytes each, the whole capacity does. */
  public int guaranteedCapacity() {
    return guaranteedCapacity;
  }

  /** The bytes in this table's arrays now. */
  public long memoryBytes() {
    return store.memoryBytes() + floors.memoryBytes() + (long) Long.BYTES * missed.length;
  }

  /** Its share of what the pinned keys take. */
  public long pinnedBytes() {
    return pinned.heapBytes();
  }

  /** What {@link #memoryBytes} never exceeds, whatever the stream. */
  public long maxMemoryBytes() {
    return store.maxMemoryBytes() + floors.maxMemoryBytes() + (long) Long.BYTES * capacity;
  }

  /**
   * An upper bound on {@link #memoryBytes} that pays for each leap of the arrays in advance. At the
   * default capacity, a new key raises it by at most {@link #bytesForKeys}, and a known one by
   * nothing.
   */
  public long reservedBytes() {
    long perKey = bytesForKeys(1, 0);
    long eviction = maxMemoryBytes() - store.maxMemoryBytes();
    if (!isExact()) {
      return store.reservedBytes(perKey) + eviction;
    }
    // The first eviction comes when the entries or the tails are used up, and each saves up for it.
    long saved = Math.max(eviction - perKey * (capacity + 1 - size()), store.tailBytes() / 2);
    return Math.min(
        store.reservedBytes(perKey) + Math.min(eviction, saved),
        bytesForKeys(size(), store.tailBytes()));
  }

  /** About what counting this key would add to the table's memory, as the leaps even out. */
  public int likelyBytesFor(byte[] key, int offset, int length) {
    if (!isExact() && store.room() == capacity) {
      return 0;
    }
    long[] words = new long[KeyWords.MAX_WORDS];
    KeyWords.pack(key, offset, length, 1, words, 0);
    int hash = KeyHash.SECRET.of(words, 0);
    boolean known = store.find(words, 0, hash) >= 0 || pinned.take(words, 0, hash, 0);
    return known ? 0 : 64 + 2 * Long.BYTES * KeyWords.tailWords(length);
  }

  /**
   * Arrays grow fourfold, and so have up to four places of 44 bytes for a key. Tails grow twofold.
   * The rest saves up for the 12 bytes a place that the first eviction adds. The 8 places of a
   * table's first growth are left to the caller.
   */
  public static long bytesForKeys(long keys, long keyBytes) {
    return 190 * keys + 5 * keyBytes / 2;
  }

  /** Writes all its state, but for the pinned keys. No count may wait in a queue. */
  public void writeTo(WireWriter out) {
    out.writeVarint(total);
    store.writeTo(out);
    floors.writeTo(out);
    out.writeLongs(missed, isExact() ? 0 : size());
  }

  /** Makes an empty table go on exactly as the one would that wrote this. */
  public void load(WireReader in) {
    total = in.readVarint();
    store.load(in);
    floors.load(in);
    missed = new long[isExact() ? 0 : capacity];
    in.readLongs(missed, isExact() ? 0 : size());
  }

  private boolean isExact() {
    return floors.highest() == 0;
  }

  private void evictLighterHalf() {
    if (isExact()) {
      missed = new long[capacity];
    }
    store.dropLightest(
        store.size() - store.size() / 2,
        entry -> floors.raise(store.hash(entry, KeyHash.PUBLIC), store.count(entry)),
        missed);
  }
}
