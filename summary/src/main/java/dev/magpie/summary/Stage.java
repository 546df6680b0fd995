package dev.magpie.summary;

/**
 * Where in a cluster a fold happens. Each stage may spend its own part of the latency summaries'
 * slack, so that later stages can still shrink them. That affects sizes, never the guarantees.
 */
public enum Stage {
  /** Consecutive shards that share a log. It gets most, since its results cross the network. */
  GROUP(0, 0.5),
  /** The groups of one node, or the nodes behind one relay. */
  NODE(0.5, 0.75),
  /** Whatever reached the publisher. */
  ROOT(0.75, 1);

  private final double spentBefore;
  private final double spentAfter;

  Stage(double spentBefore, double spentAfter) {
    this.spentBefore = spentBefore;
    this.spentAfter = spentAfter;
  }

  /** The slack that is gone once this share of the stage's own part is. */
  public double slackSpent(double share) {
    return spentBefore + share * (spentAfter - spentBefore);
  }
}
