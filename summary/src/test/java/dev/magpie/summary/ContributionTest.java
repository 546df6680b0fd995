package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContributionTest {
  private static final FoldSettings SETTINGS = FoldSettings.of(256, 16);

  /** The example of summary/README.md. */
  @Test
  void twoShardsFoldIntoOneAnswer() {
    FoldSettings settings = FoldSettings.of(2, 2);
    ShardRecorder left = new ShardRecorder(settings, 0);
    ShardRecorder right = new ShardRecorder(settings, 1);
    left.add("acct_5d8b", "eu-west-1", 8_265);
    right.add("acct_5d8b", "eu-west-1", 181_200);

    byte[] sent = right.seal(42).toBytes();
    Contribution root =
        Contribution.fold(
            List.of(left.seal(42), Contribution.fromBytes(sent)), settings, Stage.ROOT);

    Answer answer = root.answer(100, 0.5, 0.99);
    assertThat(answer.top().get(0)).hasToString("acct_5d8b [2, 2] certain");
    assertThat(answer.regions().get(0).percentiles().get(1))
        .isEqualTo(new Percentile(181_200, 181_200, 181_200));
    assertThat(root).hasToString("window 42, shards {0-1}, 2 events");
    assertThat(root.settings()).isEqualTo(settings);
  }

  @Test
  void largeCountsAndRegionsAreOfferedToHelpersAndFoldToTheSameBytesWhoeverTakesThem() {
    FoldSettings settings = FoldSettings.of(16, 16);
    List<Contribution> parts = new ArrayList<>();
    for (int shard = 0; shard < 16; shard++) {
      ShardRecorder recorder = new ShardRecorder(settings, shard);
      for (int event = 0; event < 40_000; event++) {
        recorder.add("merchant-" + (shard * 100 + event % 1000), "r" + event % 16, event);
      }
      parts.add(recorder.seal(0));
    }
    List<Runnable> neverRun = new ArrayList<>();

    Contribution alone = Contribution.fold(parts, settings, Stage.ROOT, 1 << 20, neverRun::add);
    Contribution helped =
        Contribution.fold(parts, settings, Stage.ROOT, 1 << 20, task -> new Thread(task).start());

    assertThat(neverRun).as("the counts, and some regions").hasSizeGreaterThan(1);
    assertThat(helped.toBytes()).isEqualTo(alone.toBytes());
    assertThat(alone.events()).isEqualTo(16 * 40_000);
  }

  @Test
  void manyRegionsFoldToTheSameBytesWhetherHelpersRunOrNot() {
    FoldSettings both = FoldSettings.of(2, 2);
    List<Contribution> parts = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      ShardRecorder recorder = new ShardRecorder(both, shard);
      for (int i = 0; i < 20_000; i++) {
        recorder.add("m", "r" + i % (700 + shard), i);
      }
      parts.add(recorder.seal(1));
    }

    Contribution alone = Contribution.fold(parts, both, Stage.ROOT, 100_000, never -> {});
    Contribution helped =
        Contribution.fold(parts, both, Stage.ROOT, 100_000, task -> new Thread(task).start());

    assertThat(helped.toBytes()).isEqualTo(alone.toBytes());
    assertThat(helped.answer(1, 0.5).regions()).hasSize(701);
    assertThat(helped.tuples()).isEqualTo(helped.latencies().size().tuples());
  }

  @Test
  void aShrunkPartTravelsAndFoldsWithOneThatHasItsRanks() {
    ShardRecorder large = new ShardRecorder(SETTINGS, 0);
    new Random(0).longs(1000, 1 << 20, 2 << 20).forEach(latency -> large.add("m", "r", latency));
    ShardRecorder small = new ShardRecorder(SETTINGS, 1);
    small.add("n", "r", 1 << 30);

    Contribution shrunk = Contribution.fromBytes(large.seal(7).shrunkTo(3000).toBytes());

    assertThat(shrunk.toBytes().length).isLessThan(large.seal(7).toBytes().length / 4);
    Percentile top = fold(shrunk, small.seal(7)).answer(1, 1).regions().get(0).percentiles().get(0);
    assertThat(top.lower()).isEqualTo(1 << 30);
    assertThat(top.upper()).isEqualTo((1 << 30) + (1 << 23) - 1);
  }

  /** Few merchants are light enough to tie, many are all equal, and one shard may have most. */
  @ParameterizedTest
  @CsvSource({"1, 16", "3, 16", "3000, 16", "3000, 1"})
  void aGroupsSealBoundsCountsAsTightlyAsAFoldOfItsShards(int mostEvents, int firstShardsPart) {
    Random random = new Random(mostEvents);
    List<ShardRecorder> shards =
        IntStream.range(0, 16).mapToObj(shard -> new ShardRecorder(SETTINGS, shard)).toList();
    for (int merchant = 0; merchant < 30_000; merchant++) {
      ShardRecorder shard =
          shards.get(random.nextInt(firstShardsPart + 1) == 0 ? 0 : merchant % 16);
      for (int left = 1 + mostEvents / (1 + random.nextInt(mostEvents)); left > 0; left--) {
        shard.add("m" + merchant, "r", 1);
      }
    }

    CounterSummary together = new GroupFold(shards, SETTINGS).seal(7, region -> {}).counters();
    CounterSummary apart =
        fold(shards.stream().map(shard -> shard.seal(7)).toArray(Contribution[]::new)).counters();

    assertThat(together.size()).isEqualTo(apart.size()).isEqualTo(Contribution.MERGE_KEEP);
    assertThat(together.maxError()).isEqualTo(apart.maxError());
    assertThat(together.top(4096).entries())
        .extracting(KeyCount::lower, KeyCount::upper)
        .isEqualTo(
            apart.top(4096).entries().stream()
                .map(key -> tuple(key.lower(), key.upper()))
                .toList());
  }

  @Test
  void aShardCannotEnterTwice() {
    Contribution pair = fold(empty(3, 7), empty(4, 7));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> fold(empty(9, 7), pair, empty(4, 7)))
        .withMessage("shards {4} would count twice");
    assertThatIllegalArgumentException().isThrownBy(() -> fold(pair, pair));
  }

  @Test
  void otherWindowsAndSettingsAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> fold());
    assertThatIllegalArgumentException().isThrownBy(() -> fold(empty(0, 7), empty(1, 8)));
    for (FoldSettings other :
        List.of(FoldSettings.of(512, 32), new FoldSettings(256, 16, "flat", "auto"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> fold(new ShardRecorder(other, 0).seal(7)));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1, auto", "65537, 1, auto", "8, 0, auto", "8, 3, auto", "8, 2, bushy"})
  void impossibleSettingsAreRefused(int shards, int spread, String tree) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FoldSettings(shards, spread, tree, "auto"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FoldSettings(shards, spread, "auto", tree));
  }

  @ParameterizedTest
  @CsvSource({"auto, auto, kary:16, 2, chain, 30", "chain, kary:2, chain, 30, balanced, 8"})
  void eachTypeReportsItsOwnTree(
      String counters,
      String latency,
      String counterShape,
      int counterDepth,
      String latencyShape,
      int latencyDepth) {
    FoldSettings settings = new FoldSettings(256, 16, counters, latency);
    List<Contribution> groups = new ArrayList<>();
    for (int first = 0; first < 256; first += 16) {
      List<Contribution> row =
          IntStream.range(first, first + 16)
              .mapToObj(s -> new ShardRecorder(settings, s).seal(7))
              .toList();
      groups.add(Contribution.fromBytes(Contribution.fold(row, settings, Stage.GROUP).toBytes()));
    }
    Answer answer = Contribution.fold(groups, settings, Stage.ROOT).answer(100);
    assertThat(answer.counterTree()).isEqualTo(new Answer.Tree(counterShape, counterDepth));
    assertThat(answer.latencyTree()).isEqualTo(new Answer.Tree(latencyShape, latencyDepth));
  }

  @Test
  void theLevelsTellWhatEachStageDid() {
    FoldSettings settings = FoldSettings.of(16, 16);
    List<Contribution> groups = new ArrayList<>();
    for (int first = 0; first < 16; first += 8) {
      List<Contribution> leaves = new ArrayList<>();
      for (int shard = first; shard < first + 8; shard++) {
        ShardRecorder recorder = new ShardRecorder(settings, shard);
        for (int i = 0; i < 3000; i++) {
          recorder.add(shard + "-" + i % 1000, "r", 16 * i + shard);
        }
        leaves.add(recorder.seal(7));
      }
      groups.add(
          Contribution.fromBytes(Contribution.fold(leaves, settings, Stage.GROUP).toBytes()));
    }
    Contribution root = Contribution.fold(groups, settings, Stage.ROOT);
    // Every merchant has 3 events, so each group's cut adds 3, and the root's stays within their
    // sum.
    assertThat(root.counterLevels())
        .containsExactly(
            new Level(null, 0, 0, 0, 16, 0, 0, 0, 16_000, 0, 0),
            new Level(Stage.GROUP, 1, 2, 16, 2, 8, 1, 16_000, 8192, 6, 0),
            new Level(Stage.ROOT, 1, 1, 2, 1, 2, 1, 8192, 4096, 0, 0));
    List<Level> latency = root.latencyLevels();
    assertThat(latency).extracting(Level::merges).containsExactly(0, 14, 1);
    assertThat(latency).extracting(Level::outputs).containsExactly(16, 2, 1);
    assertThat(latency).extracting(Level::depth).containsExactly(0, 7, 1);
    assertThat(latency).extracting(Level::rankError).isSorted().last().isNotEqualTo(0.0);
    assertThat(latency.get(1).sizeIn()).isEqualTo(latency.get(0).sizeOut());
    assertThat(latency.get(2).sizeIn()).isEqualTo(latency.get(1).sizeOut());
  }

  @Test
  void aChainAndALaterStageGiveASmallerRoot() {
    assertThat(rootBytes("auto", Stage.ROOT)).isLessThan(rootBytes("balanced", Stage.ROOT));
    assertThat(rootBytes("auto", Stage.ROOT)).isLessThan(rootBytes("auto", Stage.NODE));
    assertThat(rootBytes("auto", Stage.NODE)).isLessThan(rootBytes("auto", Stage.GROUP));
  }

  @Test
  void aRefusedEventEntersNeitherSummary() {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    ShardRecorder.Region foreign = new ShardRecorder(SETTINGS, 1).region("r");
    assertThatIllegalArgumentException().isThrownBy(() -> shard.add("m", "r", -1));
    assertThatIllegalArgumentException().isThrownBy(() -> shard.add("m", "r", 1L << 40));
    assertThatIllegalArgumentException().isThrownBy(() -> shard.add("m".repeat(129), "r", 1));
    assertThatIllegalArgumentException().isThrownBy(() -> shard.add("m", "\uD800", 1));
    assertThatIllegalArgumentException().isThrownBy(() -> shard.add(new byte[1], 0, 1, foreign, 1));
    shard.add("m", "r", 1);
    assertThat(shard.events()).isOne();
    assertThat(shard.seal(0).answer(1).regions().get(0).events()).isOne();
  }

  @Test
  void aFloodOfNewMerchantsStopsAtTheCounterTablesCap() {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    LatencyRecorder latencies = new LatencyRecorder();
    CounterTable counters = new CounterTable(CounterTable.DEFAULT_CAPACITY);
    assertThat(shard.memoryBytes()).isLessThan(1000);
    for (int i = 0; i < 500_000; i++) {
      byte[] merchant = ("x".repeat(i % 120) + i).getBytes(UTF_8);
      shard.add(merchant, 0, merchant.length, shard.region("r"), i);
      counters.add(merchant, 0, merchant.length);
      latencies.add(i);
    }
    assertThat(shard.memoryBytes() - latencies.heapBytes())
        .isEqualTo(counters.memoryBytes())
        .isLessThanOrEqualTo(508_000);
  }

  @Test
  void forgedPartsThatContradictEachOtherAreRefused() {
    LatencySummary none = LatencySummary.empty(LatencySettings.DEFAULT);
    LatencySummary one = oneLatency(LatencySettings.DEFAULT);
    assertThatIllegalArgumentException().isThrownBy(() -> forge(0, 0, 16, 2, Map.of("a", one)));
    assertDamaged(forge(256, 0, 16, 0, Map.of()), "does not exist");
    assertDamaged(forge(0, 1, 16, 0, Map.of()), "depth");
    assertDamaged(forge(0, 0, 8, 0, Map.of()), "another spread");
    assertDamaged(forge(0, 0, 16, 0, Map.of("a", none)), "no events");
    LatencySummary coarse =
        oneLatency(LatencySettings.DEFAULT.with(LatencySettings.Parts.RANKS_ONLY));
    assertDamaged(forge(0, 0, 16, 1, Map.of("a", coarse)), "other settings");

    // After the envelope, the settings and the window come the shard set and both depths.
    byte[] valid = forge(0, 0, 16, 0, Map.of());
    int shardSet = 17;
    assertThat(Arrays.copyOfRange(valid, shardSet, shardSet + 4)).containsExactly(1, 1, 0, 0);
    assertDamaged(withByte(valid, shardSet + 1, 0), "padded");
    assertDamaged(withByte(valid, shardSet + 3, 1), "latency tree's depth");

    byte[] twins = forge(0, 0, 16, 2, Map.of("x", one, "y", one));
    for (int i = 0; i < twins.length; i++) {
      twins[i] = twins[i] == 'y' ? (byte) 'x' : twins[i];
    }
    assertDamaged(Forgery.withValidChecksum(twins), "out of order");
  }

  @Test
  void randomDamageBehindAValidChecksumIsRefusedOrHarmless() {
    Random random = new Random(1);
    for (byte[] valid : ContributionFuzzer.examples()) {
      for (int round = 0; round < 1000; round++) {
        byte[] bytes = valid.clone();
        bytes[random.nextInt(1 + random.nextInt(bytes.length))] = (byte) random.nextInt();
        ContributionFuzzer.fuzzerTestOneInput(bytes);
      }
    }
  }

  @Test
  void shardSetsKnowTheirMembers() {
    ShardSet set = ShardSet.range(2, 5).plus(ShardSet.of(9));
    assertThat(set).hasToString("{2-4, 9}").hasSameHashCodeAs(ShardSet.of(9, 4, 3, 2));
    assertThat(IntStream.range(-1, 11).filter(set::contains)).containsExactly(2, 3, 4, 9);
    assertThat(set.missing(7)).containsExactly(0, 1, 5, 6);
    assertThat(set.containsAll(ShardSet.of(2, 9))).isTrue();
    assertThat(set.containsAll(ShardSet.of(2, 8))).isFalse();
    assertThat(set).isNotEqualTo(ShardSet.range(2, 5));
    assertThat(ShardSet.of(0).contains(0)).isTrue();
  }

  private static int rootBytes(String latencyTree, Stage stage) {
    FoldSettings settings = new FoldSettings(32, 32, "auto", latencyTree);
    Random random = new Random(5);
    List<Contribution> leaves = new ArrayList<>();
    for (int shard = 0; shard < 32; shard++) {
      ShardRecorder recorder = new ShardRecorder(settings, shard);
      random.ints(5000, 0, 1 << 30).forEach(latency -> recorder.add("m", "r", latency));
      leaves.add(recorder.seal(0));
    }
    return Contribution.fold(leaves, settings, stage).toBytes().length;
  }

  private static byte[] forge(
      int shard, int depth, int columns, int events, Map<String, LatencySummary> regions) {
    CounterTable table = new CounterTable(2);
    for (int i = 0; i < events; i++) {
      table.add(new byte[1], 0, 1);
    }
    return new Contribution(
            SETTINGS,
            7,
            ShardSet.of(shard),
            table.summarize(0, columns, 2),
            depth,
            new RegionLatencies(new TreeMap<>(regions)),
            0)
        .toBytes();
  }

  private static byte[] withByte(byte[] bytes, int index, int value) {
    byte[] changed = bytes.clone();
    changed[index] = (byte) value;
    return Forgery.withValidChecksum(changed);
  }

  private static LatencySummary oneLatency(LatencySettings settings) {
    LatencyRecorder recorder = new LatencyRecorder(settings);
    recorder.add(1);
    return recorder.summarize();
  }

  private static void assertDamaged(byte[] bytes, String reason) {
    assertThatThrownBy(() -> Contribution.fromBytes(bytes))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }

  private static Contribution empty(int shard, long window) {
    return new ShardRecorder(SETTINGS, shard).seal(window);
  }

  private static Contribution fold(Contribution... parts) {
    return Contribution.fold(List.of(parts), SETTINGS, Stage.NODE);
  }
}
