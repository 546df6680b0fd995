package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.summary.counter.Ceilings;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.Recount;
import dev.magpie.summary.counter.Shortlist;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SecondRoundTest {
  @ParameterizedTest
  @MethodSource("dev.magpie.summary.FoldPropertiesTest#seeds")
  void boundsEveryMerchantAndLosesNothingWhicheverCellsItAsksAbout(long seed) {
    RandomWindow window = new RandomWindow(seed, 120_000);
    List<ShardRecorder> shards = window.recorders();
    Contribution first =
        window.foldInStages(shards.stream().map(shard -> shard.seal(window.window)).toList());
    int limit = 1 << window.random.nextInt(14);
    Shortlist shortlist = shortlist(shards, window.settings, window.random.nextInt(8), limit);
    Contribution second =
        Contribution.fromBytes(first.narrowed(shortlist, recount(shards, shortlist)).toBytes());

    window.check(second, 100);
    Map<String, Long> counts = new HashMap<>();
    window.tally(first.shards(), counts, new HashMap<>());
    assertThat(counts.entrySet())
        .allMatch(
            truth -> {
              int column = Math.floorMod(truth.getKey().hashCode(), window.settings.columns());
              KeyCount claim = second.counters().countOf(truth.getKey().getBytes(UTF_8), column);
              return claim.lower() <= truth.getValue() && truth.getValue() <= claim.upper();
            });
    assertThat(second.counters().maxError()).isLessThanOrEqualTo(first.counters().maxError());
    assertThat(certainIn(second)).isGreaterThanOrEqualTo(certainIn(first));
  }

  @Test
  void findsTheExactTopOfEqualMerchantsIfTheTablesHoldThemAll() {
    FoldSettings settings = FoldSettings.of(32, 8);
    List<ShardRecorder> shards = shardsOf(settings);
    Map<String, Long> counts = new HashMap<>();
    Random random = new Random(1);
    for (int i = 0; i < 1_000_000; i++) {
      int merchant = random.nextInt(20_000);
      counts.merge("m" + merchant, 1L, Long::sum);
      shards.get(random.nextInt(8) * 4 + merchant % 4).add("m" + merchant, "r", 1);
    }
    Contribution first = rootOf(shards, settings);
    Shortlist shortlist =
        shortlist(shards, settings, first.answer(100).top().get(99).lower(), 4096);
    Answer answer = first.narrowed(shortlist, recount(shards, shortlist)).answer(100);

    assertThat(certainIn(first)).isLessThan(10);
    RandomWindow.checkCounts(answer.top(), answer.unlistedUpper(), counts, 100);
    assertThat(answer.top()).allMatch(line -> line.certain() && line.lower() == line.upper());
    assertThat(answer.unlistedUpper()).isLessThanOrEqualTo(answer.top().get(99).count());
  }

  @Test
  void isWantedIfAFloodLeavesACertainCountWideAndThenMakesItExact() {
    FoldSettings settings = FoldSettings.of(4, 4);
    List<ShardRecorder> shards = shardsOf(settings);
    for (int i = 0; i < 8000; i++) {
      shards.get(i % 4).add("once-" + i, "r", 1);
    }
    for (int i = 0; i < 300; i++) {
      shards.get(0).add("large", "r", 1);
    }
    // Each of the three other shards may have cut one event of it.
    Contribution first = rootOf(shards, settings);
    Shortlist shortlist = shortlist(shards, settings, 300, 4096);
    Contribution second = first.narrowed(shortlist, recount(shards, shortlist));

    assertThat(first.answer(1).top()).allMatch(line -> line.certain() && line.upper() == 303);
    assertThat(first.settles(1)).isFalse();
    assertThat(second.answer(1).top()).allMatch(line -> line.upper() == 300);
    assertThat(second.settles(1)).isTrue();
    shards.get(0).add("large", "r", 1);
    assertThat(rootOf(shards, settings).settles(1)).isTrue();
  }

  @Test
  void refusesAnswersThatLackAShardOrHaveOneTwice() {
    FoldSettings settings = FoldSettings.of(2, 2);
    List<ShardRecorder> shards = shardsOf(settings);
    shards.forEach(shard -> shard.add("m", "r", 1));
    Contribution first = rootOf(shards, settings);
    Shortlist whole = shortlist(shards, settings, 0, 10);
    for (List<ShardRecorder> wrong :
        List.of(shards.subList(0, 1), List.of(shards.get(0), shards.get(1), shards.get(1)))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> first.narrowed(whole, recount(wrong, whole)));
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> first.narrowed(shortlist(wrong, settings, 0, 10), recount(shards, whole)));
    }
  }

  private static List<ShardRecorder> shardsOf(FoldSettings settings) {
    return IntStream.range(0, settings.shards())
        .mapToObj(shard -> new ShardRecorder(settings, shard))
        .toList();
  }

  private static Contribution rootOf(List<ShardRecorder> shards, FoldSettings settings) {
    return Contribution.fold(
        shards.stream().map(shard -> shard.seal(0)).toList(), settings, Stage.ROOT);
  }

  /** Every other shard is on a node whose sum comes as bytes. */
  private static Shortlist shortlist(
      List<ShardRecorder> shards, FoldSettings settings, long count, int limit) {
    Ceilings here = new Ceilings(settings.columns());
    Ceilings there = new Ceilings(settings.columns());
    for (int i = 0; i < shards.size(); i++) {
      shards.get(i).table().addTo(i % 2 == 0 ? here : there);
    }
    here.add(there.toBytes());
    return here.shortlist(count, limit);
  }

  private static Recount recount(List<ShardRecorder> shards, Shortlist shortlist) {
    List<Recount> parts = new ArrayList<>();
    for (ShardRecorder shard : shards) {
      parts.add(Recount.fromBytes(shard.table().recount(shortlist.cells()).toBytes()));
    }
    return Recount.fromBytes(Recount.merge(parts).toBytes());
  }

  private static long certainIn(Contribution root) {
    return root.answer(100).top().stream().filter(KeyCount::certain).count();
  }
}
