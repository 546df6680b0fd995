package dev.magpie.summary.latency;

/**
 * Counts batches into cells. A batch begins with its smallest value and ends with its largest. Its
 * counters are 16 bits wide and cover only the octaves seen, which keeps a typical one near 4 KB;
 * they are moved to wide ones before any could overflow.
 */
final class HistogramRecorder {
  private static final char[] NO_COUNTS = {};

  private Histogram earlier = Histogram.EMPTY;
  private char[] counts = NO_COUNTS;
  private int firstCell;

  // Invariant: the sum of counts, and at most Character.MAX_VALUE.
  private int counted;

  void add(long[] sorted, int size) {
    if (counted + size > Character.MAX_VALUE) {
      earlier = summarize(sorted, 0);
      counts = NO_COUNTS;
      counted = 0;
    }
    cover(Cells.of(sorted[0]), Cells.of(sorted[size - 1]));
    char[] cells = counts;
    int first = firstCell;
    for (int i = 0; i < size; i++) {
      cells[Cells.of(sorted[i]) - first]++;
    }
    counted += size;
  }

  /** All that was added and one more batch, which may be empty and is not kept. */
  Histogram summarize(long[] sorted, int size) {
    CellCounts sum = Scratch.get().cells;
    addTo(sum);
    sum.add(sorted, size);
    return sum.drain();
  }

  void addTo(CellCounts sum) {
    earlier.addTo(sum);
    sum.add(firstCell, counts);
  }

  long heapBytes() {
    return (long) counts.length * Character.BYTES + earlier.heapBytes();
  }

  private void cover(int lowCell, int highCell) {
    int from = lowCell / Cells.PER_OCTAVE * Cells.PER_OCTAVE;
    int to = (highCell / Cells.PER_OCTAVE + 1) * Cells.PER_OCTAVE;
    if (counted == 0) {
      firstCell = from;
    }
    from = Math.min(from, firstCell);
    to = Math.max(to, firstCell + counts.length);
    if (to - from > counts.length) {
      char[] wider = new char[to - from];
      System.arraycopy(counts, 0, wider, firstCell - from, counts.length);
      counts = wider;
      firstCell = from;
    }
  }
}
