package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.List;

/**
 * The exact number of values in each occupied cell of {@link Cells}. Immutable. Merging adds
 * counts, so it loses nothing and the shape of the tree cannot matter.
 */
final class Histogram {
  static final Histogram EMPTY = new Histogram(new short[0], new long[0]);

  // Invariant: cells ascend, and each count is positive.
  private final short[] cells;
  private final long[] counts;

  Histogram(short[] cells, long[] counts) {
    this.cells = cells;
    this.counts = counts;
  }

  /** The caller has checked that the total fits a long. */
  static Histogram merge(List<Histogram> parts) {
    CellCounts sum = ThreadScratch.get().cells;
    for (Histogram part : parts) {
      part.addTo(sum);
    }
    return sum.drain();
  }

  void addTo(CellCounts sum) {
    sum.add(cells, counts);
  }

  int size() {
    return cells.length;
  }

  /** The cell of the rank-th smallest value. The estimate spreads its values evenly over it. */
  Percentile atRank(long rank) {
    int i = 0;
    long rankInCell = rank;
    while (rankInCell > counts[i]) {
      rankInCell -= counts[i++];
    }
    long lowest = Cells.lowest(cells[i]);
    long highest = Cells.highest(cells[i]);
    long offset = Math.round((highest - lowest) * ((rankInCell - 0.5) / counts[i]));
    return new Percentile(lowest + offset, lowest, highest);
  }

  /** Only the cell that the limit cuts is in doubt. */
  CountBounds atMost(long limit) {
    long lower = 0;
    long upper = 0;
    for (int i = 0; i < cells.length && Cells.lowest(cells[i]) <= limit; i++) {
      upper += counts[i];
      lower += Cells.highest(cells[i]) <= limit ? counts[i] : 0;
    }
    return new CountBounds(lower, upper);
  }

  /**
   * Whether the exact counts at both edges of every occupied cell lie within the rank bounds. If
   * so, the two intervals for any rank overlap.
   */
  boolean agreesWith(RankSummary ranks) {
    int step = 0;
    long above = 0;
    for (int i = cells.length - 1; i >= 0; i--) {
      step = ranks.stepOf(Cells.highest(cells[i]), step);
      if (!ranks.allows(step, above)) {
        return false;
      }
      above += counts[i];
      step = ranks.stepOf(Cells.lowest(cells[i]) - 1, step);
      if (!ranks.allows(step, above)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes, for each cell, how many empty ones precede it, and how far its count is from the trend.
   */
  void writeTo(WireWriter out) {
    out.writeVarint(cells.length);
    long[] numbers = ThreadScratch.get().longs(2 * cells.length);
    int previous = -1;
    long trend = 0;
    for (int i = 0; i < cells.length; i++) {
      numbers[2 * i] = cells[i] - previous - 1L;
      numbers[2 * i + 1] = PackedColumns.unsigned(counts[i] - trend / 4);
      trend = nextTrend(trend, counts[i]);
      previous = cells[i];
    }
    PackedColumns.write(numbers, 2 * cells.length, 2, out);
  }

  static Histogram readFrom(WireReader in, long total) {
    int size = in.readInt("the number of cells", 1, Cells.COUNT);
    long[] numbers = PackedColumns.read(in, 2 * size, 2, 0);
    short[] cells = new short[size];
    long[] counts = new long[size];
    long cell = -1;
    long left = total;
    long trend = 0;
    for (int i = 0; i < size; i++) {
      cell += numbers[2 * i] + 1;
      WireReader.check(cell < Cells.COUNT, "a cell is out of range");
      cells[i] = (short) cell;
      counts[i] = PackedColumns.signed(numbers[2 * i + 1]) + trend / 4;
      WireReader.check(counts[i] > 0 && counts[i] <= left, "a cell's count is out of range");
      left -= counts[i];
      trend = nextTrend(trend, counts[i]);
    }
    WireReader.check(left == 0, "the cells hold less than the total");
    return new Histogram(cells, counts);
  }

  /** Four times a moving average of the counts. */
  private static long nextTrend(long trend, long count) {
    return trend + count - trend / 4;
  }

  long heapBytes() {
    return (long) cells.length * (Short.BYTES + Long.BYTES);
  }
}
