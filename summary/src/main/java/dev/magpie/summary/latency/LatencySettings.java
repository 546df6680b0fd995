package dev.magpie.summary.latency;

/**
 * What a latency summary keeps. Only summaries with equal settings merge.
 *
 * @param rankError ε: both ends of the interval for the r-th smallest of n values lie within ε(n −
 *     r) ranks of it, after any tree of merges. A recorder uses half, and merges the other half.
 * @param parts both summaries, or one alone for comparison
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

  /**
   * The error to compress to once a share of the slack is spent: ε/2 at 0, and ε at 1. It is in
   * units of {@link RankSummary#ERROR_UNIT}, rounded down so that it never passes ε.
   */
  int errorAt(double spent) {
    return (int) (rankError * ((1 + spent) / 2) / RankSummary.ERROR_UNIT);
  }
}
