package dev.magpie.server.result.publish;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.group.window.WindowCounts;
import dev.magpie.summary.Answer;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.Level;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.Percentile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongBiFunction;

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
    return of(layout, root, root.shards(), counts, secondRound, rootBytes);
  }

  /** For a {@link Rehearsal}, since the baseline passes over most of a partial result. */
  static WindowResult asIfComplete(Layout layout, Contribution root, WindowCounts counts) {
    return of(layout, root, ShardSet.range(0, layout.shards()), counts, false, 0);
  }

  private static WindowResult of(
      Layout layout,
      Contribution root,
      ShardSet shards,
      WindowCounts counts,
      boolean secondRound,
      long rootBytes) {
    Answer answer = root.answer(WindowResult.TOP, QUANTILES);
    WindowResult.Fold fold =
        new WindowResult.Fold(
            treeOf(answer.counterTree(), root.counterLevels()),
            treeOf(answer.latencyTree(), root.latencyLevels()),
            secondRound,
            rootBytes);
    List<WindowResult.Region> regions =
        answer.regions().stream().map(region -> regionOf(region, root, counts)).toList();
    return of(layout, root.window(), shards, answer, regions, counts, fold);
  }

  /**
   * A sampled span may stand for any number of requests, so with one no rank is proven.
   *
   * @param least the fewest requests that a name with so many events can have
   */
  public static List<WindowResult.Merchant> merchantsOf(
      TopKeys top, long sampled, ToLongBiFunction<String, Long> least) {
    List<WindowResult.Merchant> lines = new ArrayList<>();
    for (KeyCount key : top.entries()) {
      long lower = least.applyAsLong(key.name(), key.lower());
      // Fewer than a full list are listed beside it, so only an unlisted one can push it out.
      boolean holds = lower == key.lower() || lower >= Math.max(1, top.unlistedUpper());
      boolean certain = key.certain() && holds && sampled == 0;
      lines.add(new WindowResult.Merchant(key.name(), key.count(), lower, key.upper(), certain));
    }
    return List.copyOf(lines);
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
        List.of(),
        WindowCounts.NONE,
        new WindowResult.Fold(treeOf(counters, List.of()), treeOf(latency, List.of())));
  }

  private static WindowResult of(
      Layout layout,
      long window,
      ShardSet shards,
      Answer answer,
      List<WindowResult.Region> regions,
      WindowCounts counts,
      WindowResult.Fold fold) {
    List<Integer> missing = shards.missing(layout.shards());
    TopKeys top = new TopKeys(answer.top(), answer.unlistedUpper());
    return new WindowResult(
        window,
        layout.startOf(window),
        layout.endOf(window),
        missing.isEmpty() ? WindowResult.COMPLETE : WindowResult.PARTIAL,
        missing,
        counts.behind().cutsShort(answer.events() - counts.redated()),
        answer.events(),
        counts.redated(),
        counts.sampled(),
        counts.failures().total(),
        counts.sources(),
        merchantsOf(top, counts.sampled(), counts.doubts()::leastOfMerchant),
        top.unlistedUpper(),
        regions,
        fold);
  }

  private static WindowResult.Region regionOf(
      Answer.Region region, Contribution root, WindowCounts counts) {
    long doubtful = counts.doubts().inRegion(region.name());
    List<WindowResult.Percentile> percentiles = new ArrayList<>();
    for (int i = 0; i < QUANTILES.length; i++) {
      Percentile found =
          doubtful == 0
              ? region.percentiles().get(i)
              : root.latenciesOf(region.name()).quantile(QUANTILES[i], doubtful);
      percentiles.add(percentileOf(QUANTILES[i], found));
    }
    return new WindowResult.Region(
        region.name(),
        region.events(),
        counts.failures().in(region.name()),
        null,
        percentiles,
        null,
        doubtful);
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
