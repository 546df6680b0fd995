package dev.magpie.summary.counter;

import java.util.Arrays;

/**
 * Keys that senders name by their ranks, made ready for counting. Immutable, so that the windows
 * which use one list share that work.
 */
public final class KeyList {
  public static final int MAX_SIZE = Character.MAX_VALUE;

  /** Distinct keys of 1 to 128 bytes, which never change. */
  public interface Keys {
    int size();

    /** Holds all the keys. */
    byte[] bytes();

    int offsetOf(int rank);

    int lengthOf(int rank);

    long heapBytes();
  }

  /** Says which column of shards has a key. */
  public interface Placement {
    int columnOf(byte[] key, int offset, int length);
  }

  /** The keys of one column, small enough to be in the cache while its table takes a queue. */
  static final class Index {
    /** So fifteen of sixteen absent keys are known for that by one bit. */
    private static final int FILTER_BITS_PER_KEY = 16;

    // Its counts are the ranks.
    private final KeyStore store;
    private final long[] filter;

    private Index(int size, int tailWords) {
      store = new KeyStore(size, tailWords);
      filter = new long[Integer.highestOneBit(3 * size * FILTER_BITS_PER_KEY / 2 / Long.SIZE | 1)];
    }

    private void add(long[] key, int rank) {
      int hash = KeyHash.SECRET.of(key, 0);
      store.append(key, 0, hash, rank);
      filter[wordOf(hash)] |= 1L << hash;
    }

    /** False only if no key has this {@link KeyHash#SECRET} hash. */
    boolean mayHave(int hash) {
      return (filter[wordOf(hash)] >>> hash & 1) != 0;
    }

    /** Of a packed key with this {@link KeyHash#SECRET} hash. Negative if it is not listed. */
    int rankOf(long[] key, int at, int hash) {
      int entry = mayHave(hash) ? store.find(key, at, hash) : -1;
      return entry < 0 ? entry : (int) store.count(entry);
    }

    /** Reads a word of each cache line that the search for an absent key may need. */
    long sweep() {
      long sum = store.sweepIndex();
      for (int i = 0; i < filter.length; i += KeyStore.CACHE_LINE_BYTES / Long.BYTES) {
        sum += filter[i];
      }
      return sum;
    }

    private long heapBytes() {
      return 200 + store.memoryBytes() + (long) Long.BYTES * filter.length;
    }

    private int wordOf(int hash) {
      return hash >>> 6 & (filter.length - 1);
    }
  }

  private final Keys keys;
  private final char[] columnOf;
  private final Index[] indexes;

  public KeyList(Keys keys, int columns, Placement placement) {
    if (keys.size() > MAX_SIZE) {
      throw new IllegalArgumentException("a list cannot have " + keys.size() + " keys");
    }
    this.keys = keys;
    columnOf = new char[keys.size()];
    int[] sizes = new int[columns];
    int[] tailWords = new int[columns];
    for (int rank = 0; rank < size(); rank++) {
      int column = placement.columnOf(bytes(), offsetOf(rank), lengthOf(rank));
      columnOf[rank] = (char) column;
      sizes[column]++;
      tailWords[column] += KeyWords.tailWords(lengthOf(rank));
    }
    indexes = new Index[columns];
    Arrays.setAll(indexes, column -> new Index(sizes[column], tailWords[column]));
    long[] key = new long[KeyWords.MAX_WORDS];
    for (int rank = 0; rank < size(); rank++) {
      pack(rank, key);
      indexes[columnOf[rank]].add(key, rank);
    }
  }

  /** What it was made from. */
  public Keys source() {
    return keys;
  }

  /** Among how many its keys were placed. */
  public int columns() {
    return indexes.length;
  }

  int size() {
    return columnOf.length;
  }

  byte[] bytes() {
    return keys.bytes();
  }

  int offsetOf(int rank) {
    return keys.offsetOf(rank);
  }

  int lengthOf(int rank) {
    return keys.lengthOf(rank);
  }

  int columnOf(int rank) {
    return columnOf[rank];
  }

  Index indexOf(int column) {
    return indexes[column];
  }

  byte[] keyOf(int rank) {
    return Arrays.copyOfRange(bytes(), offsetOf(rank), offsetOf(rank) + lengthOf(rank));
  }

  void pack(int rank, long[] words) {
    KeyWords.pack(bytes(), offsetOf(rank), lengthOf(rank), 1, words, 0);
  }

  long heapBytes() {
    return 100
        + keys.heapBytes()
        + (long) Character.BYTES * size()
        + Arrays.stream(indexes).mapToLong(Index::heapBytes).sum();
  }
}
