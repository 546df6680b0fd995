package dev.magpie.summary.counter;

import java.util.Arrays;

/**
 * Counts that wait for one table. A node's tables are too large for the processor's cache, and each
 * count that is taken as it comes would miss it two or three times. Two thousand together are worth
 * reading the whole table in order, which costs a sixth as much for each line. Not thread-safe.
 */
public final class CountQueue {
  private static final int FULL_WORDS = 8192;
  private static final long[] NONE = {};

  /** The most that a count takes beside its key's bytes. */
  public static final int ITEM_BYTES = 32;

  public static final int MAX_HEAP_BYTES = Long.BYTES * (FULL_WORDS + KeyWords.MAX_WORDS);

  private final CounterTable table;
  // Keys with their counts, as KeyWords packs them. The array doubles as it grows.
  private long[] words = NONE;
  private int used;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private long fetched;

  public CountQueue(CounterTable table) {
    this.table = table;
  }

  /** As {@link CounterTable#add(byte[], int, int, int)}, but may wait for the {@link #release}. */
  public void add(byte[] key, int offset, int length, int events) {
    int needed = used + KeyWords.wordsOf(length);
    if (needed > words.length) {
      words = Arrays.copyOf(words, Math.min(2 * needed, FULL_WORDS + KeyWords.MAX_WORDS));
    }
    KeyWords.pack(key, offset, length, events, words, used);
    used = needed;
    if (used >= FULL_WORDS) {
      drain();
    }
  }

  /** Reads the cache lines in which so many more keys of the usual length will lie. */
  void fetchRoomFor(int keys) {
    int line = KeyStore.CACHE_LINE_BYTES / Long.BYTES;
    int end = Math.min(words.length, used + KeyWords.HEAD_WORDS * keys + line - 1);
    long sum = 0;
    for (int at = used; at < end; at += line) {
      sum += words[at];
    }
    fetched = sum;
  }

  /** Brings the table up to date, and gives up the array. */
  public void release() {
    if (used > 0) {
      drain();
    }
    words = NONE;
  }

  private void drain() {
    table.addAll(words, used);
    used = 0;
  }
}
