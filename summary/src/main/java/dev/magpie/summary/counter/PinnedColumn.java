package dev.magpie.summary.counter;

import java.util.List;

/**
 * What one table knows of its row's pinned lists. It takes the events of their keys that come
 * spelt, and tells of those keys in summaries. Not thread-safe.
 */
final class PinnedColumn {
  static final PinnedColumn NONE = new PinnedColumn(List.of(), 0);

  private final PinnedList[] lists;
  private final KeyList.Index[] indexes;

  // The keys that had events when the row was last settled, each by its home.
  private PinnedList[] homeLists = {};
  private int[] homeRanks = {};
  private int size;
  private long total;

  /** The lists are in the order in which they were pinned. */
  PinnedColumn(List<PinnedList> lists, int column) {
    this.lists = lists.toArray(new PinnedList[0]);
    indexes = lists.stream().map(list -> list.keys.indexOf(column)).toArray(KeyList.Index[]::new);
  }

  /** Makes each column tell of the counts so far, until those change. */
  static void settle(List<PinnedList> lists, PinnedColumn[] columns) {
    lists.forEach(PinnedList::settle);
    int[] sizes = new int[columns.length];
    for (PinnedList list : lists) {
      for (int rank = 0; rank < list.keys.size(); rank++) {
        sizes[list.keys.columnOf(rank)] += Long.signum(list.counts[rank]);
      }
    }
    for (int column = 0; column < columns.length; column++) {
      columns[column].clear(sizes[column]);
    }
    for (PinnedList list : lists) {
      for (int rank = 0; rank < list.keys.size(); rank++) {
        if (list.counts[rank] > 0) {
          columns[list.keys.columnOf(rank)].append(list, rank);
        }
      }
    }
  }

  /** Counts a packed key's events if it is pinned. The hash is its {@link KeyHash#SECRET} one. */
  boolean take(long[] key, int at, int hash, int events) {
    for (int i = 0; i < indexes.length; i++) {
      int rank = indexes[i].rankOf(key, at, hash);
      if (rank >= 0) {
        lists[i].counts[rank] += events;
        return true;
      }
    }
    return false;
  }

  long sweep() {
    long sum = 0;
    for (KeyList.Index index : indexes) {
      sum += index.sweep();
    }
    return sum;
  }

  int size() {
    return size;
  }

  long total() {
    return total;
  }

  long upper(int i) {
    return lower(i) + homeLists[i].missed(homeRanks[i]);
  }

  Entry entry(int i, int column) {
    return new Entry(homeLists[i].keys.keyOf(homeRanks[i]), column, lower(i), upper(i));
  }

  int hash(int i, KeyHash function) {
    KeyList keys = homeLists[i].keys;
    return function.of(keys.bytes(), keys.offsetOf(homeRanks[i]), keys.lengthOf(homeRanks[i]));
  }

  /** An equal share of what the row's columns keep alive together. */
  long heapBytes() {
    long bytes = 0;
    for (PinnedList list : lists) {
      bytes += 1 + list.heapBytes() / list.keys.columns();
    }
    return bytes;
  }

  private long lower(int i) {
    return homeLists[i].counts[homeRanks[i]];
  }

  private void clear(int room) {
    homeLists = new PinnedList[room];
    homeRanks = new int[room];
    size = 0;
    total = 0;
  }

  private void append(PinnedList list, int rank) {
    homeLists[size] = list;
    homeRanks[size++] = rank;
    total += list.counts[rank];
  }
}
