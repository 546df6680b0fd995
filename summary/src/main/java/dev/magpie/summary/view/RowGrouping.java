package dev.magpie.summary.view;

import dev.magpie.summary.view.Grouped.Group;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Puts a question to the table that fits it: filters the rows, and joins them by its keys. */
final class RowGrouping {
  private final View view;
  private final Selection question;
  // The table's own.
  private final List<String> keys;
  private final Tally table;
  // Bounds the events that belong in the table, and that it has not counted.
  private final Weight beyondTable;
  // What the table has counted, and its rows have not.
  private final Weight dropped;
  // A group can have only one row, so the counter table's bounds for that row hold.
  private final boolean oneRowEach;

  RowGrouping(View view, Selection question, Tally root) {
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

  Grouped group() {
    Map<Key, Group> groups = new TreeMap<>();
    table.children().forEach((values, row) -> place(values, row, groups));
    Weight listed =
        groups.values().stream()
            .map(one -> one.tally().counted())
            .reduce(Weight.ZERO, Weight::plus);
    Weight missed =
        !question.by().isEmpty()
            ? beyondTable.plus(dropped)
            : groups.values().stream().map(Group::missed).findAny().orElse(unlisted());
    return takesWholeTable()
        ? new Grouped(groups, unlisted(), table.counted(), beyondTable)
        : new Grouped(groups, unlisted(), listed, missed);
  }

  private void place(Key values, Tally row, Map<Key, Group> groups) {
    String[] asked =
        question.by().stream().map(key -> values.get(keys.indexOf(key))).toArray(String[]::new);
    if (IntStream.range(0, keys.size()).allMatch(i -> question.admits(keys.get(i), values.get(i)))
        && (asked.length == 0 || !Arrays.stream(asked).allMatch(Key.ABSENT::equals))) {
      Weight missed = beyondTable.plus(oneRowEach ? row.missed() : dropped);
      groups
          .computeIfAbsent(new Key(asked), key -> new Group(new Tally(), missed))
          .tally()
          .add(row);
    }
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
}
