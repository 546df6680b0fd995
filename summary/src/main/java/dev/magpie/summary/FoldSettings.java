package dev.magpie.summary;

import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.tree.TreeShape;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/**
 * What all the parts of a fold must agree on, and the policy that gives each summary type its tree.
 *
 * @param spread the number of shards in which one merchant can live; it divides {@code shards}
 * @param counterTree {@code auto}, or a name that {@link TreeShape#parse} takes
 * @param latencyTree likewise
 * @param histogramOnly whether latencies go without their GK summary, and so without a rank bound
 */
public record FoldSettings(
    int shards, int spread, String counterTree, String latencyTree, boolean histogramOnly) {
  public static final String AUTO = "auto";

  /**
   * Adding counter summaries loses nothing; only the cut after a merge does. So a merchant should
   * pass few cuts, among parts of like weight. Fan-in is capped as a merge holds all its inputs.
   */
  private static final TreeShape COUNTER_POLICY = new TreeShape.Kary(16);

  /**
   * A latency summary shrinks only by spending rank slack, and a merge finds fresh slack only in an
   * input that has not been merged before. A chain has one at every step, and holds only two.
   */
  private static final TreeShape LATENCY_POLICY = new TreeShape.Chain();

  public FoldSettings {
    if (shards < 1 || shards > ShardSet.MAX_SHARDS) {
      throw new IllegalArgumentException("shards must lie between 1 and " + ShardSet.MAX_SHARDS);
    }
    if (spread < 1 || shards % spread != 0) {
      throw new IllegalArgumentException("spread must divide the number of shards");
    }
    shape(counterTree, COUNTER_POLICY);
    shape(latencyTree, LATENCY_POLICY);
  }

  /** With both latency summaries. */
  public FoldSettings(int shards, int spread, String counterTree, String latencyTree) {
    this(shards, spread, counterTree, latencyTree, false);
  }

  /** With the trees that the policy chooses. */
  public static FoldSettings of(int shards, int spread) {
    return new FoldSettings(shards, spread, AUTO, AUTO);
  }

  /** Shard {@code s} is in column {@code s % columns()}; a merchant keeps to one column. */
  public int columns() {
    return shards / spread;
  }

  public TreeShape counterShape() {
    return shape(counterTree, COUNTER_POLICY);
  }

  public TreeShape latencyShape() {
    return shape(latencyTree, LATENCY_POLICY);
  }

  LatencySettings latency() {
    return LatencySettings.DEFAULT.with(histogramOnly ? Parts.HISTOGRAM_ONLY : Parts.BOTH);
  }

  void writeTo(WireWriter out) {
    out.writeVarint(shards);
    out.writeVarint(spread);
    out.writeString(counterTree);
    out.writeString(latencyTree);
    out.writeByte(histogramOnly ? 1 : 0);
  }

  static FoldSettings readFrom(WireReader in) {
    int shards = in.readInt("the number of shards", 1, ShardSet.MAX_SHARDS);
    return new FoldSettings(
        shards,
        in.readInt("spread", 1, shards),
        in.readString(),
        in.readString(),
        in.readInt("the kind of latency summary", 0, 1) == 1);
  }

  private static TreeShape shape(String name, TreeShape policy) {
    return name.equals(AUTO) ? policy : TreeShape.parse(name);
  }
}
