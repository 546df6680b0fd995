package dev.magpie.summary.counter;

import java.util.ArrayList;
import java.util.List;

/**
 * The classic table of Misra and Gries ("Finding Repeated Elements", 1982), for comparison with
 * {@link CounterTable}. A new key that finds it full takes one off every count. Not thread-safe.
 */
public final class MisraGriesTable {
  private final int capacity;
  private final KeyStore store;
  private final long[] packed = new long[KeyWords.MAX_WORDS];
  private long decrements;
  private long total;

  /**
   * Starts empty, and grows as keys arrive.
   *
   * @param capacity the number of counters, from 1 to 2^20
   */
  public MisraGriesTable(int capacity) {
    if (capacity < 1 || capacity > KeyStore.MAX_CAPACITY) {
      throw new IllegalArgumentException("capacity must be from 1 to 2^20, not " + capacity);
    }
    this.capacity = capacity;
    this.store = new KeyStore(capacity, capacity * KeyWords.MAX_TAIL_WORDS);
  }

  /** Counts one event. The key has 1 to 128 bytes. */
  public void add(byte[] key, int offset, int length) {
    KeyWords.pack(key, offset, length, 1, packed, 0);
    int hash = KeyHash.SECRET.of(packed, 0);
    if (!store.increment(packed, 0, hash, 1)) {
      if (store.hasRoomFor(length)) {
        store.append(packed, 0, hash, 1);
      } else {
        decrementAll();
      }
    }
    total++;
  }

  public MisraGriesSummary summarize() {
    List<Entry> entries = new ArrayList<>();
    for (int entry = 0; entry < store.size(); entry++) {
      long count = store.count(entry);
      entries.add(new Entry(store.key(entry), 0, count, count + decrements));
    }
    return new MisraGriesSummary(
        capacity, CounterSummary.ofColumn(0, 1, total, decrements, entries));
  }

  /** The bytes in this table's arrays now. */
  public long memoryBytes() {
    return store.memoryBytes();
  }

  private void decrementAll() {
    decrements++;
    for (int entry = 0; entry < store.size(); entry++) {
      store.setCount(entry, store.count(entry) - 1);
    }
    store.dropLightest(store.entriesBelow(1), entry -> {}, new long[0]);
  }
}
