package dev.magpie.summary.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the events of one view. Not thread-safe. */
final class ViewCounter {
  final View view;
  private final Counter root = Counter.root();
  private final Counter.Account account;

  private final List<Condition> conditions = new ArrayList<>();

  /** {@code numbers} gives one that no other condition of the recorder has. */
  ViewCounter(View view, IntSupplier numbers) {
    view.selection()
        .where()
        .forEach((key, values) -> conditions.add(new Condition(key, values, numbers.getAsInt())));
    this.view = view;
    this.account = new Counter.Account(view);
  }

  void add(EventRun run) {
    if (view.hasEachLabel()) {
      addEachLabel(run);
    } else {
      addByKeys(run);
    }
  }

  private void addEachLabel(EventRun run) {
    if (!run.hasLabels()) {
      return;
    }
    @Nullable Tuple[] tuples = run.tuples();
    int[] cells = run.cells();
    @Nullable Value[] units = run.units();
    boolean[] failed = run.failed;
    long[] amounts = run.amounts;
    for (int i : run.events()) {
      Tuple tuple = requireNonNull(tuples[i]);
      @Nullable Counter[] rows = tuple.rowsIn(root);
      for (int at = 0; at < rows.length; at++) {
        Counter row = rows[at];
        if (row == null || row.isDropped()) {
          row = rowOf(tuple.labels[2 * at], tuple.labels[2 * at + 1], failed[i], amounts[i]);
          rows[at] = row;
        }
        if (row != null) {
          addTo(row, cells[i], failed[i], amounts[i], units[i]);
        }
      }
    }
  }

  private @Nullable Counter rowOf(Value key, Value value, boolean failed, long amount) {
    Counter table = root.childFor(key, failed, amount, account);
    return table == null ? null : table.childFor(value, failed, amount, account);
  }

  private void addByKeys(EventRun run) {
    boolean isObjective = view.isObjective();
    @Nullable Value[] units = isObjective ? EventRun.NO_UNITS : run.units();
    long[] amounts = isObjective ? EventRun.NO_AMOUNTS : run.amounts;
    int[] events = run.events();
    for (Condition condition : conditions) {
      events = condition.filter(events, run);
    }
    if (events.length == 0) {
      return;
    }
    List<String> by = view.selection().by();
    Value[] first = by.isEmpty() ? EventRun.ALL_ABSENT : run.valuesOf(by.get(0));
    Value[] second = by.size() < 2 ? EventRun.ALL_ABSENT : run.valuesOf(by.get(1));
    Value[] third = by.size() < 3 ? EventRun.ALL_ABSENT : run.valuesOf(by.get(2));
    int[] cells = isObjective ? run.outcomesUnder(view.underUs()) : run.cells();
    boolean[] failed = run.failed;
    // The only table has no name, and its root is never cut.
    Counter table = requireNonNull(root.childFor(Value.ABSENT, false, 0, account));
    for (int i : events) {
      Counter row = table.childFor(first[i], second[i], third[i], failed[i], amounts[i], account);
      if (row != null) {
        addTo(row, cells[i], failed[i], amounts[i], units[i]);
      }
    }
  }

  private void addTo(Counter row, int cell, boolean failed, long amount, @Nullable Value unit) {
    row.add(failed, amount);
    row.addCell(cell, account);
    Counter sum = unit == null ? null : row.childFor(unit, failed, amount, account);
    if (sum != null) {
      sum.add(failed, amount);
    }
  }

  /** Whether it has had more keys than it can hold, as with a request id. */
  boolean isFlooded() {
    return account.hasCut;
  }

  long heapBytes() {
    return 256 + account.bytes;
  }

  /** Drops light rows until a quarter of its bytes are free. False if that cannot be done. */
  boolean shrink() {
    long wanted = account.bytes * 3 / 4;
    for (int rows = view.rows(); rows > 0 && account.bytes >= wanted; rows /= 2) {
      root.cutAll(rows, account);
    }
    return account.bytes < wanted;
  }

  /** With fewer rows if need be, so that making it takes at most so many bytes. */
  ViewSummary summarize(Coverage coverage, long roomBytes) {
    root.addUp();
    Counter.Account room = new Counter.Account(view);
    for (int rows = view.rows(); ; rows /= 2) {
      room.bytes = view.isObjective() || rows == 1 ? Long.MAX_VALUE : roomBytes;
      Tally tally = root.toTally(rows, room);
      if (tally != null) {
        return ViewSummary.of(view, coverage, tally);
      }
    }
  }
}
