package dev.magpie.summary.counter;

import java.util.Arrays;

/**
 * Keys that senders name by their ranks, made ready for counting. Immutable, so that the windows
 * which use one list share that work.
 */
public final class KeyList {
  /** Distinct keys of 1 to 128 bytes, which never change. */
  public interface Keys {
    int size();

    /** Holds all the keys. */
    byte[] bytes();

    int offsetOf(int rank);

    int lengthOf(int rank);

    /** Negative if the key is not listed. */
    int rankOf(byte[] key, int offset, int length);

    long heapBytes();
  }

  /** Says which column of shards has a key. */
  public interface Placement {
    int columnOf(byte[] key, int offset, int length);
  }

  static final int ABSENT = -1;

  /** So fifteen of sixteen absent keys are known for that by one bit. */
  private static final int FILTER_BITS_PER_KEY = 16;

  private final Keys keys;
  private final int columns;
  private final char[] columnOf;
  private final long[] filter;

  public KeyList(Keys keys, int columns, Placement placement) {
    this.keys = keys;
    this.columns = columns;
    columnOf = new char[keys.size()];
    filter = new long[Integer.highestOneBit(2 * keys.size() * FILTER_BITS_PER_KEY / Long.SIZE | 1)];
    for (int rank = 0; rank < columnOf.length; rank++) {
      columnOf[rank] = (char) placement.columnOf(bytes(), offsetOf(rank), lengthOf(rank));
      int hash = hashOf(rank, KeyHash.SECRET);
      filter[wordOf(hash)] |= 1L << hash;
    }
  }

  /** Among how many its keys were placed. */
  public int columns() {
    return columns;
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

  byte[] keyOf(int rank) {
    return Arrays.copyOfRange(bytes(), offsetOf(rank), offsetOf(rank) + lengthOf(rank));
  }

  int hashOf(int rank, KeyHash function) {
    return function.of(bytes(), offsetOf(rank), lengthOf(rank));
  }

  /** False only if no key has this {@link KeyHash#SECRET} hash. */
  boolean mayHave(int hash) {
    return (filter[wordOf(hash)] >>> hash & 1) != 0;
  }

  /** Or {@link #ABSENT}. The hash is the key's {@link KeyHash#SECRET} one. */
  int rankOf(int hash, byte[] key, int offset, int length) {
    return mayHave(hash) ? Math.max(ABSENT, keys.rankOf(key, offset, length)) : ABSENT;
  }

  long heapBytes() {
    return 100
        + keys.heapBytes()
        + (long) Character.BYTES * size()
        + (long) Long.BYTES * filter.length;
  }

  private int wordOf(int hash) {
    return hash >>> 6 & (filter.length - 1);
  }
}
