package dev.magpie.summary.counter;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cells whose keys are the candidates of a second round. Immutable.
 *
 * <p>Invariant: a key in any other cell was seen at most as often as its column's bound says.
 */
public final class Shortlist {
  private final int[] cells;
  private final long[] othersAtMost;
  private final long total;

  Shortlist(int[] cells, long[] othersAtMost, long total) {
    this.cells = cells;
    this.othersAtMost = othersAtMost;
    this.total = total;
  }

  /** What to give to {@link Recount#of}. */
  public int[] cells() {
    return cells.clone();
  }

  /**
   * Narrows the first round's summary by what the tables say about these cells.
   *
   * @throws IllegalArgumentException unless all three cover the same number of events, and agree on
   *     each key
   */
  public CounterSummary narrow(CounterSummary first, Recount recount, int keep) {
    CounterSummary candidates = recount.summary();
    if (first.total() != total || candidates.total() != total) {
      throw new IllegalArgumentException("the two rounds cover different events");
    }
    // A key that the recount leaves out is below its floor, or else lies in another cell.
    SortedMap<Integer, Column> columns = new TreeMap<>(candidates.floors());
    columns.replaceAll((id, column) -> column.withFloorAtLeast(othersAtMost[id]));
    CounterSummary second = new CounterSummary(first.columns(), columns, candidates.entries());
    return CounterSummary.merge(List.of(intersect(first, second)), keep);
  }

  /** Both are true of one stream, so the narrower of each pair of bounds is. */
  private static CounterSummary intersect(CounterSummary a, CounterSummary b) {
    SortedMap<Integer, Column> columns = new TreeMap<>(a.floors());
    columns.replaceAll(
        (id, column) -> new Column(column.total(), Math.min(column.floor(), b.floorOf(id))));
    List<Entry> entries = new ArrayList<>();
    // Both lists are sorted, so one walk along them meets each key once.
    for (int i = 0, j = 0; i < a.size() || j < b.size(); ) {
      int order =
          i == a.size() || j == b.size()
              ? (i == a.size() ? 1 : -1)
              : Entry.BY_KEY.compare(a.entries().get(i), b.entries().get(j));
      Entry any = order <= 0 ? a.entries().get(i) : b.entries().get(j);
      Entry x = order <= 0 ? a.entries().get(i++) : unlisted(any, a);
      Entry y = order >= 0 ? b.entries().get(j++) : unlisted(any, b);
      long lower = Math.max(x.lower(), y.lower());
      long upper = Math.min(x.upper(), y.upper());
      if (lower > upper) {
        throw new IllegalArgumentException(
            "the two rounds disagree: "
                + a.countOf(any.key(), any.column())
                + " and "
                + b.countOf(any.key(), any.column()));
      }
      entries.add(new Entry(any.key(), any.column(), lower, upper));
    }
    return new CounterSummary(a.columns(), columns, entries);
  }

  private static Entry unlisted(Entry like, CounterSummary in) {
    return new Entry(like.key(), like.column(), 0, in.floorOf(like.column()));
  }
}
