package dev.magpie.summary.latency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.Seeds;
import dev.magpie.summary.latency.LatencySettings.Parts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every guarantee, against exact answers, over hostile streams and random trees. */
class BoundsPropertyTest {
  private static final int[] EDGE_SIZES = {
    1, 2, 99, 100, 1_024, 1_025, 4_096, 4_097, 8_193, 140_000
  };

  static IntStream seeds() {
    return Seeds.usually(150).mapToInt(Math::toIntExact);
  }

  @ParameterizedTest
  @EnumSource
  void oneRecorderKeepsItsGuarantees(Streams stream) {
    SplittableRandom random = new SplittableRandom(stream.name().hashCode());
    for (int n : EDGE_SIZES) {
      long[] values = stream.generate(n, random);
      Exact exact = new Exact(values);
      for (Parts parts : Parts.values()) {
        exact.check(travel(Exact.summarize(LatencySettings.DEFAULT.with(parts), values)));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyTreeKeepsTheGuarantees(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double rankError = random.nextBoolean() ? 0.02 : 0.001 * Math.pow(500, random.nextDouble());
    // A histogram could hide a wrong rank bound, so the ranks often go alone.
    Parts parts = random.nextBoolean() ? Parts.RANKS_ONLY : pick(Parts.values(), random);
    LatencySettings settings = new LatencySettings(rankError, parts);
    long[] values = mixture(random);
    List<LatencySummary> pool = leaves(settings, values, random);

    boolean chainLike = random.nextBoolean();
    while (pool.size() > 1) {
      List<LatencySummary> inputs = new ArrayList<>();
      int fanIn = Math.min(pool.size(), random.nextInt(4) > 0 ? 2 : random.nextInt(1, 20));
      while (inputs.size() < fanIn) {
        inputs.add(pool.remove(chainLike ? pool.size() - 1 : random.nextInt(pool.size())));
      }
      double spent = random.nextBoolean() ? random.nextInt(2) : random.nextDouble();
      LatencySummary merged = LatencySummary.merge(inputs, spent);
      Collections.reverse(inputs);
      assertThat(LatencySummary.merge(inputs, spent).toBytes()).isEqualTo(merged.toBytes());
      pool.add(random.nextBoolean() ? travel(merged) : merged);
    }
    Exact exact = new Exact(values);
    exact.check(pool.get(0));
    exact.check(travel(pool.get(0)));
  }

  private static long[] mixture(SplittableRandom random) {
    return IntStream.range(0, random.nextInt(1, 4))
        .mapToObj(i -> pick(Streams.values(), random))
        .flatMapToLong(s -> Arrays.stream(s.generate(1 + random.nextInt(size(random)), random)))
        .toArray();
  }

  private static int size(SplittableRandom random) {
    return 1 << random.nextInt(6, 18);
  }

  /** Deals the values to uneven shards, some empty, one by one or in long runs. */
  private static List<LatencySummary> leaves(
      LatencySettings settings, long[] values, SplittableRandom random) {
    LatencyRecorder[] shards = new LatencyRecorder[1 + random.nextInt(1 << random.nextInt(1, 9))];
    Arrays.setAll(shards, i -> new LatencyRecorder(settings));
    int run = random.nextBoolean() ? 1 : size(random);
    int shard = 0;
    for (int i = 0; i < values.length; i++) {
      if (i % run == 0) {
        shard = (int) (shards.length * Math.pow(random.nextDouble(), 3));
      }
      shards[shard].add(values[i]);
    }
    return new ArrayList<>(Arrays.stream(shards).map(LatencyRecorder::summarize).toList());
  }

  private static LatencySummary travel(LatencySummary summary) {
    byte[] bytes = summary.toBytes();
    LatencySummary copy = LatencySummary.fromBytes(bytes);
    assertThat(copy.toBytes()).isEqualTo(bytes);
    assertThat(copy.settings()).isEqualTo(summary.settings());
    assertThat(copy.rankError()).isEqualTo(summary.rankError());
    return copy;
  }

  private static <T> T pick(T[] choices, SplittableRandom random) {
    return choices[random.nextInt(choices.length)];
  }
}
