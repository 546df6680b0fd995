package dev.magpie.summary.view;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the keys that a {@link Counter} has no child for. Keys share cells by their hashes, and a
 * key's uncounted events weigh at most its cell. Not thread-safe.
 */
final class Floors {
  /** Exactly the events that it has taken, and those of the children that it has covered. */
  final RunningWeight all = new RunningWeight();

  private RunningWeight[] cells;
  // No cell has more events.
  private long mostEvents;

  /** With a power of two of cells. */
  Floors(int count) {
    cells = new RunningWeight[count];
    Arrays.setAll(cells, i -> new RunningWeight());
  }

  private RunningWeight cellOf(long hash) {
    long mixed = Integer.toUnsignedLong((int) hash * 0x9E3779B1);
    return cells[(int) (mixed * cells.length >>> Integer.SIZE)];
  }

  /**
   * Takes an event of a key without a child, unless that would raise the highest floor's events.
   */
  boolean take(long hash, boolean failed, long amount) {
    RunningWeight cell = cellOf(hash);
    boolean hasRoom = cell.events < mostEvents;
    if (hasRoom) {
      cell.add(failed, amount);
      all.add(failed, amount);
    }
    return hasRoom;
  }

  /** A copy, of what this key's events weigh at most. */
  RunningWeight boundOf(long hash) {
    RunningWeight bound = new RunningWeight();
    bound.add(cellOf(hash));
    return bound;
  }

  /** For a key that loses its child. It uses {@code counted} up. */
  void cover(long hash, RunningWeight counted, @Nullable RunningWeight missed) {
    all.add(counted);
    if (missed != null) {
      counted.add(missed);
    }
    cellOf(hash).raiseTo(counted);
    mostEvents = Math.max(mostEvents, counted.events);
  }

  /** Joins neighbours until there are at most so many cells. */
  void shrinkTo(int count) {
    while (cells.length > count) {
      RunningWeight[] pairs = cells;
      cells = new RunningWeight[pairs.length / 2];
      for (int i = 0; i < cells.length; i++) {
        cells[i] = pairs[2 * i];
        cells[i].raiseTo(pairs[2 * i + 1]);
      }
    }
  }

  /** A bound for any key. */
  Weight highest() {
    RunningWeight highest = new RunningWeight();
    for (RunningWeight cell : cells) {
      highest.raiseTo(cell);
    }
    return highest.toWeight();
  }

  long heapBytes() {
    return 112 + (RunningWeight.BYTES + 4L) * cells.length;
  }
}
