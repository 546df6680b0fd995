package dev.magpie.summary.latency;

/**
 * What a latency summary keeps. Only summaries with equal settings merge.
 *
 * @param rankError ε: both ends of the interval for the r-th smallest of n values lie within ε(n −
 *     r) ranks of it, after any tree of merges. A recorder uses two thirds; merges, the rest.
 * @param parts both summaries, or one alone
 */
public record LatencySettings(double rankError, Parts parts) {
  public static final LatencySettings DEFAULT = new LatencySettings(0.02, Parts.BOTH);

  public enum Parts {
    BOTH,
    RANKS_ONLY,
    HISTOGRAM_ONLY
  }

  public LatencySettings {
    if (!(rankError >= 0.001 && rankError <= 0.5)) {
      throw new IllegalArgumentException("the rank error must be in 0.001..0.5: " + rankError);
    }
  }

  public LatencySettings with(Parts otherParts) {
    return new LatencySettings(rankError, otherParts);
  }

  boolean keepsRanks() {
    return parts != Parts.HISTOGRAM_ONLY;
  }

  boolean keepsHistogram() {
    return parts != Parts.RANKS_ONLY;
  }

  /** The error of a batch that is not sorted. It leaves its chain as much again as slack. */
  int errorOfBatch() {
    return shareOfError(0.25);
  }

  /** What {@link BlindCells} may add to the error of a chain, and still stay within tier 1. */
  int errorForBlindCells() {
    return shareOfError(0.125);
  }

  /** The error that a recorder's tier compresses to: 1/2, 2/3, 3/4, ... of ε. */
  int errorOfTier(int tier) {
    return shareOfError((tier + 1.0) / (tier + 2));
  }

  /** The error that a merge compresses to: that of an ordinary leaf at 0, and ε at 1. */
  int errorAt(double spent) {
    return shareOfError((2 + spent) / 3);
  }

  /** In units of {@link RankSummary#ERROR_UNIT}, rounded down so that it never passes ε. */
  private int shareOfError(double share) {
    return (int) (rankError * share / RankSummary.ERROR_UNIT);
  }
}
