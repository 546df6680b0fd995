package dev.magpie.summary.latency;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finishes several recorders of disjoint streams as one summary. Not thread-safe.
 *
 * <p>Only a GK summary loses anything in a merge, so only those go through the caller's tree, each
 * as its recorder has it. What adds up exactly needs no tree, and is pooled here: the histograms,
 * and the values that wait in the buffers. Those are sorted together and join the tree's root as an
 * exact batch, which costs far less than finishing each recorder by itself.
 */
public final class LatencyPool {
  private final int[] lowBits = new int[BatchSorter.MAX_SIZE];
  private byte @Nullable [] highBits;
  private int size;

  private final LatencySettings settings;
  private final int target;
  private RankSummary ranks = RankSummary.EMPTY;

  /** {@code spent} is as for {@link LatencySummary#merge}. */
  public LatencyPool(LatencySettings settings, double spent) {
    this.settings = settings;
    this.target = settings.errorAt(spent);
  }

  public boolean keepsRanks() {
    return settings.keepsRanks();
  }

  /**
   * Summarises all values of the recorders, which it leaves as they are.
   *
   * @param flushedRanks the merge of their {@link LatencyRecorder#flushedRanks}, if any has some
   */
  public LatencySummary finish(
      List<LatencyRecorder> recorders, Optional<LatencySummary> flushedRanks) {
    ranks = flushedRanks.map(LatencySummary::ranks).orElse(RankSummary.EMPTY);
    CellCounts cells = Scratch.get().cells;
    long count = 0;
    for (LatencyRecorder recorder : recorders) {
      if (size + recorder.pending() > lowBits.length) {
        flush(cells);
      }
      count += recorder.count();
      recorder.addTo(this, cells);
    }
    flush(cells);
    Histogram histogram = cells.drain();
    if (settings.keepsRanks() && ranks.count() != count) {
      throw new IllegalArgumentException("the ranks are those of other recorders");
    }
    return new LatencySummary(settings, count, ranks, histogram);
  }

  void add(int[] moreLowBits, byte @Nullable [] moreHighBits, int more) {
    System.arraycopy(moreLowBits, 0, lowBits, size, more);
    if (moreHighBits != null) {
      highBits = highBits == null ? new byte[lowBits.length] : highBits;
      System.arraycopy(moreHighBits, 0, highBits, size, more);
    }
    size += more;
  }

  private void flush(CellCounts cells) {
    BatchSorter sorter = Scratch.get().sorter;
    if (settings.keepsRanks()) {
      long[] sorted = sorter.sort(lowBits, highBits, size);
      ranks = ranks.plus(sorted, size, target);
      cells.addSorted(sorted, settings.keepsHistogram() ? size : 0);
    } else {
      cells.add(sorter.sortEnds(lowBits, highBits, size), size);
    }
    size = 0;
    highBits = null;
  }
}
