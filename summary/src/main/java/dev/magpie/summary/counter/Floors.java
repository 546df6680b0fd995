package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/**
 * Remembers how often a key that is not in the table can have been seen.
 *
 * <p>Space-Saving has one such floor for all keys. Here keys are also hashed to cells of one byte
 * (Homem and Carvalho's filter). While a key's cell is below the highest floor, its events only
 * raise the cell, so most rare keys never enter the table. If all keys share a cell, or the cells
 * fill up, what is left is the single floor.
 *
 * <p>Invariant: an absent key was seen at most {@link #highest} times, and no more often than its
 * cell says, unless that is full.
 */
final class Floors {
  private static final int FULL = 0xFF;

  private final int cellCount;
  // Empty until the first eviction, which most tables never see.
  private byte[] cells = {};
  private long highest;

  Floors(int cellCount) {
    this.cellCount = cellCount;
  }

  /** Notes that a key leaves the table with this upper count. */
  void raise(int hash, long count) {
    if (cells.length == 0) {
      cells = new byte[cellCount];
    }
    int cell = cell(hash);
    cells[cell] = (byte) Math.max(cells[cell] & 0xFF, (int) Math.min(count, FULL));
    highest = Math.max(highest, count);
  }

  /**
   * Notes as many events of an absent key as need no higher floor. Only after a {@link #raise}.
   *
   * @return how many are left
   */
  int absorb(int hash, int events) {
    int cell = cell(hash);
    int count = cells[cell] & 0xFF;
    int absorbed = Math.min(events, (int) Math.min(highest, FULL) - count);
    cells[cell] = (byte) (count + absorbed);
    return events - absorbed;
  }

  /** Reads a byte of each cache line. */
  int sweep() {
    int sum = 0;
    for (int i = 0; i < cells.length; i += KeyStore.CACHE_LINE_BYTES) {
      sum += cells[i];
    }
    return sum;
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

  void writeTo(WireWriter out) {
    out.writeVarint(highest);
    out.writeBytes(cells, 0, cells.length);
  }

  void load(WireReader in) {
    highest = in.readVarint();
    cells = in.readBytes(highest == 0 ? 0 : cellCount);
  }

  private int cell(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * cellCount) >>> Integer.SIZE);
  }
}
