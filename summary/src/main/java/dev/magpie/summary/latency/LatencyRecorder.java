package dev.magpie.summary.latency;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records the latencies of one stream, such as one region in one shard and window. Not thread-safe.
 *
 * <p>Adding a value only appends four bytes to a buffer, so hundreds of recorders can take turns on
 * a thread at one cache line each. A full buffer is sorted and enters both summaries at once. The
 * result depends on nothing but the settings and the order of the values.
 *
 * <p>It starts under 250 bytes and averages 23 KB on the reference load. At the default settings no
 * order of values takes it past 73 KB plus 2.8 bytes a value, nor past 1.6 MB for a million values,
 * or 7 MB for 30 million.
 */
public final class LatencyRecorder {
  /** No value raises {@link #reservedBytes} by more. */
  public static final int MAX_BYTES_PER_VALUE = 10;

  static final int BATCH = 4096;
  private static final int FIRST_CAPACITY = 8;

  /** A full buffer with its high bits, 16-bit counters for all cells, and the objects' headers. */
  private static final int FLUSHED_BYTES = 5 * BATCH + Character.BYTES * Cells.COUNT + 256;

  private static final int WIDE_CELLS_BYTES = (Short.BYTES + Long.BYTES) * Cells.COUNT;

  private final LatencySettings settings;
  // Absent until the first flush, which most recorders never see if regions are many.
  private @Nullable RankRecorder ranks;
  private @Nullable HistogramRecorder histogram;
  private long flushed;

  private int pending;
  private int[] lowBits = new int[FIRST_CAPACITY];

  /** Bits 32 to 39 of the pending values. Absent unless one has lasted over 71 minutes. */
  private byte @Nullable [] highBits;

  public LatencyRecorder() {
    this(LatencySettings.DEFAULT);
  }

  public LatencyRecorder(LatencySettings settings) {
    this.settings = settings;
  }

  /**
   * Records one value.
   *
   * @throws IllegalArgumentException if it is outside [0, 2^40); nothing is recorded then
   */
  public void add(long micros) {
    if (pending == lowBits.length) {
      makeRoom();
    }
    if (micros >>> Integer.SIZE != 0) {
      keepHighBits(micros);
    }
    lowBits[pending++] = (int) micros;
  }

  /** Has the effect of adding these values one by one. */
  public void addAll(long[] micros, int from, int to) {
    while (from < to) {
      add(micros[from++]);
      // As many more as the buffer has room for.
      int[] buffer = lowBits;
      int at = pending;
      int end = Math.min(to, from + buffer.length - at);
      for (; from < end && micros[from] >>> Integer.SIZE == 0; from++) {
        buffer[at++] = (int) micros[from];
      }
      pending = at;
    }
  }

  public long count() {
    return flushed + pending;
  }

  /** Summarises all values so far. Recording may go on, and goes as if this had not been called. */
  public LatencySummary summarize() {
    if (count() == 0) {
      return LatencySummary.empty(settings);
    }
    long[] sorted = sortPending();
    return new LatencySummary(
        settings,
        count(),
        settings.keepsRanks() ? ranks().summarize(sorted, pending) : RankSummary.EMPTY,
        settings.keepsHistogram() ? histogram().summarize(sorted, pending) : Histogram.EMPTY);
  }

  /** The bytes in this recorder's arrays. */
  public long heapBytes() {
    long buffer = (long) lowBits.length * Integer.BYTES + (highBits == null ? 0 : highBits.length);
    return buffer + ranks().heapBytes() + histogram().heapBytes();
  }

  /**
   * At the default settings, an upper bound on what this recorder holds beyond an empty one, and on
   * its summary as bytes. Arrays grow in leaps, but this pays for each leap in advance, so that one
   * can tell what any further values may cost without seeing them.
   */
  public long reservedBytes() {
    // A buffer is at most half empty, and has 5 bytes for a value.
    long buffered = MAX_BYTES_PER_VALUE * count();
    if (flushed == 0) {
      return buffered;
    }
    // A flush adds under 3 bytes of tuples for each value, and the sixteenth adds wide cells. Both
    // are paid for as late as they can be, at 6 and 4 bytes a value.
    long tuples = ranks().heapBytes() + Math.max(0, 3L * BATCH - 6L * (BATCH - pending));
    long wide = Math.max(0, WIDE_CELLS_BYTES - 4 * Math.max(0, 16L * BATCH - count()));
    return Math.min(buffered, FLUSHED_BYTES + tuples + wide);
  }

  /** About what one more value adds to {@link #reservedBytes}, on average. */
  public int likelyBytesPerValue() {
    return flushed == 0 ? MAX_BYTES_PER_VALUE : 1;
  }

  private RankRecorder ranks() {
    return ranks == null ? new RankRecorder(settings) : ranks;
  }

  private HistogramRecorder histogram() {
    return histogram == null ? new HistogramRecorder() : histogram;
  }

  private void keepHighBits(long micros) {
    if (micros < 0 || micros > LatencySummary.MAX_VALUE) {
      throw new IllegalArgumentException("a latency must be in [0, 2^40): " + micros);
    }
    if (highBits == null) {
      highBits = new byte[lowBits.length];
    }
    highBits[pending] = (byte) (micros >>> Integer.SIZE);
  }

  private void makeRoom() {
    if (pending < BATCH) {
      lowBits = Arrays.copyOf(lowBits, 2 * pending);
      highBits = highBits == null ? null : Arrays.copyOf(highBits, 2 * pending);
      return;
    }
    long[] sorted = sortPending();
    if (settings.keepsRanks()) {
      ranks = ranks();
      ranks.add(sorted, pending);
    }
    if (settings.keepsHistogram()) {
      histogram = histogram();
      histogram.add(sorted, pending);
    }
    flushed += pending;
    pending = 0;
    highBits = null;
  }

  /** A histogram needs to know no more of the order than its ends. */
  private long[] sortPending() {
    BatchSorter sorter = Scratch.get().sorter;
    return settings.keepsRanks()
        ? sorter.sort(lowBits, highBits, pending)
        : sorter.sortEnds(lowBits, highBits, pending);
  }
}
