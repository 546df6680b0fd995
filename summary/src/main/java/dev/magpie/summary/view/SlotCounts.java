package dev.magpie.summary.view;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Exact counts by slot, laid out so that an event touches one byte, and its amount two adjacent
 * words. What is rarer lies in hash tables: the carries of those bytes, the failures, and the sums
 * of failed events, of later units, and beyond 2^63.
 */
final class SlotCounts {
  private static final byte[] ZEROS = new byte[CellRange.CELLS];

  /** Stands for a slot's failures, in the place of a cell. */
  private static final int FAILURES = CellRange.CELLS;

  // The values of a sum. The low part stays below 2^63.
  private static final int EVENTS = 0;
  private static final int LOW = 1;
  private static final int HIGH = 2;

  /** The units that come first are mostly the frequent ones. */
  private static final int FIRST_UNITS = 4;

  private final int width;
  private byte[] cells = {};
  // For each slot and each of the first units, its events and their sum.
  private long[] firstSums = {};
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

  /**
   * Counts the events whose slots are not negative. The inner loop is short and calls nothing, so
   * that the cache misses of many events overlap.
   */
  void count(int[] slotOf, int[] cellOf) {
    byte[] bytes = cells;
    for (int i = 0; i < slotOf.length; i++) {
      while (i < slotOf.length && (slotOf[i] < 0 || ++bytes[slotOf[i] * width + cellOf[i]] != 0)) {
        i++;
      }
      if (i < slotOf.length) {
        rare.add(rare.numberOf(keyOf(slotOf[i], cellOf[i])), 0, 1 << Byte.SIZE);
      }
    }
  }

  /** Of an event that is also counted. */
  void countFailure(int slot) {
    rare.add(rare.numberOf(keyOf(slot, FAILURES)), 0, 1);
  }

  /** Likewise. */
  void addAmount(int slot, int unit, boolean failed, long amount) {
    if (!failed && unit < FIRST_UNITS) {
      int at = 2 * (slot * FIRST_UNITS + unit);
      if (at >= firstSums.length) {
        firstSums = Arrays.copyOf(firstSums, 2 * FIRST_UNITS * (cells.length / width));
      }
      if (firstSums[at + LOW] + amount >= 0) {
        firstSums[at + EVENTS]++;
        firstSums[at + LOW] += amount;
        return;
      }
    }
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
    for (int i = 0; i < firstSums.length / 2; i++) {
      long events = firstSums[2 * i + EVENTS];
      if (events > 0) {
        BigInteger sum = BigInteger.valueOf(firstSums[2 * i + LOW]);
        addSum(rows[i / FIRST_UNITS], unitOf.apply(i % FIRST_UNITS), false, events, sum);
      }
    }
    for (int i = 0; i < sums.size(); i++) {
      Tally row = rows[(int) (sums.key(i) >>> Integer.SIZE)];
      int detail = (int) sums.key(i);
      BigInteger sum = Weight.sumOf(sums.value(i, HIGH), sums.value(i, LOW));
      addSum(row, unitOf.apply(detail / 2), detail % 2 == 1, sums.value(i, EVENTS), sum);
    }
    // The events without an amount are left.
    for (int slot = 0; slot < slots; slot++) {
      Tally row = rows[slot];
      Weight counted = row.counted();
      row.count(Weight.of(row.cells.from(0) - counted.events(), failures[slot] - counted.failed()));
    }
    return rows;
  }

  private static void addSum(Tally row, Key unit, boolean failed, long events, BigInteger sum) {
    Weight weight = new Weight(events, failed ? events : 0, sum, failed ? sum : BigInteger.ZERO);
    row.count(weight);
    row.child(unit).count(weight);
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
    long direct = cells.length + (long) Long.BYTES * firstSums.length;
    return 80 + direct + rare.heapBytes() + sums.heapBytes();
  }
}
