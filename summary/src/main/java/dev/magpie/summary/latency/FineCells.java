package dev.magpie.summary.latency;

/**
 * Summarises a large batch without sorting it. Not thread-safe.
 *
 * <p>The values are counted into cells that are four times finer than the histogram's. A cell whose
 * count is within the rank error that is allowed there is a valid step of a {@link RankSummary} as
 * it stands. Only the values of the other cells, the <i>heavy</i> ones, are sorted.
 */
final class FineCells {
  private static final int OCTAVE_BITS = 9;
  private static final int COUNT = Cells.of(0xFFFF_FFFFL, OCTAVE_BITS) + 1;

  // Invariant: all zero between calls.
  private final int[] counts = new int[COUNT];
  private final byte[] heavy = new byte[COUNT];
  private final char[] cellOf = new char[LatencyRecorder.BATCH];
  private final int[] picked = new int[LatencyRecorder.BATCH];

  // The last batch's cells that have values, from the highest down, and how many each has.
  private final char[] occupied = new char[COUNT];
  private final int[] occupants = new int[COUNT];
  private int occupiedCount;

  /** Takes a batch of at least one unsigned value, in place of the last. */
  void count(int[] values, int size) {
    int lowest = COUNT;
    int highest = 0;
    for (int i = 0; i < size; i++) {
      int cell = Cells.of(Integer.toUnsignedLong(values[i]), OCTAVE_BITS);
      cellOf[i] = (char) cell;
      counts[cell]++;
      lowest = Math.min(lowest, cell);
      highest = Math.max(highest, cell);
    }
    int found = 0;
    // An empty cell is overwritten by the next: no branch on whether it is occupied.
    for (int cell = highest; cell >= lowest; cell--) {
      int count = counts[cell];
      counts[cell] = 0;
      occupied[found] = (char) cell;
      occupants[found] = count;
      found += -count >>> 31;
    }
    occupiedCount = found;
  }

  /** Each of these cells lies within one of the histogram's. */
  void addTo(CellCounts histogram) {
    for (int i = 0; i < occupiedCount; i++) {
      histogram.add(Cells.of(Cells.lowest(occupied[i], OCTAVE_BITS)), occupants[i]);
    }
  }

  /** The staircase of the batch that was last counted, which must be given again. */
  RankSummary ranks(int[] values, int size, int error, BatchSorter sorter) {
    int unplaced = pickHeavy(values, size, error);
    long[] sorted = sorter.sort(picked, null, unplaced);
    RankSummary.Builder steps = new RankSummary.Builder(size, error);
    int above = 0;
    for (int i = 0; i < occupiedCount; i++) {
      int below = above + occupants[i];
      if (heavy[occupied[i]] == 0) {
        steps.add(Cells.lowest(occupied[i], OCTAVE_BITS), above, below);
        above = below;
      }
      while (above < below) {
        long value = sorted[unplaced - 1];
        steps.add(value, above, above);
        for (; unplaced > 0 && sorted[unplaced - 1] == value; unplaced--) {
          above++;
        }
      }
    }
    return steps.build();
  }

  /** Copies the values of the heavy cells, and returns their number. */
  private int pickHeavy(int[] values, int size, int error) {
    for (int i = 0, above = 0; i < occupiedCount; above += occupants[i++]) {
      heavy[occupied[i]] = (byte) ((RankSummary.allowance(above, error) - occupants[i]) >>> 63);
    }
    // A staircase must end at the very minimum.
    heavy[occupied[occupiedCount - 1]] = 1;
    int count = 0;
    for (int i = 0; i < size; i++) {
      picked[count] = values[i];
      count += heavy[cellOf[i]];
    }
    return count;
  }
}
