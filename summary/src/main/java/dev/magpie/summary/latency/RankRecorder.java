package dev.magpie.summary.latency;

import java.util.ArrayList;
import java.util.List;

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

  void add(Batch batch) {
    chain = batch.addTo(chain, settings.errorOfTier(0));
    if (chain.size() > maxChainSize) {
      retire(chain);
      chain = RankSummary.EMPTY;
    }
  }

  /** All that was added and one more batch, which may be empty and is not kept. */
  RankSummary summarize(Batch batch) {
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
