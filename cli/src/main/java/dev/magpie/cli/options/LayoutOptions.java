package dev.magpie.cli.options;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.tree.TreeShape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide an event's window and shard, and how the shards are folded. */
public final class LayoutOptions {
  @Option(names = "--window", paramLabel = "D", description = "A window's length (10s).")
  private String window = "10s";

  @Option(names = "--shards", paramLabel = "N", description = "The number of shards (256).")
  private int shards = 256;

  @Option(
      names = "--spread",
      paramLabel = "N",
      description = "The shards that one merchant lives in (16, or the most that divide --shards).")
  private @Nullable Integer spread;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "The number of logs among which the shards are bundled (16).")
  private @Nullable Integer groups;

  @Option(
      names = "--counter-tree",
      paramLabel = "SHAPE",
      description = "The tree for counts: auto (the default), " + TreeShape.NAMES + ".")
  private String counterTree = FoldSettings.AUTO;

  @Option(
      names = "--latency-tree",
      paramLabel = "SHAPE",
      description = "The tree for latencies, with the same choices.")
  private String latencyTree = FoldSettings.AUTO;

  // Folding takes 17 to 27% less CPU. Off, since ranks lose their bound, and intervals were 170
  // times wider on bunched latencies. Turn it on for very many regions or slow links. See
  // journal/decisions/summaries/gk-or-histogram.md.
  @Option(
      names = "--histogram-only",
      description = "Summarises latencies without GK: cheaper, but with no bound on their ranks.")
  private boolean histogramOnly;

  /** Throws {@link IllegalArgumentException} if the options do not fit together. */
  public Layout layout() {
    Layout usual =
        Layout.of(
            Durations.parseMs(window),
            shards,
            spread == null ? Layout.defaultSpread(shards) : spread);
    return groups == null ? usual : new Layout(usual.windowMs(), shards, usual.spread(), groups);
  }

  /** Throws {@link IllegalArgumentException} for an unknown shape, too. */
  public FoldSettings foldSettings() {
    return new FoldSettings(shards, layout().spread(), counterTree, latencyTree, histogramOnly);
  }

  /** With the options that only a cluster has, whose defaults depend on the command. */
  public ClusterSettings clusterSettings(
      boolean secondRound, String grace, String partialAfter, String retention) {
    FoldSettings trees = foldSettings();
    return new ClusterSettings(
        layout(),
        trees.counterTree(),
        trees.latencyTree(),
        trees.histogramOnly(),
        secondRound,
        Durations.parseMs(grace),
        Durations.parseLimitMs(partialAfter),
        ClusterSettings.DEFAULT_MAX_WAIT_MS,
        Durations.parseLimitMs(retention));
  }
}
