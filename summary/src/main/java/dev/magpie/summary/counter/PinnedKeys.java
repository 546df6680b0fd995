package dev.magpie.summary.counter;

import java.util.ArrayList;
import java.util.List;

/**
 * The pinned keys of one column that have events, which its table lists after its own. It is a view
 * of their counts, and true until those change.
 */
final class PinnedKeys {
  static final PinnedKeys NONE = new PinnedKeys(0, 0);

  private final PinnedList[] lists;
  private final int[] ranks;
  private final long heapBytes;
  private int size;
  private long total;

  private PinnedKeys(int room, long heapBytes) {
    lists = new PinnedList[room];
    ranks = new int[room];
    this.heapBytes = heapBytes;
  }

  /** One for each column. */
  static List<PinnedKeys> of(List<PinnedList> lists, int columns) {
    lists.forEach(PinnedList::moveHome);
    int[] sizes = new int[columns];
    for (PinnedList list : lists) {
      for (int rank = 0; rank < list.keys.size(); rank++) {
        sizes[list.keys.columnOf(rank)] += Long.signum(list.counts[rank]);
      }
    }
    long bytesEach = 100 + lists.stream().mapToLong(PinnedList::heapBytes).sum() / columns;
    List<PinnedKeys> byColumn = new ArrayList<>();
    for (int size : sizes) {
      byColumn.add(new PinnedKeys(size, bytesEach));
    }
    for (PinnedList list : lists) {
      for (int rank = 0; rank < list.keys.size(); rank++) {
        if (list.counts[rank] > 0) {
          byColumn.get(list.keys.columnOf(rank)).append(list, rank);
        }
      }
    }
    return byColumn;
  }

  int size() {
    return size;
  }

  long total() {
    return total;
  }

  long upper(int i) {
    return lists[i].counts[ranks[i]] + lists[i].missed(ranks[i]);
  }

  Entry entry(int i, int column) {
    return new Entry(lists[i].keys.keyOf(ranks[i]), column, lists[i].counts[ranks[i]], upper(i));
  }

  int hash(int i, KeyHash function) {
    return lists[i].keys.hashOf(ranks[i], function);
  }

  /** An equal share of what the row's columns keep alive together. */
  long heapBytes() {
    return heapBytes;
  }

  private void append(PinnedList list, int rank) {
    lists[size] = list;
    ranks[size++] = rank;
    total += list.counts[rank];
  }
}
