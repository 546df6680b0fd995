package dev.magpie.summary.view;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.view.Breakdown.Amounts;
import dev.magpie.summary.view.Breakdown.SumBounds;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A question's rows, before their histograms become percentiles. So those of different views and
 * windows can still be joined.
 *
 * @param unlisted bounds a group that is not listed
 * @param counted by all groups together, listed or not
 * @param missed bounds what they have not counted
 */
record Grouped(Map<Key, Group> groups, Weight unlisted, Weight counted, Weight missed) {
  /** Some of a table's rows, and a bound on their events that the table has not counted there. */
  record Group(Tally tally, Weight missed) {}

  /** Of the same question, and other events. It uses both up. */
  Grouped join(Grouped other) {
    Map<Key, Group> all = new TreeMap<>();
    groups.forEach(
        (key, mine) -> all.put(key, new Group(mine.tally, mine.missed.plus(other.missedBy(key)))));
    other.groups.forEach(
        (key, theirs) ->
            all.computeIfAbsent(key, any -> new Group(new Tally(), theirs.missed.plus(unlisted)))
                .tally
                .add(theirs.tally));
    return new Grouped(
        all, unlisted.plus(other.unlisted), counted.plus(other.counted), missed.plus(other.missed));
  }

  private Weight missedBy(Key key) {
    Group group = groups.get(key);
    return group == null ? unlisted : group.missed;
  }

  /** The percentiles hold even if any {@code doubtful} events are taken out. */
  Breakdown answer(
      List<String> by, boolean objective, List<Gap> gaps, long doubtful, double... qs) {
    List<Breakdown.Row> rows =
        groups.entrySet().stream()
            .map(one -> rowOf(labelsOf(by, one.getKey()), one.getValue(), objective, doubtful, qs))
            .sorted(Comparator.comparingLong(row -> -row.events().lower()))
            .toList();
    return new Breakdown(
        gaps,
        boundsOf(counted.events(), missed.events()),
        boundsOf(counted.failed(), missed.failed()),
        rows,
        unlisted.events());
  }

  private static Map<String, String> labelsOf(List<String> by, Key values) {
    Map<String, String> labels = new LinkedHashMap<>();
    for (int i = 0; i < values.size(); i++) {
      if (!values.get(i).equals(Key.ABSENT)) {
        labels.put(by.get(i), values.get(i));
      }
    }
    return Collections.unmodifiableMap(labels);
  }

  private static Breakdown.Row rowOf(
      Map<String, String> labels, Group group, boolean objective, long doubtful, double... qs) {
    Tally row = group.tally;
    Weight missed = group.missed;
    return new Breakdown.Row(
        labels,
        boundsOf(row.counted().events(), missed.events()),
        boundsOf(row.counted().failed(), missed.failed()),
        objective ? row.cells.from(CellRange.SLOW) : 0,
        objective ? row.cells.from(CellRange.ONLY_FAILED) : 0,
        objective
            ? List.of()
            : Arrays.stream(qs)
                .mapToObj(q -> row.cells.quantile(q, missed.events(), doubtful))
                .toList(),
        amountsOf(row, missed),
        row.floor().plus(missed).amount());
  }

  /** In the order of their units. */
  static List<Amounts> amountsOf(Tally row, Weight missed) {
    return new TreeMap<>(row.children())
        .entrySet().stream()
            .map(unit -> amountsOf(unit.getKey(), unit.getValue(), missed))
            .toList();
  }

  private static Amounts amountsOf(Key name, Tally unit, Weight missedByRow) {
    Weight least = unit.counted();
    Weight most = least.plus(unit.missed()).plus(missedByRow);
    return new Amounts(
        name.get(0),
        new SumBounds(least.amount(), most.amount()),
        new SumBounds(least.failedAmount(), most.failedAmount()));
  }

  private static CountBounds boundsOf(long counted, long missed) {
    return new CountBounds(counted, counted + missed);
  }
}
