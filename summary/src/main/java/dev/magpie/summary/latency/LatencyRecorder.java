package dev.magpie.summary.latency;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the latencies of one stream, such as one region in one group and window. Not thread-safe.
 *
 * <p>Adding a value only appends four bytes to a buffer, so hundreds of recorders can take turns on
 * a thread at one cache line each. A full buffer enters both summaries at once. The result depends
 * on nothing but the settings and the order of the values.
 *
 * <p>It starts under 250 bytes. At the default settings no order of values takes it past 126 KB
 * plus 1.6 bytes a value, nor past 1.6 MB for a million values, or 7 MB for 30 million.
 *
 * <p>If it is allowed {@link BlindCells}, those take most values of a long stream before the
 * buffer.
 */
public final class LatencyRecorder {
  /** No value raises {@link #reservedBytes} by more. */
  public static final int MAX_BYTES_PER_VALUE = 10;

  /** A recorder asks for its cells when it has so many values. */
  public static final int VALUES_BEFORE_CELLS = 2048;

  /** What its cells add to a recorder and to its summary as bytes, beyond what it has reserved. */
  public static final int CELL_BYTES = 2 * BlindCells.HEAP_BYTES;

  static final int BATCH = 16_384;

  private static final long NEVER = Long.MAX_VALUE;

  /** Fewer values leave most cells heavy, and are quicker to sort. */
  private static final int MIN_UNSORTED = 4096;

  private static final int FIRST_CAPACITY = 8;

  /** A full buffer with its high bits, all cells, and the objects' headers. */
  private static final int FLUSHED_BYTES =
      5 * BATCH + (Short.BYTES + Long.BYTES) * Cells.COUNT + 256;

  private final LatencySettings settings;
  // Absent until the first flush, which most recorders never see if regions are many.
  private @Nullable RankRecorder ranks;
  private Histogram histogram = Histogram.EMPTY;
  private long flushed;

  private int pending;
  private int[] lowBits = new int[FIRST_CAPACITY];

  /** Bits 32 to 39 of the pending values. Absent unless one has lasted over 71 minutes. */
  private byte @Nullable [] highBits;

  private final BooleanSupplier mayHaveCells;
  private @Nullable BlindCells cells;
  // The same cells, while they are worth asking.
  private @Nullable BlindCells open;
  private long blind;
  // The cells know of so many of the pending values.
  private int noted;
  // The count at which the cells are made or get more room, and the blind values at the last such.
  private long due = VALUES_BEFORE_CELLS;
  private long blindAtGrant;

  public LatencyRecorder() {
    this(LatencySettings.DEFAULT);
  }

  public LatencyRecorder(LatencySettings settings) {
    this(settings, () -> false);
  }

  /** {@code mayHaveCells} is asked at most once, at {@link #VALUES_BEFORE_CELLS} values. */
  public LatencyRecorder(LatencySettings settings, BooleanSupplier mayHaveCells) {
    this.settings = settings;
    this.mayHaveCells = mayHaveCells;
  }

  /**
   * Records one value.
   *
   * @throws IllegalArgumentException if it is outside [0, 2^40); nothing is recorded then
   */
  public void add(long micros) {
    if (open != null && micros >>> Integer.SIZE == 0 && open.take(micros)) {
      blind++;
    } else {
      if (pending == lowBits.length) {
        makeRoom();
      }
      if (micros >>> Integer.SIZE != 0) {
        keepHighBits(micros);
      }
      lowBits[pending++] = (int) micros;
    }
    if (count() == due) {
      grant();
    }
  }

  /**
   * Has the effect of adding these values one by one. They are unsigned, and may be overwritten.
   */
  public void addAll(int[] micros, int from, int to) {
    while (from < to) {
      int end = from + (int) Math.min(to - from, due - count());
      if (open == null) {
        keep(micros, from, end);
      } else {
        // A flush may close the cells, so none may fall before a stretch's last value.
        end = Math.min(end, from + BATCH + 1 - pending);
        int left = open.take(micros, from, end);
        blind += end - left;
        keep(micros, from, left);
      }
      if (count() == due) {
        grant();
      }
      from = end;
    }
  }

  private void keep(int[] micros, int from, int to) {
    while (from < to) {
      if (pending == lowBits.length) {
        makeRoom();
      }
      int fitting = Math.min(to - from, lowBits.length - pending);
      System.arraycopy(micros, from, lowBits, pending, fitting);
      pending += fitting;
      from += fitting;
    }
  }

  public long count() {
    return flushed + pending + blind;
  }

  /** Summarises all values so far. Recording may go on, and goes as if this had not been called. */
  public LatencySummary summarize() {
    if (count() == 0) {
      return LatencySummary.empty(settings);
    }
    RankRecorder.Batch batch = countPending();
    Histogram all = drainWith(cells);
    return new LatencySummary(
        settings,
        count(),
        settings.keepsRanks() ? ranks().summarize(batch, cells) : RankSummary.EMPTY,
        all);
  }

  /** The bytes in this recorder's arrays. */
  public long heapBytes() {
    long buffer = (long) lowBits.length * Integer.BYTES + (highBits == null ? 0 : highBits.length);
    return buffer
        + ranks().heapBytes()
        + histogram.heapBytes()
        + (cells == null ? 0 : BlindCells.HEAP_BYTES);
  }

  /**
   * At the default settings, an upper bound on what this recorder holds beyond an empty one, and on
   * its summary as bytes. Arrays grow in leaps, but this pays for each leap in advance, so that one
   * can tell what any further values may cost without seeing them.
   */
  public long reservedBytes() {
    // A buffer is at most half empty, and has 5 bytes for a value.
    long buffered = MAX_BYTES_PER_VALUE * (flushed + pending);
    if (flushed == 0) {
      return buffered;
    }
    // A flush adds under 2 bytes of tuples for each value, which the buffer's second half pays for.
    long tuples = ranks().heapBytes() + Math.max(0, 4L * pending - 2L * BATCH);
    return Math.min(buffered, FLUSHED_BYTES + tuples);
  }

  /** About what one more value adds to {@link #reservedBytes}, on average. */
  public int likelyBytesPerValue() {
    return flushed == 0 && open == null ? MAX_BYTES_PER_VALUE : 1;
  }

  private RankRecorder ranks() {
    return ranks == null ? new RankRecorder(settings) : ranks;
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

  private void grant() {
    long count = count();
    due = NEVER;
    if (count == VALUES_BEFORE_CELLS) {
      if (highBits == null && mayHaveCells.getAsBoolean()) {
        cells = new BlindCells(settings, lowBits, pending);
        open = cells;
      }
    } else if (blind - blindAtGrant < count / 16) {
      // They took under a fifth of the values since the last grant, as when latencies are narrow.
      open = null;
    }
    if (open != null) {
      notePending(open);
      open.grant();
      blindAtGrant = blind;
      due = count + count / 2;
    }
  }

  private void notePending(BlindCells in) {
    if (highBits == null) {
      in.noteKept(lowBits, noted, pending);
    }
    noted = pending;
  }

  /** Takes the histogram out of the thread's cells, with these added. */
  private Histogram drainWith(@Nullable BlindCells more) {
    CellCounts sum = ThreadScratch.get().cells;
    if (more != null && settings.keepsHistogram()) {
      more.addTo(sum);
    }
    return sum.drain();
  }

  private void makeRoom() {
    if (pending < BATCH) {
      lowBits = Arrays.copyOf(lowBits, 2 * pending);
      highBits = highBits == null ? null : Arrays.copyOf(highBits, 2 * pending);
      return;
    }
    if (open != null) {
      notePending(open);
    }
    RankRecorder.Batch batch = countPending();
    boolean retired = false;
    if (settings.keepsRanks()) {
      ranks = ranks();
      retired = ranks.add(batch, cells);
    }
    histogram = drainWith(retired ? cells : null);
    if (retired) {
      cells = null;
      open = null;
    }
    flushed += pending;
    pending = 0;
    noted = 0;
    highBits = null;
  }

  /**
   * Leaves the histogram of all values, if one is kept, in the thread's cells. The batch that it
   * returns lies in the thread's working memory too, and must be used at once.
   */
  private RankRecorder.Batch countPending() {
    ThreadScratch scratch = ThreadScratch.get();
    histogram.addTo(scratch.cells);
    if (pending >= MIN_UNSORTED && highBits == null) {
      FineCells cells = scratch.fineCells;
      cells.count(lowBits, pending);
      if (settings.keepsHistogram()) {
        cells.addTo(scratch.cells);
      }
      return (others, target) ->
          others.plus(
              cells.ranks(lowBits, pending, settings.errorOfBatch(), scratch.sorter), target);
    }
    // A histogram needs to know no more of the order than its ends.
    long[] sorted =
        settings.keepsRanks()
            ? scratch.sorter.sort(lowBits, highBits, pending)
            : scratch.sorter.sortEnds(lowBits, highBits, pending);
    if (settings.keepsHistogram()) {
      scratch.cells.add(sorted, pending);
    }
    return (others, target) -> others.plus(sorted, pending, target);
  }
}
