package dev.magpie.summary.latency;

import java.util.Arrays;

/** A count for each of the {@link Cells}, in which a histogram is added up. Not thread-safe. */
final class CellCounts {

  // Invariant: zero outside [from, to).
  private final long[] counts = new long[Cells.COUNT];
  private final short[] occupied = new short[Cells.COUNT];
  private int from = Cells.COUNT;
  private int to;

  /** Adds a batch that begins with its smallest value and ends with its largest. */
  void add(long[] sorted, int size) {
    if (size > 0) {
      cover(Cells.of(sorted[0]), Cells.of(sorted[size - 1]) + 1);
    }
    for (int i = 0; i < size; i++) {
      counts[Cells.of(sorted[i])]++;
    }
  }

  void add(int cell, int count) {
    cover(cell, cell + 1);
    counts[cell] += count;
  }

  /** Adds the counts of ascending cells. */
  void add(short[] cells, long[] more) {
    if (cells.length > 0) {
      cover(cells[0], cells[cells.length - 1] + 1);
    }
    for (int i = 0; i < cells.length; i++) {
      counts[cells[i]] += more[i];
    }
  }

  /** Returns the sum, and leaves zeros. */
  Histogram drain() {
    int size = 0;
    // An empty cell is overwritten by the next: no branch on whether it is occupied.
    for (int cell = from; cell < to; cell++) {
      occupied[size] = (short) cell;
      size += (int) (-counts[cell] >>> 63);
    }
    long[] sums = new long[size];
    for (int i = 0; i < size; i++) {
      sums[i] = counts[occupied[i]];
      counts[occupied[i]] = 0;
    }
    from = Cells.COUNT;
    to = 0;
    return new Histogram(Arrays.copyOf(occupied, size), sums);
  }

  private void cover(int first, int end) {
    from = Math.min(from, first);
    to = Math.max(to, end);
  }
}
