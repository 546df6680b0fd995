package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The counts of one list's keys in one row of tables. Not thread-safe.
 *
 * <p>A key may have a rank in several lists, and be counted under each. Its <i>home</i> is its rank
 * in the earliest of them.
 *
 * <p>Invariant: after {@link #settle}, a key was seen between its home's count and that plus what
 * its home missed. No table holds it, or counts any more of its events.
 */
final class PinnedList {
  /** So many ranks are worth bringing the counts into the cache. */
  private static final int MOST_WAITING = 1 << 15;

  /** A key's place in a {@link PinnedColumn}. */
  private static final int SETTLED_BYTES = 8;

  /** A key in a summary, without its bytes. */
  private static final int LISTED_BYTES = 72;

  final KeyList keys;

  /** By rank. The one place more takes what is to be discarded without a branch. */
  final long[] counts;

  // Ranks that are not yet in the counts.
  private final char[] waiting;
  private int waitingCount;

  // By rank, the counts of the home's list and its rank there. Empty if each rank is a home.
  private long[][] homeCounts = {};
  private int[] homeRanks = {};
  // By rank: what the table may have forgotten when the list was pinned. Empty if all were exact.
  private long[] missed = {};
  private long takenBytes;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private long fetched;

  /**
   * Takes the list's keys out of the tables, with what those know of them.
   *
   * @param tables by column, with no counts on their way to them
   */
  PinnedList(KeyList keys, List<PinnedList> earlier, List<CounterTable> tables) {
    this.keys = keys;
    counts = new long[keys.size() + 1];
    waiting = new char[Math.min(MOST_WAITING, 64 + 4 * keys.size())];
    if (!earlier.isEmpty()) {
      findHomes(earlier);
    }
    if (tables.stream().anyMatch(table -> table.floor() > 0)) {
      missed = new long[keys.size()];
      Arrays.setAll(missed, rank -> tables.get(keys.columnOf(rank)).floor());
    }
    for (int column = 0; column < tables.size(); column++) {
      tables.get(column).giveUp(keys.indexOf(column), this::take);
    }
  }

  /** Counts an event for each rank. One beyond the list counts for nothing. */
  void add(int[] ranks, int size) {
    char[] to = waiting;
    int beyond = keys.size();
    for (int from = 0; from < size; ) {
      int end = Math.min(size, from + to.length - waitingCount);
      int shift = waitingCount - from;
      for (int i = from; i < end; i++) {
        to[i + shift] = (char) Math.min(ranks[i], beyond);
      }
      waitingCount += end - from;
      from = end;
      if (waitingCount == to.length) {
        drain();
      }
    }
  }

  /** Leaves a count only at each key's home. */
  void settle() {
    drain();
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
        + (long) Character.BYTES * waiting.length
        + (long) SETTLED_BYTES * keys.size()
        + takenBytes;
  }

  /** The most that its keys add to a summary. */
  long listedBytes() {
    long listed = Math.min(keys.size(), CounterSummary.DEFAULT_MERGE_KEEP);
    return LISTED_BYTES * listed
        + Math.min(keys.bytes().length, listed * CounterTable.MAX_KEY_BYTES);
  }

  void writeTo(WireWriter out) {
    drain();
    out.writeVarint(takenBytes);
    out.writeLongs(counts, keys.size());
    out.writeFlag(missed.length > 0);
    out.writeLongs(missed, missed.length);
  }

  /** For a list that was pinned in empty tables. */
  void load(WireReader in) {
    takenBytes = in.readVarint();
    in.readLongs(counts, keys.size());
    missed = new long[in.readFlag() ? keys.size() : 0];
    in.readLongs(missed, missed.length);
  }

  private void drain() {
    long[] byRank = counts;
    char[] ranks = waiting;
    long sum = 0;
    for (int i = 0; i < byRank.length; i += KeyStore.CACHE_LINE_BYTES / Long.BYTES) {
      sum += byRank[i];
    }
    fetched = sum;
    for (int i = 0, size = waitingCount; i < size; i++) {
      byRank[ranks[i]]++;
    }
    waitingCount = 0;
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
    long[] key = new long[KeyWords.MAX_WORDS];
    for (int rank = 0; rank < keys.size(); rank++) {
      keys.pack(rank, key);
      int hash = KeyHash.SECRET.of(key, 0);
      homeCounts[rank] = counts;
      homeRanks[rank] = rank;
      for (PinnedList list : earlier) {
        int found = list.keys.indexOf(keys.columnOf(rank)).rankOf(key, 0, hash);
        if (found >= 0) {
          homeCounts[rank] = list.counts;
          homeRanks[rank] = found;
          break;
        }
      }
    }
  }
}
