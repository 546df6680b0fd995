package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds batches into a {@link RankSummary}, in memory that no input order can blow up.
 *
 * <p>Batches join one staircase in a chain. On ordinary traffic it stays small, but an order that
 * keeps closing in on one value makes it grow without limit. A chain that passes its cap is
 * therefore retired to tier 1, and a tier that has taken {@value #ARRIVALS_PER_TIER} arrivals moves
 * to the next. Each tier may spend a little more of the slack than the one before, which provably
 * shrinks every arrival; no tier reaches ε.
 */
final class RankRecorder {
  /** Some values, with a rank error of at most {@link LatencySettings#errorOfBatch}. */
  interface Batch {
    RankSummary addTo(RankSummary others, int target);
  }

  private static final int ARRIVALS_PER_TIER = 8;

  private final LatencySettings settings;
  private final int maxChainSize;
  private RankSummary chain = RankSummary.EMPTY;

  // Element t - 1 is tier t. Its arrivals so far are digit t - 1 of retiredChains, in base 8.
  private final List<RankSummary> tiers = new ArrayList<>();
  private long retiredChains;

  RankRecorder(LatencySettings settings) {
    this.settings = settings;
    // About twice what ten million values in random order need.
    this.maxChainSize = (int) (80 / settings.rankError());
  }

  /** Returns whether the chain has retired. It then takes the cells' values with it. */
  boolean add(Batch batch, @Nullable BlindCells cells) {
    chain = batch.addTo(chain, settings.errorOfTier(0));
    boolean isFull = chain.size() > maxChainSize;
    if (isFull) {
      retire(cells == null ? chain : cells.addTo(chain));
      chain = RankSummary.EMPTY;
    }
    return isFull;
  }

  /**
   * All that was added and one more batch, which may be empty and is not kept.
   *
   * @param cells only if no chain has retired
   */
  RankSummary summarize(Batch batch, @Nullable BlindCells cells) {
    if (cells != null) {
      return cells.addTo(batch.addTo(chain, settings.errorOfTier(0)));
    }
    if (tiers.isEmpty()) {
      return batch.addTo(chain, settings.errorOfTier(1));
    }
    List<RankSummary> all = new ArrayList<>(tiers);
    all.add(batch.addTo(chain, 0));
    return RankSummary.merge(all, settings.errorOfTier(tiers.size() + 1));
  }

  long heapBytes() {
    return chain.heapBytes() + tiers.stream().mapToLong(RankSummary::heapBytes).sum();
  }

  void writeTo(WireWriter out) {
    chain.writeRawTo(out);
    out.writeVarint(retiredChains);
    out.writeVarint(tiers.size());
    tiers.forEach(tier -> tier.writeRawTo(out));
  }

  void load(WireReader in) {
    chain = RankSummary.readRawFrom(in);
    retiredChains = in.readVarint();
    for (int left = in.readCount("the number of tiers", 1); left > 0; left--) {
      tiers.add(RankSummary.readRawFrom(in));
    }
  }

  private void retire(RankSummary fullChain) {
    RankSummary arrival = fullChain;
    long digits = ++retiredChains;
    for (int t = 0; ; t++, digits /= ARRIVALS_PER_TIER) {
      if (t == tiers.size()) {
        tiers.add(RankSummary.EMPTY);
      }
      arrival = tiers.get(t).plus(arrival, settings.errorOfTier(t + 1));
      if (digits % ARRIVALS_PER_TIER != 0) {
        tiers.set(t, arrival);
        return;
      }
      tiers.set(t, RankSummary.EMPTY);
    }
  }
}
