package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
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
 * <p>If it is allowed {@link BlindCells}, the buffer's new values are sifted through them now and
 * then, and only the few that find no room stay in it.
 */
public final class LatencyRecorder {
  /** No value raises {@link #reservedBytes} by more. */
  public static final int MAX_BYTES_PER_VALUE = 10;

  /** A recorder asks for its cells when it has so many values. */
  public static final int VALUES_BEFORE_CELLS = 2048;

  /** What its cells add to a recorder and to its summary as bytes, beyond what it has reserved. */
  public static final int CELL_BYTES = 2 * BlindCells.HEAP_BYTES;

  static final int BATCH = 16_384;

  /** So many new values are worth bringing the cells into the cache. */
  private static final int SIFTED_AT_ONCE = 4096;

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

  /** The number of pending values at which the buffer must grow, be sifted or be flushed. */
  private int limit = FIRST_CAPACITY;

  private final BooleanSupplier mayHaveCells;
  private @Nullable BlindCells cells;
  // The pending values before this index have found no room in the cells.
  private int sifted;

  public LatencyRecorder() {
    this(LatencySettings.DEFAULT);
  }

  public LatencyRecorder(LatencySettings settings) {
    this(settings, () -> false);
  }

  /** {@code mayHaveCells} is asked at most once, after {@link #VALUES_BEFORE_CELLS} values. */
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
    if (pending == limit) {
      makeRoom();
    }
    if (micros >>> Integer.SIZE != 0) {
      keepHighBits(micros);
    }
    lowBits[pending++] = (int) micros;
  }

  /** Has the effect of adding these values one by one. They are unsigned. */
  public void addAll(int[] micros, int from, int to) {
    while (from < to) {
      if (pending == limit) {
        makeRoom();
      }
      int fitting = Math.min(to - from, limit - pending);
      System.arraycopy(micros, from, lowBits, pending, fitting);
      pending += fitting;
      from += fitting;
    }
  }

  public long count() {
    return flushed + pending + (cells == null ? 0 : cells.count());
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
    long kept = Math.min(count(), flushed + Math.max(pending, lowBits.length / 2));
    long buffered = MAX_BYTES_PER_VALUE * kept;
    if (flushed == 0) {
      return buffered;
    }
    // A flush adds under 2 bytes of tuples for each value, which the buffer's second half pays for.
    long tuples = ranks().heapBytes() + Math.max(0, 4L * pending - 2L * BATCH);
    return Math.min(buffered, FLUSHED_BYTES + tuples);
  }

  /** About what one more value adds to {@link #reservedBytes}, on average. */
  public int likelyBytesPerValue() {
    return flushed == 0 && cells == null ? MAX_BYTES_PER_VALUE : 1;
  }

  /** Writes all its state. Recording goes on as if this had not been called. */
  public void writeTo(WireWriter out) {
    out.writeVarint(lowBits.length);
    out.writeVarint(limit);
    out.writeVarint(pending);
    out.writeVarint(sifted);
    out.writeInts(lowBits, pending);
    out.writeFlag(highBits != null);
    if (highBits != null) {
      out.writeBytes(highBits, 0, highBits.length);
    }

    out.writeVarint(flushed);
    if (flushed > 0 && settings.keepsHistogram()) {
      histogram.writeTo(out);
    }
    if (flushed > 0 && settings.keepsRanks()) {
      ranks().writeTo(out);
    }
    out.writeFlag(cells != null);
    if (cells != null) {
      cells.writeTo(out);
    }
  }

  /** Makes an empty recorder go on exactly as the one would that wrote this. */
  public void load(WireReader in) {
    lowBits = new int[in.readInt("a buffer's room", FIRST_CAPACITY, BATCH)];
    limit = in.readInt("a buffer's limit", 1, lowBits.length);
    pending = in.readInt("the number of pending values", 0, limit);
    sifted = in.readInt("the number of sifted values", 0, pending);
    in.readInts(lowBits, pending);
    highBits = in.readFlag() ? in.readBytes(lowBits.length) : null;

    flushed = in.readVarint();
    if (flushed > 0 && settings.keepsHistogram()) {
      histogram = Histogram.readFrom(in, flushed);
    }
    if (flushed > 0 && settings.keepsRanks()) {
      ranks = new RankRecorder(settings);
      ranks.load(in);
    }
    cells = in.readFlag() ? new BlindCells(settings, in) : null;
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

  private void makeRoom() {
    if (cells != null && cells.isOpen() && highBits == null) {
      pending = cells.sift(lowBits, sifted, pending);
    } else if (count() == VALUES_BEFORE_CELLS && highBits == null && mayHaveCells.getAsBoolean()) {
      cells = new BlindCells(settings, lowBits, pending);
    }
    // The last few places are not worth a sifting.
    if (pending > BATCH - SIFTED_AT_ONCE / 4) {
      flush();
    } else if (pending > lowBits.length - lowBits.length / 4 && lowBits.length < BATCH) {
      lowBits = Arrays.copyOf(lowBits, 2 * lowBits.length);
      highBits = highBits == null ? null : Arrays.copyOf(highBits, lowBits.length);
    }
    sifted = pending;
    limit = lowBits.length;
    if (cells != null && cells.isOpen()) {
      limit = (int) Math.min(limit, pending + Math.min(SIFTED_AT_ONCE, count() / 2));
    }
  }

  private void flush() {
    RankRecorder.Batch batch = countPending();
    BlindCells retired = null;
    if (settings.keepsRanks()) {
      ranks = ranks();
      if (ranks.add(batch, cells) && cells != null) {
        retired = cells;
        flushed += cells.count();
        cells = null;
      }
    }
    histogram = drainWith(retired);
    flushed += pending;
    pending = 0;
    highBits = null;
  }

  /** Takes the histogram out of the thread's cells, with these added. */
  private Histogram drainWith(@Nullable BlindCells more) {
    CellCounts sum = ThreadScratch.get().cells;
    if (more != null && settings.keepsHistogram()) {
      more.addTo(sum);
    }
    return sum.drain();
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
