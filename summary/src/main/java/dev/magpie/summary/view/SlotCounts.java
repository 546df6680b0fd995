package dev.magpie.summary.view;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Exact counts by slot, laid out so that an event touches one byte. What is rarer lies in hash
 * tables: the carries of those bytes, the failures, and the sums of each slot's units.
 */
final class SlotCounts {
  private static final byte[] ZEROS = new byte[CellRange.CELLS];

  /** Stands for a slot's failures, in the place of a cell. */
  private static final int FAILURES = CellRange.CELLS;

  // The values of a sum. The low part stays below 2^63.
  private static final int EVENTS = 0;
  private static final int LOW = 1;
  private static final int HIGH = 2;

  private final int width;
  private byte[] cells = {};
  private int slots;
  // By slot and cell.
  private final LongIndex rare = new LongIndex(1);
  // By slot, unit, and whether the events failed.
  private final LongIndex sums = new LongIndex(3);

  /** With so many cells in each slot. */
  SlotCounts(int width) {
    this.width = width;
  }

  void growTo(int slotCount) {
    slots = slotCount;
    if (cells.length < slots * width) {
      cells = Arrays.copyOf(cells, (slots + slots / 4) * width);
    }
  }

  void count(int slot, int cell) {
    if (++cells[slot * width + cell] == 0) {
      rare.add(rare.numberOf(keyOf(slot, cell)), 0, 1 << Byte.SIZE);
    }
  }

  /** Of an event that is also counted. */
  void countFailure(int slot) {
    rare.add(rare.numberOf(keyOf(slot, FAILURES)), 0, 1);
  }

  /** Likewise. */
  void addAmount(int slot, int unit, boolean failed, long amount) {
    int sum = sums.numberOf(keyOf(slot, 2 * unit + (failed ? 1 : 0)));
    sums.add(sum, EVENTS, 1);
    if (sums.add(sum, LOW, amount) < 0) {
      sums.add(sum, LOW, Long.MIN_VALUE);
      sums.add(sum, HIGH, 1);
    }
  }

  private static long keyOf(int slot, int detail) {
    return (long) slot << Integer.SIZE | detail;
  }

  /** A row for each slot, which may have no events. */
  Tally[] toRows(IntFunction<Key> unitOf) {
    Tally[] rows = new Tally[slots];
    Arrays.setAll(rows, this::rowOfBytes);
    long[] failures = new long[slots];
    for (int i = 0; i < rare.size(); i++) {
      int slot = (int) (rare.key(i) >>> Integer.SIZE);
      int cell = (int) rare.key(i);
      if (cell == FAILURES) {
        failures[slot] = rare.value(i, 0);
      } else {
        rows[slot].cells.add(cell, rare.value(i, 0));
      }
    }
    for (int i = 0; i < sums.size(); i++) {
      int detail = (int) sums.key(i);
      long events = sums.value(i, EVENTS);
      BigInteger sum = Weight.sumOf(sums.value(i, HIGH), sums.value(i, LOW));
      Weight weight =
          detail % 2 == 1
              ? new Weight(events, events, sum, sum)
              : new Weight(events, 0, sum, BigInteger.ZERO);
      Tally row = rows[(int) (sums.key(i) >>> Integer.SIZE)];
      row.count(weight);
      row.child(unitOf.apply(detail / 2)).count(weight);
    }
    // The events without an amount are left.
    for (int slot = 0; slot < slots; slot++) {
      Tally row = rows[slot];
      Weight counted = row.counted();
      row.count(Weight.of(row.cells.from(0) - counted.events(), failures[slot] - counted.failed()));
    }
    return rows;
  }

  private Tally rowOfBytes(int slot) {
    Tally row = new Tally();
    int start = slot * width;
    int end = start + width;
    int first = Arrays.mismatch(cells, start, end, ZEROS, 0, width);
    if (first >= 0) {
      while (cells[end - 1] == 0) {
        end--;
      }
      row.cells.add(first, cells, start + first, end);
    }
    return row;
  }

  long heapBytes() {
    return 64L + cells.length + rare.heapBytes() + sums.heapBytes();
  }
}
