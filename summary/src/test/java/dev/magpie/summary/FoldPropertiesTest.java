package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FoldPropertiesTest {
  static LongStream seeds() {
    return Seeds.usually(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyClaimHoldsThroughAnyStagesAndTrees(long seed) {
    RandomWindow window = new RandomWindow(seed, 120_000);
    List<Contribution> leaves = window.leaves();
    Contribution root = window.foldInStages(leaves);
    assertThat(root.shards()).isEqualTo(ShardSet.range(0, leaves.size()));
    window.check(root, 100);

    List<Integer> lost =
        IntStream.range(1, leaves.size())
            .filter(s -> window.random.nextInt(3) == 0)
            .boxed()
            .toList();
    Contribution partial =
        window.foldInStages(
            leaves.stream().filter(leaf -> !lost.contains(leaf.shards().first())).toList());
    assertThat(partial.shards().missing(leaves.size())).isEqualTo(lost);
    window.check(partial, 1 + window.random.nextInt(200));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyClaimHoldsWhenShardsAreSealedInGroups(long seed) {
    RandomWindow window = new RandomWindow(seed, 150_000, seed % 5 == 0);
    List<ShardRecorder> shards = window.emptyRecorders();
    int size = 1 + window.random.nextInt(1 << window.random.nextInt(7));
    List<GroupFold> folds = new ArrayList<>();
    for (int first = 0; first < shards.size(); first += size) {
      int end = Math.min(shards.size(), first + size);
      folds.add(new GroupFold(shards.subList(first, end), window.settings));
    }
    double unshared = Math.max(0, Math.min(1, 2 * window.random.nextDouble() - 0.7));
    window.record(shards, 0, unshared);
    window.recordShared(shards, shard -> folds.get(shard / size), unshared);

    List<Contribution> groups =
        folds.stream().map(fold -> fold.seal(window.window, region -> {})).toList();
    window.check(window.foldInStages(groups), 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHistogramAloneKeepsItsBoundOnValuesInAWindowAndInARange(long seed) {
    RandomWindow first = new RandomWindow(seed, 30_000, true);
    Map<String, List<Long>> latencies = new TreeMap<>();
    List<RangeSummary> windows = new ArrayList<>();
    for (RandomWindow window :
        List.of(first, new RandomWindow(first.random, first.settings, first.window + 1, 30_000))) {
      Contribution root = window.foldInStages(window.leaves());
      window.check(root, 100);
      assertThat(root.latencyLevels()).allMatch(level -> level.sizeOut() == 0);
      window.tally(root.shards(), new HashMap<>(), latencies);
      windows.add(RangeSummary.fromBytes(RangeSummary.of(root, 0).toBytes()));
    }
    RandomWindow.checkRegions(
        RangeSummary.fold(windows, first.settings).regions(RandomWindow.quantiles()),
        latencies,
        RandomWindow.NO_RANK_BOUND);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRetryInAnotherOrderFromReplayedBytesGivesTheSameBytes(long seed) {
    RandomWindow window = new RandomWindow(seed, 30_000);
    Contribution first = Contribution.fold(window.leaves(), window.settings, Stage.GROUP);
    List<Contribution> again = new ArrayList<>();
    window.leaves().forEach(leaf -> again.add(Contribution.fromBytes(leaf.toBytes())));
    Collections.shuffle(again, window.random);
    assertThat(Contribution.fold(again, window.settings, Stage.GROUP).toBytes())
        .isEqualTo(first.toBytes());
  }
}
