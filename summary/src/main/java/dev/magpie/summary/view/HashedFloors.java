package dev.magpie.summary.view;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the keys that a {@link Counter} has no child for. Keys share cells by their hashes, and a
 * key's uncounted events weigh at most its cell. Not thread-safe.
 */
final class HashedFloors {
  // A cell's four numbers. A sum that would overflow stays at the most, and then stands for that of
  // all the events.
  private static final int EVENTS = 0;
  private static final int FAILED = 1;
  private static final int AMOUNT = 2;
  private static final int FAILED_AMOUNT = 3;
  private static final int WIDTH = 4;

  /** Exactly the events that it has taken, and those of the children that it has covered. */
  final RunningWeight all = new RunningWeight();

  private long[] cells;
  // No cell has more events.
  private long mostEvents;

  /** With a power of two of cells. */
  HashedFloors(int count) {
    cells = new long[WIDTH * count];
  }

  private int cellOf(int hash) {
    long mixed = Integer.toUnsignedLong(hash * 0x9E3779B1);
    return WIDTH * (int) ((mixed * (cells.length / WIDTH)) >>> Integer.SIZE);
  }

  /** Takes an event of a key without a child, unless that would raise the most events of a cell. */
  boolean take(int hash, boolean failed, long amount) {
    int at = cellOf(hash);
    if (cells[at + EVENTS] >= mostEvents) {
      return false;
    }
    cells[at + EVENTS]++;
    cells[at + AMOUNT] = saturated(cells[at + AMOUNT] + amount);
    if (failed) {
      cells[at + FAILED]++;
      cells[at + FAILED_AMOUNT] = saturated(cells[at + FAILED_AMOUNT] + amount);
    }
    all.add(failed, amount);
    return true;
  }

  /**
   * The same for so many of the turn's events, whose hashes are its numbers. Those that it refuses
   * stay, and so do the failures. Returns how many they are.
   */
  int takeAll(EventRun run, Turn turn, int count) {
    int[] places = turn.numbers;
    for (int i = 0; i < count; i++) {
      places[i] = cellOf(places[i]);
    }
    int left = 0;
    long amounts = 0;
    for (int i = 0; i < count; i++) {
      int at = places[i];
      int event = turn.from + turn.some[i];
      long isTaken = run.failed[event] ? 0 : (cells[at + EVENTS] - mostEvents) >> 63;
      long amount = run.amounts[event] & isTaken;
      cells[at + EVENTS] -= isTaken;
      cells[at + AMOUNT] = saturated(cells[at + AMOUNT] + amount);
      amounts += amount;
      turn.some[left] = turn.some[i];
      left += 1 + (int) isTaken;
    }
    RunningWeight taken = new RunningWeight();
    taken.events = (long) count - left;
    taken.amountLow = amounts;
    all.add(taken);
    return left;
  }

  private static long saturated(long sum) {
    return sum < 0 ? Long.MAX_VALUE : sum;
  }

  /** What this key's events weigh at most. */
  RunningWeight boundOf(int hash) {
    return weightIn(cells, cellOf(hash));
  }

  private RunningWeight weightIn(long[] numbers, int at) {
    RunningWeight bound = new RunningWeight();
    bound.events = numbers[at + EVENTS];
    bound.failed = numbers[at + FAILED];
    bound.amountLow = numbers[at + AMOUNT];
    bound.failedLow = numbers[at + FAILED_AMOUNT];
    if (bound.amountLow == Long.MAX_VALUE) {
      bound.amountLow = all.amountLow;
      bound.amountHigh = all.amountHigh;
    }
    if (bound.failedLow == Long.MAX_VALUE) {
      bound.failedLow = all.failedLow;
      bound.failedHigh = all.failedHigh;
    }
    return bound;
  }

  /** For a key that loses its child. It uses {@code counted} up. */
  void cover(int hash, RunningWeight counted, @Nullable RunningWeight missed) {
    all.add(counted);
    if (missed != null) {
      counted.add(missed);
    }
    int at = cellOf(hash);
    raise(at + EVENTS, counted.events);
    raise(at + FAILED, counted.failed);
    raise(at + AMOUNT, counted.amountHigh > 0 ? Long.MAX_VALUE : counted.amountLow);
    raise(at + FAILED_AMOUNT, counted.failedHigh > 0 ? Long.MAX_VALUE : counted.failedLow);
    mostEvents = Math.max(mostEvents, counted.events);
  }

  private void raise(int at, long least) {
    cells[at] = Math.max(cells[at], least);
  }

  /** Joins neighbours until there are at most so many cells. */
  void shrinkTo(int count) {
    if (cells.length > WIDTH * count) {
      cells = joinedInto(count);
    }
  }

  private long[] joinedInto(int count) {
    long[] joined = new long[WIDTH * count];
    int each = cells.length / joined.length;
    for (int i = 0; i < cells.length; i++) {
      int at = WIDTH * (i / WIDTH / each) + i % WIDTH;
      joined[at] = Math.max(joined[at], cells[i]);
    }
    return joined;
  }

  /** A bound for any key. */
  Weight highest() {
    return weightIn(joinedInto(1), 0).toWeight();
  }

  long heapBytes() {
    return 112 + (long) Long.BYTES * cells.length;
  }
}
