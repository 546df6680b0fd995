package dev.magpie.summary.view;

/** What all the {@link Counter}s of one view share. Not thread-safe. */
final class CounterStore {
  final View view;
  final Texts texts;
  final Slots tables = new Slots();
  final Slots rows = new Slots();
  final Slots units = new Slots();
  final RowCells cells;

  /** Of the counters themselves, and of their texts. */
  long counterBytes;

  /** How often some have been dropped. */
  long cuts;

  CounterStore(View view, Texts texts) {
    this.view = view;
    this.texts = texts;
    this.cells = new RowCells(view, rows);
  }

  /** Any level below the root. */
  Slots slotsAt(int level) {
    return level == Tally.TABLE ? tables : level == Tally.ROW ? rows : units;
  }

  /** A unit's key has its row's slot as well, since all rows' units are found together. */
  static long keyOfUnit(int unit, int row) {
    return Texts.keyOf(unit, row);
  }

  long heapBytes() {
    return counterBytes
        + tables.heapBytes()
        + rows.heapBytes()
        + units.heapBytes()
        + cells.heapBytes();
  }
}
