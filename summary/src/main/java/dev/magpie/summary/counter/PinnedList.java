package dev.magpie.summary.counter;

import java.util.List;

/**
 * The counts of one list's keys in one row of tables. Not thread-safe.
 *
 * <p>A key may have a rank in several lists, and be counted under each. Its <i>home</i> is its rank
 * in the earliest of them.
 *
 * <p>Invariant: after {@link #moveHome}, a key was seen between its home's count and that plus what
 * its home missed. No table holds it, or gets any more of its events.
 */
final class PinnedList {
  private static final long[] NONE = {};

  /** A key's place in a {@link PinnedKeys}, and in a summary without its bytes. */
  private static final int SETTLED_BYTES = 8;

  private static final int LISTED_BYTES = 72;

  final KeyList keys;

  /** By rank. The one place more takes what is to be discarded without a branch. */
  final long[] counts;

  // By rank, the counts of the home's list and its rank there. Empty if each rank is a home.
  private long[][] homeCounts = {};
  private int[] homeRanks = {};
  // By rank: what the table may have forgotten when the list was pinned. Empty if all were exact.
  private long[] missed = NONE;
  private long takenBytes;

  /**
   * Takes the list's keys out of the tables, with what those know of them.
   *
   * @param tables by column, with no counts on their way to them
   */
  PinnedList(KeyList keys, List<PinnedList> earlier, List<CounterTable> tables) {
    this.keys = keys;
    counts = new long[keys.size() + 1];
    if (!earlier.isEmpty()) {
      findHomes(earlier);
    }
    if (tables.stream().anyMatch(table -> table.floor() > 0)) {
      missed = new long[keys.size()];
      for (int rank = 0; rank < missed.length; rank++) {
        missed[rank] = tables.get(keys.columnOf(rank)).floor();
      }
    }
    tables.forEach(table -> table.giveUp(keys, this::take));
  }

  /** Counts the events if the list has the key. The hash is its {@link KeyHash#SECRET} one. */
  boolean add(int hash, byte[] key, int offset, int length, int events) {
    int rank = keys.rankOf(hash, key, offset, length);
    if (rank != KeyList.ABSENT) {
      counts[rank] += events;
    }
    return rank != KeyList.ABSENT;
  }

  /** Leaves a count only at each key's home. */
  void moveHome() {
    for (int rank = 0; rank < homeRanks.length; rank++) {
      long count = counts[rank];
      counts[rank] = 0;
      homeCounts[rank][homeRanks[rank]] += count;
    }
  }

  long missed(int rank) {
    return missed.length == 0 ? 0 : missed[rank];
  }

  /** With the list, and the room that its keys have left empty in the tables. */
  long heapBytes() {
    return 200
        + keys.heapBytes()
        + (long) Long.BYTES * (counts.length + missed.length + homeRanks.length)
        + (long) SETTLED_BYTES * keys.size()
        + takenBytes;
  }

  /** The most that its keys add to a summary. */
  long listedBytes() {
    long listed = Math.min(keys.size(), CounterSummary.DEFAULT_MERGE_KEEP);
    return LISTED_BYTES * listed
        + Math.min(keys.bytes().length, listed * CounterTable.MAX_KEY_BYTES);
  }

  private void take(int rank, long lower, long upper) {
    counts[rank] = lower;
    if (missed.length > 0) {
      missed[rank] = upper - lower;
    }
    takenBytes += CounterTable.bytesForKeys(1, keys.lengthOf(rank));
  }

  private void findHomes(List<PinnedList> earlier) {
    homeCounts = new long[keys.size()][];
    homeRanks = new int[keys.size()];
    for (int rank = 0; rank < keys.size(); rank++) {
      int hash = keys.hashOf(rank, KeyHash.SECRET);
      int found = KeyList.ABSENT;
      for (int i = 0; found == KeyList.ABSENT; i++) {
        PinnedList list = i < earlier.size() ? earlier.get(i) : this;
        found = list.keys.rankOf(hash, keys.bytes(), keys.offsetOf(rank), keys.lengthOf(rank));
        homeCounts[rank] = list.counts;
      }
      homeRanks[rank] = found;
    }
  }
}
