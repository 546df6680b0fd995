package dev.magpie.summary.view;

import dev.magpie.summary.latency.Cells;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/**
 * A row's histogram, from its first cell with events to its last. An octave has 16 cells, so the
 * middle of one is within 3.2% of all its values. An objective's rows use three cells of their own.
 */
final class CellRange {
  // An objective's cells. An event that is slow and failed is in the last.
  static final int GOOD = 0;
  static final int ONLY_FAILED = 1;
  static final int SLOW = 2;

  private static final int OCTAVE_BITS = 4;
  static final int CELLS = cellOf(LatencySummary.MAX_VALUE) + 1;

  private static final long[] NONE = {};

  private int first;
  private long[] counts = NONE;

  static int cellOf(long latencyUs) {
    return Cells.of(latencyUs, OCTAVE_BITS);
  }

  /** Takes unsigned bytes, one for each cell. */
  void add(byte[] bytes, int offset, int length) {
    int from = offset;
    int to = offset + length;
    while (to > from && bytes[to - 1] == 0) {
      to--;
    }
    while (from < to && bytes[from] == 0) {
      from++;
    }
    for (int i = from, at = from < to ? cover(from - offset, to - from) : 0; i < to; i++) {
      counts[at++] += bytes[i] & 0xFF;
    }
  }

  void add(int cell, long count) {
    int at = cover(cell, 1);
    counts[at] += count;
  }

  void add(CellRange other) {
    long[] theirs = other.counts;
    if (theirs.length > 0) {
      int at = cover(other.first, theirs.length);
      for (int i = 0; i < theirs.length; i++) {
        counts[at + i] += theirs[i];
      }
    }
  }

  /** Makes room for so many cells from this one on, and returns its index. */
  private int cover(int cell, int length) {
    if (counts.length == 0) {
      first = cell;
      counts = new long[length];
    } else if (cell < first || cell + length > first + counts.length) {
      int from = Math.min(cell, first);
      long[] wider = new long[Math.max(cell + length, first + counts.length) - from];
      System.arraycopy(counts, 0, wider, first - from, counts.length);
      first = from;
      counts = wider;
    }
    return cell - first;
  }

  /** The events in this cell and those above it. */
  long from(int cell) {
    long events = 0;
    for (int i = Math.max(0, cell - first); i < counts.length; i++) {
      events += counts[i];
    }
    return events;
  }

  /** How many events took longer than this. */
  CountBounds countAbove(long limitUs) {
    int cell = cellOf(Math.min(limitUs, LatencySummary.MAX_VALUE));
    return new CountBounds(from(cell + 1), from(cell));
  }

  /** Its interval holds even if the row had up to {@code missed} more events, of any latency. */
  Percentile quantile(double q, long missed) {
    return quantile(q, missed, 0);
  }

  /** The same, and also if any {@code doubtful} of its events are taken out. */
  Percentile quantile(double q, long missed, long doubtful) {
    long events = from(0);
    int cell = cellAt(LatencySummary.rankOf(q, events));
    long rank = LatencySummary.rankOf(q, Math.max(1, events - doubtful) + missed);
    return new Percentile(
        (lowest(cell) + lowest(cell + 1) - 1) / 2,
        rank > missed ? lowest(cellAt(rank - missed)) : 0,
        rank + Math.min(doubtful, events - 1) <= events && (doubtful < events || missed == 0)
            ? lowest(cellAt(rank + Math.min(doubtful, events - 1)) + 1) - 1
            : LatencySummary.MAX_VALUE);
  }

  private static long lowest(int cell) {
    return Cells.lowest(cell, OCTAVE_BITS);
  }

  private int cellAt(long rank) {
    int index = 0;
    for (long left = rank; left > counts[index]; index++) {
      left -= counts[index];
    }
    return first + index;
  }

  long heapBytes() {
    return 40 + (long) Long.BYTES * counts.length;
  }

  /** The first cell, the length, and the counts. A run of empty cells is a 0 and its length. */
  void writeTo(WireWriter out) {
    out.writeVarint(first);
    out.writeVarint(counts.length);
    for (int i = 0; i < counts.length; ) {
      out.writeVarint(counts[i]);
      int start = i++;
      if (counts[start] == 0) {
        while (counts[i] == 0) {
          i++;
        }
        out.writeVarint(i - start);
      }
    }
  }

  /** Fills an empty range with exactly so many events. */
  void readFrom(WireReader in, long events) {
    first = in.readInt("a row's first cell", 0, CELLS - 1);
    counts = new long[in.readInt("a row's number of cells", 1, CELLS - first)];
    long left = events;
    for (int i = 0; i < counts.length; i++) {
      long count = in.readLong("a cell's count", i == 0 ? 1 : 0, left);
      if (count == 0) {
        i += in.readInt("a run of empty cells", 1, counts.length - 1 - i);
        count = in.readLong("a cell's count", 1, left);
      }
      counts[i] = count;
      left -= count;
    }
    WireReader.check(left == 0, "a row's cells lack some of its events");
  }
}
