package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A few consecutive events of a batch, which all of a recorder's views count in turn. A column is
 * read when the first of them needs it. No array may be changed.
 */
final class EventRun {
  /** So few that they stay in the cache, and that a recorder cannot grow much between two runs. */
  static final int MAX_LENGTH = 256;

  static final Value[] ALL_ABSENT = filledWith(Value.ABSENT);
  static final @Nullable Value[] NO_UNITS = new Value[MAX_LENGTH];
  static final long[] NO_AMOUNTS = new long[MAX_LENGTH];

  final boolean[] failed;

  /** Once {@link #units} has been called. An event without an amount has 0. */
  long[] amounts = NO_AMOUNTS;

  private final EventColumns batch;
  private final @Nullable Column<byte[]> labels;
  private final ColumnReaders readers;
  private final int first;
  private final boolean[] leftOut;
  private final Map<String, Value[]> byKey = new HashMap<>();
  private int @Nullable [] events;
  private int @Nullable [] cells;
  private @Nullable Tuple @Nullable [] tuples;
  private @Nullable Value @Nullable [] units;

  EventRun(EventColumns batch, BitSet failed, ColumnReaders readers, int first) {
    int length = Math.min(MAX_LENGTH, batch.size() - first);
    this.batch = batch;
    this.labels = batch.labels();
    this.readers = readers;
    this.first = first;
    this.failed = flagsOf(failed, first, length);
    this.leftOut = flagsOf(batch.leftOut(), first, length);
  }

  private static boolean[] flagsOf(BitSet events, int first, int length) {
    boolean[] flags = new boolean[length];
    BitSet some = events.get(first, first + length);
    for (int at = some.nextSetBit(0); at >= 0; at = some.nextSetBit(at + 1)) {
      flags[at] = true;
    }
    return flags;
  }

  private static Value[] filledWith(Value value) {
    Value[] values = new Value[MAX_LENGTH];
    Arrays.fill(values, value);
    return values;
  }

  int length() {
    return leftOut.length;
  }

  /**
   * Those that are not left out. The other columns have nothing for the rest. Once the units are
   * read, the events with an amount come last, which spares the processor many wrong guesses.
   */
  int[] events() {
    if (events == null) {
      int[] all = new int[length() + 1];
      int count = 0;
      @Nullable Value[] known = units == null ? NO_UNITS : units;
      for (int i = 0; i < length(); i++) {
        all[count] = i;
        count += known[i] == null && !leftOut[i] ? 1 : 0;
      }
      for (int i = 0; i < length(); i++) {
        all[count] = i;
        count += known[i] == null ? 0 : 1;
      }
      events = Arrays.copyOf(all, count);
    }
    return events;
  }

  boolean hasLabels() {
    return labels != null;
  }

  int[] cells() {
    if (cells == null) {
      cells = new int[length()];
      for (int i = 0; i < cells.length; i++) {
        cells[i] = CellRange.cellOf(batch.latencyUs(first + i));
      }
    }
    return cells;
  }

  /** The cells of an objective. */
  int[] outcomesUnder(long underUs) {
    int[] outcomes = new int[length()];
    for (int i = 0; i < outcomes.length; i++) {
      int ifQuick = failed[i] ? CellRange.ONLY_FAILED : CellRange.GOOD;
      outcomes[i] = batch.latencyUs(first + i) > underUs ? CellRange.SLOW : ifQuick;
    }
    return outcomes;
  }

  @Nullable Tuple[] tuples() {
    if (tuples == null) {
      tuples = labels == null ? new Tuple[length()] : readers.tuples.read(labels, first, leftOut);
    }
    return tuples;
  }

  /** Null for an event without an amount. */
  @Nullable Value[] units() {
    if (units == null) {
      events = null;
      Column<String> column = batch.units();
      units = column == null ? NO_UNITS : readers.names.read(column, first, leftOut);
      amounts = column == null ? NO_AMOUNTS : new long[length()];
      for (int i = 0; column != null && i < length(); i++) {
        amounts[i] = units[i] == null ? 0 : batch.amount(first + i);
      }
    }
    return units;
  }

  /** Of a field or a label. */
  Value[] valuesOf(String key) {
    return byKey.computeIfAbsent(key, this::read);
  }

  private Value[] read(String key) {
    return switch (key) {
      case Selection.SOURCE -> filledWith(Value.of(batch.source()));
      case Selection.REGION -> readers.names.read(batch.regions(), first, leftOut);
      case Selection.MERCHANT -> readers.merchants.read(batch.merchants(), first, leftOut);
      default -> labelValues(readers.keys.indexOf(key));
    };
  }

  private Value[] labelValues(int index) {
    @Nullable Tuple[] all = tuples();
    Value[] values = new Value[length()];
    for (int i = 0; i < values.length; i++) {
      values[i] = all[i] == null ? Value.ABSENT : all[i].named[index];
    }
    return values;
  }
}
