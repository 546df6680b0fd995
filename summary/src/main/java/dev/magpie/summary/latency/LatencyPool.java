package dev.magpie.summary.latency;

import java.util.List;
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

  /** The settings keep the histogram. {@code spent} is as for {@link LatencySummary#merge}. */
  public LatencyPool(LatencySettings settings, double spent) {
    if (!settings.keepsHistogram()) {
      throw new IllegalArgumentException("a pool needs histograms");
    }
    this.settings = settings;
    this.target = settings.errorAt(spent);
  }

  /**
   * Summarises all values of the recorders, which it leaves as they are.
   *
   * @param parts cover the recorders' {@link LatencyRecorder#flushedRanks} once. Those with these
   *     settings are of other values, and are added whole
   */
  public LatencySummary finish(List<LatencySummary> parts, List<LatencyRecorder> recorders) {
    List<RankSummary> staircases = parts.stream().map(LatencySummary::ranks).toList();
    ranks =
        switch (parts.size()) {
          case 0 -> RankSummary.EMPTY;
          case 1 -> staircases.get(0);
          default -> RankSummary.merge(staircases, target);
        };
    CellCounts cells = Scratch.get().cells;
    long count = 0;
    for (LatencySummary part : parts) {
      if (part.settings().equals(settings)) {
        count += part.count();
        part.histogram().addTo(cells);
      }
    }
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
      cells.addSorted(sorted, size);
    } else {
      cells.add(sorter.sortEnds(lowBits, highBits, size), size);
    }
    size = 0;
    highBits = null;
  }
}
