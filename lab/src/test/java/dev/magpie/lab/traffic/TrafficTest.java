package dev.magpie.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.magpie.protocol.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private static final int EVENTS = 1_000_000;

  @Test
  void aSeedAndAStreamFixTheEvents() {
    assertThat(sample(1, 0)).isEqualTo(sample(1, 0));
    assertThat(sample(1, 0)).isNotEqualTo(sample(1, 1)).isNotEqualTo(sample(2, 0));
  }

  @Test
  void merchantsFollowZipfBesideTheHotOne() {
    Traffic traffic = new Traffic(Mix.REFERENCE, 3);
    Map<String, Integer> counts = count(traffic, Traffic.Generator::merchant);
    assertThat(counts.keySet()).allMatch(name -> name.matches("acct_[0-9a-f]{16}"));
    assertThat(eventsOfRanks(traffic, counts, 0, 1)).isCloseTo(0.2 * EVENTS, withinPercentage(1));
    int[] edges = {1, 2, 10, 1000, 4097, 100_000, 1_000_001};
    for (int i = 1; i < edges.length; i++) {
      double expected = 0.8 * EVENTS * zipf(edges[i - 1], edges[i]) / zipf(1, 1_000_001);
      assertThat(eventsOfRanks(traffic, counts, edges[i - 1], edges[i]))
          .isCloseTo(expected, withinPercentage(2));
    }
    assertThat(eventsOfRanks(traffic, counts, 0, 1_000_001)).isEqualTo(EVENTS);
  }

  @Test
  void newKeysComeOnceBesideFlatTraffic() {
    Traffic traffic = new Traffic(Mix.REFERENCE.withMerchants(10, 0).withShares(0, 0.3), 4);
    Map<String, Integer> counts = count(traffic, Traffic.Generator::merchant);
    for (int rank = 1; rank <= 10; rank++) {
      assertThat(counts.remove(traffic.merchantName(rank))).isCloseTo(70_000, withinPercentage(2));
    }
    assertThat(counts.values()).allMatch(count -> count == 1);
  }

  @Test
  void sourcesAndRegionsAreUneven() {
    Traffic traffic = new Traffic(Mix.REFERENCE.withSources(20), 5);
    Map<String, Integer> sources = count(traffic, Traffic.Generator::source);
    for (int i = 0; i < 20; i++) {
      assertThat(sources.get(traffic.sourceName(i)))
          .isCloseTo((int) (traffic.sourceShare(i) * EVENTS), withinPercentage(5));
    }
    for (Map<String, Integer> counts : List.of(sources, count(traffic, g -> g.region()))) {
      List<Integer> sizes = counts.values().stream().sorted().toList();
      assertThat(sizes).hasSizeGreaterThanOrEqualTo(16);
      assertThat(sizes.get(sizes.size() - 1)).isGreaterThan(4 * sizes.get(0));
    }
  }

  @Test
  void latencyHasAParetoTail() {
    Traffic.Generator generator =
        new Traffic(new Mix(1, 1, 1, 1, 0, 0, Mix.Latency.REFERENCE), 6).generator(0);
    long[] sorted = new long[EVENTS];
    Arrays.setAll(sorted, i -> generator.next().latencyUs());
    Arrays.sort(sorted);
    assertThat(sorted[EVENTS / 2]).isBetween(8_000L, 40_000L);
    assertThat((double) sorted[999_000] / sorted[990_000])
        .isCloseTo(Math.pow(10, 1 / 1.5), withinPercentage(8));
  }

  private static List<Event> sample(long seed, long stream) {
    Traffic.Generator generator = new Traffic(Mix.REFERENCE, seed).generator(stream);
    return Stream.generate(() -> generator.next().event(0)).limit(100).toList();
  }

  private static Map<String, Integer> count(
      Traffic traffic, Function<Traffic.Generator, String> field) {
    Traffic.Generator generator = traffic.generator(0);
    Map<String, Integer> counts = new HashMap<>();
    for (int i = 0; i < EVENTS; i++) {
      counts.merge(field.apply(generator.next()), 1, Integer::sum);
    }
    return counts;
  }

  private static double eventsOfRanks(
      Traffic traffic, Map<String, Integer> counts, int from, int to) {
    return IntStream.range(from, to)
        .map(r -> counts.getOrDefault(traffic.merchantName(r), 0))
        .sum();
  }

  private static double zipf(int from, int to) {
    return IntStream.range(from, to).mapToDouble(rank -> Math.pow(rank, -1.1)).sum();
  }
}
