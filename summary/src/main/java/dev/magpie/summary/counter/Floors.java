package dev.magpie.summary.counter;

/**
 * Remembers how often a key that is not in the table can have been seen.
 *
 * <p>Space-Saving has one such floor for all keys. Here keys are also hashed to cells of one byte,
 * and an eviction raises only its own cell (Homem and Carvalho's filter), so floors rise several
 * times more slowly. If all keys share a cell, or a cell overflows, the single floor is left.
 *
 * <p>Invariant: {@code of(hash)} is at most {@link #highest}, and at least every count that was
 * raised under that hash.
 */
final class Floors {
  private static final int OVERFLOWED = 0xFF;

  private final int cellCount;
  // Empty until the first eviction, which most tables never see.
  private byte[] cells = {};
  private long highest;

  Floors(int cellCount) {
    this.cellCount = cellCount;
  }

  void raise(int hash, long count) {
    if (cells.length == 0) {
      cells = new byte[cellCount];
    }
    int cell = cell(hash);
    cells[cell] = (byte) Math.max(cells[cell] & 0xFF, (int) Math.min(count, OVERFLOWED));
    highest = Math.max(highest, count);
  }

  /** Needs a {@link #highest} above zero. */
  long of(int hash) {
    int floor = cells[cell(hash)] & 0xFF;
    return floor == OVERFLOWED ? highest : floor;
  }

  long highest() {
    return highest;
  }

  int memoryBytes() {
    return cells.length;
  }

  int maxMemoryBytes() {
    return cellCount;
  }

  private int cell(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * cellCount) >>> Integer.SIZE);
  }
}
