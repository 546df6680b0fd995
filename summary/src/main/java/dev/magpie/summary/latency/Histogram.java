package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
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
    long[] dense = Scratch.get().cellCounts;
    int first = Cells.COUNT;
    int last = -1;
    for (Histogram part : parts) {
      short[] cells = part.cells;
      if (cells.length > 0) {
        first = Math.min(first, cells[0]);
        last = Math.max(last, cells[cells.length - 1]);
      }
      for (int i = 0; i < cells.length; i++) {
        dense[cells[i]] += part.counts[i];
      }
    }
    return last < 0 ? EMPTY : drain(dense, first, last + 1);
  }

  /** Moves the counts of a range of cells out of {@code dense}, and leaves zeros. */
  static Histogram drain(long[] dense, int from, int to) {
    try {
      int occupied = 0;
      for (int cell = from; cell < to; cell++) {
        occupied += Long.signum(dense[cell]);
      }
      short[] cells = new short[occupied];
      long[] counts = new long[occupied];
      // An empty cell is overwritten by the next: no branch on whether it is occupied.
      for (int cell = from, i = 0; i < occupied; cell++) {
        cells[i] = (short) cell;
        counts[i] = dense[cell];
        i += Long.signum(dense[cell]);
      }
      return new Histogram(cells, counts);
    } finally {
      Arrays.fill(dense, from, to, 0);
    }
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

  /** Writes, for each cell, how many empty ones precede it, and its count less one. */
  void writeTo(WireWriter out) {
    out.writeVarint(cells.length);
    BitWriter bits = new BitWriter();
    Scale skipped = new Scale();
    Scale count = new Scale();
    int previous = -1;
    for (int i = 0; i < cells.length; i++) {
      bits.write(cells[i] - previous - 1L, skipped);
      bits.write(counts[i] - 1, count);
      previous = cells[i];
    }
    bits.finish(out);
  }

  static Histogram readFrom(WireReader in, long total) {
    int size = in.readInt("the number of cells", 1, Cells.COUNT);
    BitReader bits = new BitReader(in, 2L * size);
    Scale skipped = new Scale();
    Scale count = new Scale();
    short[] cells = new short[size];
    long[] counts = new long[size];
    long cell = -1;
    long left = total;
    for (int i = 0; i < size; i++) {
      cell += bits.read(skipped) + 1;
      WireReader.check(cell < Cells.COUNT, "a cell is out of range");
      cells[i] = (short) cell;
      counts[i] = bits.read(count) + 1;
      left -= counts[i];
      WireReader.check(left >= 0, "the cells hold more than the total");
    }
    WireReader.check(left == 0, "the cells hold less than the total");
    bits.finish();
    return new Histogram(cells, counts);
  }

  long heapBytes() {
    return (long) cells.length * (Short.BYTES + Long.BYTES);
  }
}
