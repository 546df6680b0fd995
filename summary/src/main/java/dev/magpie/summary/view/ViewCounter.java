package dev.magpie.summary.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Counts the events of one view, a few at a time. Those that have a row come first, then those that
 * the floor takes, and last the others, which may cause a cut. The bounds hold in any order. The
 * first two kinds pass through short loops that call nothing and seldom branch.
 *
 * <p>A row's key has the view's values. In the built-in view it has a label's value, and then its
 * name, which is the key of its table. Not thread-safe.
 */
final class ViewCounter {
  final View view;
  private final Counter root = Counter.root();
  private final List<Condition> conditions = new ArrayList<>();
  private CounterStore store;

  ViewCounter(View view, Texts texts) {
    view.selection()
        .where()
        .forEach((key, values) -> conditions.add(new Condition(key, values, texts)));
    this.view = view;
    this.store = new CounterStore(view, texts);
  }

  /** Counts the turn's events. */
  void add(EventRun run, Turn turn) {
    if (view.hasEachLabel()) {
      for (int place = 0; place < run.labelPlaces; place++) {
        System.arraycopy(run.labels[place], turn.from, turn.keys, 0, turn.count);
        addByKeys(run, turn);
      }
      return;
    }
    findKeys(run, turn);
    for (Condition condition : conditions) {
      condition.filter(run, turn);
    }
    int onlyRow = view.isObjective() && view.width() == 0 ? store.rows.find(0) : Slots.NONE;
    if (onlyRow != Slots.NONE && store.cells.hasBytes(onlyRow)) {
      addOutcomes(run, turn, onlyRow);
    } else {
      addByKeys(run, turn);
    }
  }

  /** An objective's one row needs only the sums. */
  private void addOutcomes(EventRun run, Turn turn, int row) {
    long[] keys = turn.keys;
    long[] latenciesUs = run.latenciesUs;
    long underUs = view.underUs();
    long leftOut = 0;
    long slow = 0;
    for (int i = 0; i < turn.count; i++) {
      leftOut += keys[i] >>> 63;
      slow += ((underUs - latenciesUs[turn.from + i]) & ~keys[i]) >>> 63;
    }
    Counter counter = store.rows.counterIn(row);
    long onlyFailed = 0;
    int end = run.failures.countBelow(turn.from + turn.count);
    for (int at = run.failures.countBelow(turn.from); at < end; at++) {
      int event = run.failures.events[at];
      if (keys[event - turn.from] != Turn.NO_KEY) {
        counter.failed++;
        onlyFailed += latenciesUs[event] > underUs ? 0 : 1;
      }
    }
    store.rows.addEvents(row, turn.count - leftOut);
    counter.carry(CellRange.GOOD, turn.count - leftOut - slow - onlyFailed, store);
    counter.carry(CellRange.ONLY_FAILED, onlyFailed, store);
    counter.carry(CellRange.SLOW, slow, store);
  }

  private void findKeys(EventRun run, Turn turn) {
    long[] keys = turn.keys;
    int from = turn.from;
    Arrays.fill(keys, 0);
    List<String> by = view.selection().by();
    for (int key = 0; key < by.size(); key++) {
      int[] values = run.valuesOf(by.get(key));
      int shift = Texts.BITS * key;
      for (int i = 0; i < turn.count; i++) {
        keys[i] |= (long) values[from + i] << shift;
      }
    }
  }

  private void addByKeys(EventRun run, Turn turn) {
    char[] cells = view.isObjective() ? run.outcomesUnder(view.underUs(), turn) : run.cells;
    int firstCell = view.isObjective() ? 0 : turn.from;
    int missing = store.rows.findAll(turn.keys, turn.count, turn.rows, turn.rest);
    for (int left = store.cells.addAll(turn, cells, firstCell), at = 0; at < left; at++) {
      int i = turn.rest[at];
      addToRow(turn.rows[i], cells[firstCell + i]);
    }
    addFailures(run, turn);
    if (!view.isObjective()) {
      addToUnits(run, turn);
    }
    if (missing > 0) {
      addMissing(run, turn, cells, firstCell);
    }
  }

  private void addToRow(int row, int cell) {
    if (store.cells.add(row, cell) && row != Slots.NONE) {
      store.rows.counterIn(row).carry(cell, 1 << Byte.SIZE, store);
    }
  }

  /** Of the events that have a row. */
  private void addFailures(EventRun run, Turn turn) {
    int[] events = run.failures.events;
    int end = run.failures.countBelow(turn.from + turn.count);
    for (int at = run.failures.countBelow(turn.from); at < end; at++) {
      int row = turn.rows[events[at] - turn.from];
      if (row != Slots.NONE) {
        store.rows.counterIn(row).failed++;
      }
    }
  }

  /** Likewise. */
  private void addToUnits(EventRun run, Turn turn) {
    int count = findUnitKeys(run, turn);
    store.units.findAll(turn.unitKeys, count, turn.numbers, turn.rest);
    for (int left = store.units.addAmounts(run, turn, count), at = 0; at < left; at++) {
      int event = turn.some[turn.rest[at]];
      addToUnit(run, event, turn.rows[event - turn.from]);
    }
  }

  private static int findUnitKeys(EventRun run, Turn turn) {
    int[] events = run.payments.events;
    int end = run.payments.countBelow(turn.from + turn.count);
    int count = 0;
    for (int at = run.payments.countBelow(turn.from); at < end; at++) {
      int event = events[at];
      int row = turn.rows[event - turn.from];
      turn.some[count] = event;
      turn.unitKeys[count] = CounterStore.keyOfUnit(run.units[event], row);
      count += -row >>> 31;
    }
    return count;
  }

  private void addToUnit(EventRun run, int event, int row) {
    int unit = run.units[event];
    boolean failed = run.failed[event];
    long amount = run.amounts[event];
    long key = CounterStore.keyOfUnit(unit, row);
    int slot =
        store.rows.counterIn(row).childFor(key, store.texts.hashOf(unit), failed, amount, store);
    if (slot != Slots.NONE) {
      store.units.addAmount(slot, failed, amount);
    }
  }

  private void addMissing(EventRun run, Turn turn, char[] cells, int firstCell) {
    int count = 0;
    for (int i = 0; i < turn.count; i++) {
      turn.some[count] = i;
      count += ((turn.rows[i] - 1) & ~(int) (turn.keys[i] >> 63)) >>> 31;
    }
    if (!view.hasEachLabel() && store.cuts > 0) {
      count = giveToFloors(run, turn, count);
    }
    for (int at = 0; at < count; at++) {
      int i = turn.some[at];
      addSlowly(run, turn.from + i, turn.keys[i], cells[firstCell + i]);
    }
  }

  /** Leaves those of the events that the floors do not take at once, and returns their number. */
  private int giveToFloors(EventRun run, Turn turn, int count) {
    HashedFloors floors = store.tables.counterIn(store.tables.find(Texts.ABSENT)).floors();
    if (floors == null) {
      return count;
    }
    for (int at = 0; at < count; at++) {
      turn.numbers[at] = store.texts.hashOfKey(turn.keys[turn.some[at]]);
    }
    return floors.takeAll(run, turn, count);
  }

  /** The only table of the other views has no name, and their root is never cut. */
  private void addSlowly(EventRun run, int event, long key, int cell) {
    boolean failed = run.failed[event];
    long amount = view.isObjective() ? 0 : run.amounts[event];
    int name = view.hasEachLabel() ? Texts.numberIn(key, 1) : Texts.ABSENT;
    int table = root.childFor(name, store.texts.hashOf(name), failed, amount, store);
    if (table == Slots.NONE) {
      return;
    }
    int hash = store.texts.hashOfKey(view.hasEachLabel() ? Texts.numberIn(key, 0) : key);
    int row = store.tables.counterIn(table).childFor(key, hash, failed, amount, store);
    if (row == Slots.NONE) {
      return;
    }
    addToRow(row, cell);
    if (failed) {
      store.rows.counterIn(row).failed++;
    }
    if (!view.isObjective() && run.units[event] != Texts.ABSENT) {
      addToUnit(run, event, row);
    }
  }

  /** Whether it has had more keys than it can hold, as with a request id. */
  boolean isFlooded() {
    return store.cuts > 0;
  }

  /** Without its conditions. It depends on the events alone. */
  long heapBytes() {
    return 256 + store.heapBytes();
  }

  List<Condition> conditions() {
    return conditions;
  }

  /** Sets the texts that its rows need. */
  void mark(BitSet used) {
    store.tables.mark(used, 1);
    store.rows.mark(used, view.width());
    store.units.mark(used, 1);
  }

  /** Drops light rows until a quarter of its bytes are free. False if that cannot be done. */
  boolean shrink() {
    long wanted = store.heapBytes() * 3 / 4;
    for (int rows = view.rows(); rows > 0 && store.heapBytes() >= wanted; rows /= 2) {
      root.cutAll(rows, store);
      CounterStore smaller = new CounterStore(view, store.texts);
      smaller.counterBytes = store.counterBytes;
      smaller.cuts = store.cuts;
      root.move(store, smaller);
      store = smaller;
    }
    return store.heapBytes() < wanted;
  }

  /** With fewer rows if need be, so that making it takes at most so many bytes. */
  ViewSummary summarize(Coverage coverage, long roomBytes) {
    root.addUp(store);
    Counter.Room room = new Counter.Room();
    for (int rows = view.rows(); ; rows /= 2) {
      room.bytes = view.isObjective() || rows == 1 ? Long.MAX_VALUE : roomBytes;
      Tally tally = root.toTally(rows, store, room);
      if (tally != null) {
        return ViewSummary.of(view, coverage, tally);
      }
    }
  }
}
