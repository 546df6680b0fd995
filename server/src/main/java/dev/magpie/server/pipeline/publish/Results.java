package dev.magpie.server.pipeline.publish;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.pipeline.shard.WindowCounts;
import dev.magpie.summary.Answer;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.Level;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.Percentile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Turns the root of a fold into what readers see. */
public final class Results {
  private static final double[] QUANTILES =
      WindowResult.QUANTILES.stream().mapToDouble(q -> q).toArray();

  private Results() {}

  /** For events that were folded without a cluster, so that none is late. */
  public static WindowResult of(Layout layout, Contribution root, long sources, Failures failures) {
    return of(layout, root, WindowCounts.of(sources, failures), false, 0);
  }

  /** The missing shards come from the root's own set, so they cannot disagree with its counts. */
  public static WindowResult of(
      Layout layout, Contribution root, WindowCounts counts, boolean secondRound, long rootBytes) {
    Answer answer = root.answer(WindowResult.TOP, QUANTILES);
    WindowResult.Fold fold =
        new WindowResult.Fold(
            treeOf(answer.counterTree(), root.counterLevels()),
            treeOf(answer.latencyTree(), root.latencyLevels()),
            secondRound,
            rootBytes);
    return of(layout, root.window(), root.shards(), answer, counts, fold);
  }

  /** A sampled span may stand for any number of requests, so with one no rank is proven. */
  public static List<WindowResult.Merchant> merchantsOf(List<KeyCount> top, long sampled) {
    return top.stream()
        .map(
            key ->
                new WindowResult.Merchant(
                    key.name(),
                    key.count(),
                    key.lower(),
                    key.upper(),
                    key.certain() && sampled == 0))
        .toList();
  }

  /** Whether the top is proven for the events that are counted, be they sampled or not. */
  static boolean isRanked(WindowResult result, Contribution root) {
    return result.sampledEvents() == 0
        ? result.topMerchants().stream().allMatch(WindowResult.Merchant::certain)
        : root.answer(WindowResult.TOP).top().stream().allMatch(KeyCount::certain);
  }

  public static WindowResult.Percentile percentileOf(double q, Percentile found) {
    return new WindowResult.Percentile(q, found.value(), found.lower(), found.upper());
  }

  static WindowResult withoutShards(Layout layout, FoldSettings settings, long window) {
    Answer.Tree counters = new Answer.Tree(settings.counterShape().name(), 0);
    Answer.Tree latency = new Answer.Tree(settings.latencyShape().name(), 0);
    return of(
        layout,
        window,
        ShardSet.of(),
        new Answer(0, List.of(), 0, List.of(), counters, latency),
        WindowCounts.NONE,
        new WindowResult.Fold(treeOf(counters, List.of()), treeOf(latency, List.of())));
  }

  private static WindowResult of(
      Layout layout,
      long window,
      ShardSet shards,
      Answer answer,
      WindowCounts counts,
      WindowResult.Fold fold) {
    List<Integer> missing = shards.missing(layout.shards());
    return new WindowResult(
        window,
        layout.startOf(window),
        layout.endOf(window),
        missing.isEmpty() ? WindowResult.COMPLETE : WindowResult.PARTIAL,
        missing,
        counts.behind().cutsShort(answer.events()),
        answer.events(),
        counts.redated(),
        counts.sampled(),
        counts.failures().total(),
        counts.sources(),
        merchantsOf(answer.top(), counts.sampled()),
        answer.unlistedUpper(),
        answer.regions().stream().map(region -> regionOf(region, counts.failures())).toList(),
        fold);
  }

  private static WindowResult.Region regionOf(Answer.Region region, Failures failures) {
    List<WindowResult.Percentile> percentiles = new ArrayList<>();
    for (int i = 0; i < QUANTILES.length; i++) {
      percentiles.add(percentileOf(QUANTILES[i], region.percentiles().get(i)));
    }
    return new WindowResult.Region(
        region.name(), region.events(), failures.in(region.name()), percentiles);
  }

  private static WindowResult.Tree treeOf(Answer.Tree tree, List<Level> levels) {
    return new WindowResult.Tree(
        tree.shape(), tree.depth(), levels.stream().map(Results::levelOf).toList());
  }

  private static WindowResult.Level levelOf(Level level) {
    Stage stage = level.stage();
    return new WindowResult.Level(
        stage == null ? "shard" : stage.name().toLowerCase(Locale.ROOT),
        level.merges(),
        level.inputs(),
        level.outputs(),
        level.fanIn(),
        level.depth(),
        level.sizeIn(),
        level.sizeOut(),
        level.errorAdded(),
        Math.ceil(level.rankError() * 1e5) / 1e5);
  }
}
