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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Answers a question from the table that fits it: filters the rows, and joins them by its keys. */
final class RowGrouping {
  /** Some of the table's rows, and a bound on their events that the table has not counted there. */
  private record Group(Tally tally, Weight missed) {}

  private final View view;
  private final Selection question;
  private final long doubtful;
  // The table's own.
  private final List<String> keys;
  private final Tally table;
  // Bounds the events that belong in the table, and that it has not counted.
  private final Weight beyondTable;
  // What the table has counted, and its rows have not.
  private final Weight dropped;
  // A group can have only one row, so the counter table's bounds for that row hold.
  private final boolean oneRowEach;

  RowGrouping(View view, Selection question, Tally root, long doubtful) {
    this.doubtful = doubtful;
    this.view = view;
    this.question = question;
    keys = view.hasEachLabel() ? List.copyOf(question.keys()) : view.selection().by();
    Tally found = root.children().get(view.hasEachLabel() ? new Key(keys.get(0)) : Key.ONLY_TABLE);
    table = found == null ? new Tally() : found;
    beyondTable = found == null ? root.floor() : found.missed();
    dropped = table.dropped();
    oneRowEach =
        keys.stream()
            .allMatch(
                key ->
                    question.by().contains(key)
                        || question.where().getOrDefault(key, Set.of()).size() == 1);
  }

  Breakdown answer(List<Gap> gaps, double... qs) {
    Map<Key, Group> groups = new TreeMap<>();
    table.children().forEach((values, row) -> place(values, row, groups));
    List<Breakdown.Row> rows =
        groups.entrySet().stream()
            .map(group -> rowOf(group.getKey(), group.getValue(), qs))
            .sorted(Comparator.comparingLong(row -> -row.events().lower()))
            .toList();

    return new Breakdown(
        gaps,
        totalOf(groups, Weight::events),
        totalOf(groups, Weight::failed),
        rows,
        unlisted().events());
  }

  private void place(Key values, Tally row, Map<Key, Group> groups) {
    String[] asked =
        question.by().stream().map(key -> values.get(keys.indexOf(key))).toArray(String[]::new);
    if (IntStream.range(0, keys.size()).allMatch(i -> question.admits(keys.get(i), values.get(i)))
        && (asked.length == 0 || !Arrays.stream(asked).allMatch(Key.ABSENT::equals))) {
      Weight missed = beyondTable.plus(oneRowEach ? row.missed() : dropped);
      groups.computeIfAbsent(new Key(asked), key -> new Group(new Tally(), missed)).tally.add(row);
    }
  }

  /** Of all rows together, listed or not. */
  private CountBounds totalOf(Map<Key, Group> groups, ToLongFunction<Weight> kind) {
    if (takesWholeTable()) {
      return boundsOf(kind.applyAsLong(table.counted()), kind.applyAsLong(beyondTable));
    }
    long listed =
        groups.values().stream().mapToLong(group -> kind.applyAsLong(group.tally.counted())).sum();
    Weight missed =
        !question.by().isEmpty()
            ? beyondTable.plus(dropped)
            : groups.values().stream().map(Group::missed).findAny().orElse(unlisted());
    return boundsOf(listed, kind.applyAsLong(missed));
  }

  private Weight unlisted() {
    return beyondTable.plus(oneRowEach ? table.floor() : dropped);
  }

  /** Whether the question takes every event of the table, those of dropped rows too. */
  private boolean takesWholeTable() {
    Map<String, Set<String>> kept = view.selection().where();
    return question.where().equals(kept)
        && (view.hasEachLabel()
            || question.by().isEmpty()
            || question.by().stream()
                .anyMatch(key -> !Selection.isLabel(key) || kept.containsKey(key)));
  }

  private Breakdown.Row rowOf(Key values, Group group, double... qs) {
    Map<String, String> labels = new LinkedHashMap<>();
    for (int i = 0; i < values.size(); i++) {
      if (!values.get(i).equals(Key.ABSENT)) {
        labels.put(question.by().get(i), values.get(i));
      }
    }
    Tally row = group.tally;
    Weight missed = group.missed;
    boolean objective = view.isObjective();

    return new Breakdown.Row(
        Collections.unmodifiableMap(labels),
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
