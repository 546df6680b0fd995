package dev.magpie.summary.view;

import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.view.Breakdown.Amounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The rows of one window's views by name, for a reader that compares each with its past.
 *
 * @param isWhole whether each view that the window has at all has every shard
 */
public record WindowRows(List<Table> tables, boolean isWhole) {
  /**
   * The values of one label, or the rows of one declared view.
   *
   * @param name the keys and conditions. No two tables have the same
   * @param isFiltered whether it has conditions
   * @param events at least so many events belong to it
   */
  public record Table(String name, boolean isFiltered, long events, List<Row> rows) {}

  /** Its bounds hold whatever the events were that it may have missed. */
  public static final class Row {
    private final String name;
    private final Tally tally;
    private final Weight missed;

    private Row(String name, Tally tally, Weight missed) {
      this.name = name;
      this.tally = tally;
      this.missed = missed;
    }

    /** The counted events of one or more rows together, without their amounts. */
    public static Row union(List<Row> rows) {
      Tally all = new Tally();
      for (Row row : rows) {
        all.count(Weight.of(row.tally.counted().events(), row.failed()));
        all.cells.add(row.tally.cells);
      }
      return new Row("", all, Weight.ZERO);
    }

    /** Such as {@code network=visa,status=402}, with the view's conditions, in the keys' order. */
    public String name() {
      return name;
    }

    public CountBounds events() {
      long counted = tally.counted().events();
      return new CountBounds(counted, counted + missed.events());
    }

    /** At least so many. */
    public long failed() {
      return tally.counted().failed();
    }

    public Percentile quantile(double q) {
      return tally.cells.quantile(q, missed.events());
    }

    /** How many took longer than this. */
    public CountBounds countAbove(long limitUs) {
      CountBounds counted = tally.cells.countAbove(limitUs);
      return new CountBounds(counted.lower(), counted.upper() + missed.events());
    }

    /** As if it had missed nothing. That is a sample of the row, and proves nothing about it. */
    public Row counted() {
      return new Row(name, tally, Weight.ZERO);
    }

    public List<Amounts> amounts() {
      return Grouped.amountsOf(tally, missed);
    }
  }

  /** Of those views that are no objectives. The summaries must hold just this window. */
  public static WindowRows of(ViewSummaries summaries, long window, List<View> views) {
    Map<String, Table> tables = new TreeMap<>();
    boolean isWhole = true;
    for (View view : views) {
      ViewSummary summary = view.isObjective() ? null : summaries.find(view).orElse(null);
      if (summary != null) {
        isWhole &= summary.coverage().gapsIn(window, window).isEmpty();
        summary.root(view.rows(), view.width()).children().entrySet().stream()
            .map(table -> tableOf(view, table.getKey(), table.getValue()))
            .forEach(table -> tables.putIfAbsent(table.name, table));
      }
    }
    return new WindowRows(List.copyOf(tables.values()), isWhole);
  }

  private static Table tableOf(View view, Key name, Tally table) {
    List<String> keys = view.hasEachLabel() ? List.of(name.get(0)) : view.selection().by();
    Map<String, String> conditions = new TreeMap<>();
    view.selection().where().forEach((key, values) -> conditions.put(key, textOf(values)));
    List<Row> rows = new ArrayList<>();
    new TreeMap<>(table.children())
        .forEach(
            (values, row) -> {
              Map<String, String> labels = new TreeMap<>(conditions);
              boolean lacksKey = false;
              for (int i = 0; i < keys.size(); i++) {
                labels.put(keys.get(i), values.get(i));
                lacksKey |= values.get(i).equals(Key.ABSENT);
              }
              // Its name would read as that of all events with the other values.
              if (!lacksKey && !labels.isEmpty()) {
                rows.add(new Row(nameOf(labels), row, table.missed().plus(row.missed())));
              }
            });
    return new Table(
        keys.stream().sorted().toList() + nameOf(conditions),
        !conditions.isEmpty(),
        table.counted().events(),
        rows);
  }

  /** A long list is told by its size and its hash. */
  private static String textOf(Set<String> values) {
    return values.size() > 4
        ? "(%d values #%08x)".formatted(values.size(), values.hashCode())
        : values.stream().sorted().collect(Collectors.joining("|"));
  }

  private static String nameOf(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + label.getValue())
        .collect(Collectors.joining(","));
  }
}
