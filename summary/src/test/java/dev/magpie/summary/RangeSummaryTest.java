package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RangeSummaryTest {
  private static final FoldSettings SETTINGS = FoldSettings.of(2, 2);

  static LongStream seeds() {
    return Seeds.usually(30);
  }

  /** Each window has another hostile stream, so merchants and latencies change abruptly. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyClaimHoldsForAnyWindowsInAnyRuns(long seed) {
    RandomWindow first = new RandomWindow(seed, 1);
    FoldSettings settings = first.settings;
    Random random = first.random;
    Map<String, Long> counts = new HashMap<>();
    Map<String, List<Long>> latencies = new TreeMap<>();
    List<Gap> gaps = new ArrayList<>();
    List<RangeSummary> parts = new ArrayList<>();
    for (int window = random.nextInt(20); window >= 0; window--) {
      RandomWindow next = new RandomWindow(random, settings, parts.size() - 5L, 25_000);
      List<Contribution> leaves = next.leaves();
      int kept = random.nextInt(3) > 0 ? leaves.size() : 1 + random.nextInt(leaves.size());
      Contribution root = next.foldInStages(leaves.subList(0, kept));
      next.tally(root.shards(), counts, latencies);
      if (kept < leaves.size()) {
        RangeSummary.extend(
            gaps, List.of(new Gap(next.window, next.window, ShardSet.range(kept, leaves.size()))));
      }
      parts.add(RangeSummary.of(root, 0));
    }
    RangeSummary range = foldInRuns(parts, settings, random);

    assertThat(range.gaps()).isEqualTo(gaps);
    assertThat(range.events()).isEqualTo(counts.values().stream().mapToLong(n -> n).sum());
    TopKeys top = range.top(100);
    RandomWindow.checkCounts(top.entries(), top.unlistedUpper(), counts, 100);
    RandomWindow.checkRegions(
        range.regions(RandomWindow.quantiles()), latencies, range.rankError());
    List<String> merchants = new ArrayList<>(new TreeMap<>(counts).keySet());
    merchants.add("never seen");
    for (int i = 0; i < 30; i++) {
      String merchant =
          merchants.get(i == 0 ? merchants.size() - 1 : random.nextInt(merchants.size()));
      KeyCount count =
          range.countOf(
              merchant.getBytes(UTF_8), Math.floorMod(merchant.hashCode(), settings.columns()));
      assertThat(counts.getOrDefault(merchant, 0L)).isBetween(count.lower(), count.upper());
      assertThat(709 * (count.upper() - count.lower())).isLessThanOrEqualTo(range.events());
    }
  }

  /** As after a restore, or two. Any of the clusters may keep histograms alone. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyClaimHoldsForWindowsOfClustersWithOtherShards(long seed) {
    Random random = new Random(seed);
    Map<String, Long> counts = new HashMap<>();
    Map<String, List<Long>> latencies = new TreeMap<>();
    List<RangeSummary> parts = new ArrayList<>();
    FoldSettings settings = SETTINGS;
    for (int cluster = 0; cluster < 3; cluster++) {
      settings = new RandomWindow(3 * seed + cluster, 1, random.nextInt(4) == 0).settings;
      for (int window = random.nextInt(3); window >= 0; window--) {
        RandomWindow next = new RandomWindow(random, settings, parts.size(), 25_000);
        Contribution root = next.foldInStages(next.leaves());
        next.tally(root.shards(), counts, latencies);
        parts.add(RangeSummary.of(root, 0));
      }
    }
    FoldSettings last = settings;
    List<RangeSummary> fitted =
        parts.stream().map(part -> RangeSummary.fromBytes(part.fittedTo(last).toBytes())).toList();
    RangeSummary range = foldInRuns(fitted, last, random);

    TopKeys top = range.top(100);
    RandomWindow.checkCounts(top.entries(), top.unlistedUpper(), counts, 100);
    RandomWindow.checkRegions(
        range.regions(RandomWindow.quantiles()), latencies, RandomWindow.NO_RANK_BOUND);
    List<byte[]> names = counts.keySet().stream().map(name -> name.getBytes(UTF_8)).toList();
    ToIntFunction<byte[]> columnOf =
        name -> Math.floorMod(new String(name, UTF_8).hashCode(), last.columns());
    List<KeyCount> whole = range.countsOf(names, columnOf);
    List<List<KeyCount>> apart = fitted.stream().map(p -> p.countsOf(names, columnOf)).toList();
    for (int i = 0; i < names.size(); i++) {
      int index = i;
      long count = requireNonNull(counts.get(new String(names.get(i), UTF_8)));
      assertThat(count).isBetween(whole.get(i).lower(), whole.get(i).upper());
      assertThat(count)
          .isLessThanOrEqualTo(apart.stream().mapToLong(each -> each.get(index).upper()).sum());
    }
  }

  @Test
  void aMerchantThatEveryWindowCutsIsStillBounded() {
    List<RangeSummary> parts = new ArrayList<>();
    for (int window = 0; window < 20; window++) {
      ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
      for (int i = 0; i < 4000; i++) {
        shard.add(window + "-" + i % 2000, "r", i);
      }
      shard.add("steady", "r", 1);
      parts.add(RangeSummary.of(shard.seal(window), 0));
    }
    RangeSummary range = RangeSummary.fold(parts, SETTINGS);
    // With 20 events it is really the largest, by far. No window listed it, and nothing is claimed.
    KeyCount steady = range.countOf("steady".getBytes(UTF_8), 0);
    assertThat(steady.lower()).isZero();
    assertThat(steady.upper()).isGreaterThanOrEqualTo(20);
    assertThat(range.top(100).unlistedUpper()).isGreaterThanOrEqualTo(20);
    assertThat(range.top(1).entries()).noneMatch(KeyCount::certain);
  }

  @Test
  void noWindowEntersTwiceOrIsPassedOver() {
    RangeSummary both = RangeSummary.fold(List.of(window(1), window(2)), SETTINGS);
    for (List<RangeSummary> parts :
        List.of(
            List.<RangeSummary>of(),
            List.of(window(1), window(1)),
            List.of(both, window(2)),
            List.of(window(2), window(1)),
            List.of(both, window(4)))) {
      assertThatIllegalArgumentException().isThrownBy(() -> RangeSummary.fold(parts, SETTINGS));
    }
    RangeSummary all =
        RangeSummary.fold(
            List.of(
                both, RangeSummary.unknown(SETTINGS, 3), RangeSummary.withoutShards(SETTINGS, 4)),
            SETTINGS);
    assertThat(RangeSummary.fromBytes(all.toBytes()).gaps())
        .containsExactly(
            new Gap(1, 2, ShardSet.of(1)),
            new Gap(3, 3, ShardSet.of()),
            new Gap(4, 4, ShardSet.of(0, 1)));
    assertThat(all.redated()).isEqualTo(6);
  }

  @Test
  void lostWindowsStayApartFromThoseThatHadNoSummary() {
    RangeSummary all =
        RangeSummary.fold(
            List.of(
                RangeSummary.unknown(SETTINGS, 1),
                RangeSummary.lost(SETTINGS, 2),
                RangeSummary.lost(SETTINGS, 3),
                RangeSummary.unknown(SETTINGS, 4)),
            SETTINGS);

    assertThat(RangeSummary.fromBytes(all.toBytes()).gaps())
        .containsExactly(
            new Gap(1, 1, ShardSet.of()),
            new Gap(2, 3, ShardSet.of(), true),
            new Gap(4, 4, ShardSet.of()));
  }

  @Test
  void aLongRangeIsNotMuchLargerThanAWindow() {
    List<RangeSummary> windows =
        LongStream.range(0, 64).mapToObj(RangeSummaryTest::window).toList();
    assertThat(RangeSummary.fold(windows, SETTINGS).heapBytes())
        .isLessThan(4 * windows.get(0).heapBytes());
  }

  @Test
  void histogramsAloneKeepTheValueGuarantee() {
    RangeSummary plain = window(1).withoutRanks();
    assertThat(plain.heapBytes()).isLessThan(window(1).heapBytes());
    Percentile loose =
        RangeSummary.fold(List.of(plain, window(2)), SETTINGS)
            .regions(0.99)
            .get(0)
            .percentiles()
            .get(0);
    Percentile tight =
        RangeSummary.fold(List.of(window(1), window(2)), SETTINGS)
            .regions(0.99)
            .get(0)
            .percentiles()
            .get(0);
    assertThat(List.of(tight.lower(), tight.upper()))
        .allMatch(end -> loose.lower() <= end && end <= loose.upper());
    assertThat(128 * (loose.upper() - loose.lower())).isLessThanOrEqualTo(loose.lower());
  }

  @Test
  void randomDamageBehindAValidChecksumIsRefusedOrHarmless() {
    Random random = new Random(1);
    byte[] valid =
        RangeSummary.fold(List.of(window(1), RangeSummary.unknown(SETTINGS, 2)), SETTINGS)
            .toBytes();
    int refused = 0;
    for (int round = 0; round < 2000; round++) {
      byte[] bytes = valid.clone();
      bytes[random.nextInt(40)] = (byte) random.nextInt();
      try {
        RangeSummary range = RangeSummary.fromBytes(Forgery.withValidChecksum(bytes));
        assertThat(range.top(1).entries().get(0).lower()).isEqualTo(range.events());
        assertThat(range.regions(0.5).get(0).events()).isEqualTo(range.events());
      } catch (DamagedBytesException expected) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1000);
  }

  private static RangeSummary foldInRuns(
      List<RangeSummary> windows, FoldSettings settings, Random random) {
    List<RangeSummary> parts = new ArrayList<>(windows);
    while (parts.size() > 1) {
      int start = random.nextInt(parts.size() - 1);
      List<RangeSummary> run =
          parts.subList(start, start + 2 + random.nextInt(parts.size() - start - 1));
      RangeSummary folded = RangeSummary.fromBytes(RangeSummary.fold(run, settings).toBytes());
      run.clear();
      parts.add(start, folded);
    }
    return parts.get(0);
  }

  /** Its root has spent all its slack, and lacks shard 1. */
  private static RangeSummary window(long window) {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    new Random(window).ints(20_000, 0, 1 << 30).forEach(latency -> shard.add("m", "r", latency));
    return RangeSummary.of(shard.seal(window), 3);
  }
}
