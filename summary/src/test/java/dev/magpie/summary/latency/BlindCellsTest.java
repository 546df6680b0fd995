package dev.magpie.summary.latency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.Seeds;
import dev.magpie.summary.latency.LatencySettings.Parts;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recorder with cells, against exact answers. */
class BlindCellsTest {
  private static final LatencySettings RANKS = LatencySettings.DEFAULT.with(Parts.RANKS_ONLY);

  static LongStream seeds() {
    return Seeds.usually(120);
  }

  @ParameterizedTest
  @EnumSource
  void keepsEveryGuaranteeWhenOrdinaryTrafficTurnsHostile(Streams stream) {
    SplittableRandom random = new SplittableRandom(stream.name().hashCode());
    long[] hostile = stream.generate(150_000, random);
    for (Parts parts : Parts.values()) {
      check(LatencySettings.DEFAULT.with(parts), hostile, random);
      check(
          LatencySettings.DEFAULT.with(parts),
          join(ordinary(30_000, random), intoTheCells(hostile)),
          random);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsThemInAnyMixture(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double rankError = random.nextBoolean() ? 0.02 : 0.001 * Math.pow(500, random.nextDouble());
    long[] values = ordinary(random.nextInt(1 << random.nextInt(11, 17)), random);
    for (int runs = random.nextInt(1, 5); runs > 0; runs--) {
      Streams stream = List.of(Streams.values()).get(random.nextInt(Streams.values().length));
      long[] run = stream.generate(1 + random.nextInt(1 << random.nextInt(10, 18)), random);
      values = join(values, random.nextInt(4) > 0 ? intoTheCells(run) : run);
    }
    Parts parts = random.nextBoolean() ? Parts.RANKS_ONLY : Parts.BOTH;
    check(new LatencySettings(rankError, parts), values, random);
  }

  /** Where cells are narrower than one, where floats begin to round, and where ints turn over. */
  @ParameterizedTest
  @ValueSource(longs = {2, 40, 300, 700, 1 << 23, 1 << 24, 1L << 31, 1L << 32})
  void keepsThemAtTheEdgesOfTheCells(long median) {
    SplittableRandom random = new SplittableRandom(median);
    long[] values =
        LongStream.generate(() -> Streams.ordinary((double) median, random))
            .limit(200_000)
            .toArray();
    for (int i = 0; i < values.length; i += 7) {
      values[i] = Math.max(0, Cells.lowest(Cells.of(values[i])) - random.nextInt(2));
    }
    check(RANKS, values, random);
    LatencySummary both = check(LatencySettings.DEFAULT, values, random);
    assertThat(both.withoutRanks().toBytes())
        .isEqualTo(Exact.summarize(LatencySettings.DEFAULT, values).withoutRanks().toBytes());
  }

  /** No cell gains allowance afterwards, so each must have been held to its own. */
  @Test
  void staysTightWhenEveryCellIsFilledToItsAllowance() {
    SplittableRandom random = new SplittableRandom(1);
    long[] values = ordinary(20_000, random);
    for (int round = 0; round < 4; round++) {
      values = join(values, random.longs(values.length, 1_000, 30_000).toArray());
      values = join(values, random.longs(values.length / 2, 9_000, 9_300).toArray());
      check(RANKS, values, random);
    }
  }

  @Test
  void aChainThatRetiresTakesTheCellsWithIt() {
    SplittableRandom random = new SplittableRandom(2);
    long[] zoom = Streams.ZOOM_IN.generate(900_000, random);
    long least = Arrays.stream(zoom).min().orElseThrow();
    long[] values = new long[2 * zoom.length];
    for (int i = 0; i < values.length; i++) {
      // The zoom lies above the cells, which meanwhile go on taking half of the values.
      values[i] =
          i % 2 == 0 || i < 4096
              ? Streams.ordinary(8_000, random)
              : zoom[i / 2] - least + 9_000_000;
    }
    LatencySummary summary = check(LatencySettings.DEFAULT, values, random);
    assertThat(summary.rankError()).isGreaterThan(0.014);
    check(RANKS, values, random);
  }

  @Test
  void ordinaryTrafficHardlyReachesTheBufferAndGetsNoWiderIntervals() {
    long[] values = ordinary(120_000, new SplittableRandom(3));
    LatencyRecorder recorder = new LatencyRecorder(LatencySettings.DEFAULT, () -> true);
    Arrays.stream(values).forEach(recorder::add);
    LatencySummary summary = recorder.summarize();
    LatencySummary plain = Exact.summarize(LatencySettings.DEFAULT, values);

    assertThat(recorder.reservedBytes() / LatencyRecorder.MAX_BYTES_PER_VALUE)
        .isLessThan(values.length / 7);
    assertThat(summary.rankError()).isEqualTo(plain.rankError());
    assertThat(summary.withoutRanks().toBytes()).isEqualTo(plain.withoutRanks().toBytes());
    assertThat(summary.tuples()).isLessThanOrEqualTo(plain.tuples());
  }

  /** Also that runs of values give the bytes that single ones give, and that the reserve holds. */
  private static LatencySummary check(
      LatencySettings settings, long[] values, SplittableRandom random) {
    LatencyRecorder single = new LatencyRecorder(settings, () -> true);
    LatencyRecorder inRuns = new LatencyRecorder(settings, () -> true);
    Arrays.stream(values).forEach(single::add);
    for (int from = 0, to; from < values.length; from = to + 1) {
      int end = Math.min(values.length - 1, from + random.nextInt(1 << random.nextInt(16)));
      for (to = from; to < end && values[to] >>> Integer.SIZE == 0; ) {
        to++;
      }
      inRuns.addAll(Arrays.stream(values, from, to).mapToInt(v -> (int) v).toArray(), 0, to - from);
      inRuns.add(values[to]);
      if (random.nextInt(1000) == 0) {
        inRuns.summarize();
      }
    }
    byte[] bytes = single.summarize().toBytes();
    assertThat(inRuns.summarize().toBytes()).isEqualTo(bytes);
    LatencySummary summary = LatencySummary.fromBytes(bytes);
    new Exact(values).check(summary);
    if (settings.equals(LatencySettings.DEFAULT)) {
      assertThat(Math.max(single.heapBytes(), bytes.length))
          .isLessThanOrEqualTo(single.reservedBytes() + LatencyRecorder.CELL_BYTES);
    }
    return summary;
  }

  private static long[] ordinary(int size, SplittableRandom random) {
    return Streams.LOG_NORMAL_WITH_PARETO_TAIL.generate(size, random);
  }

  /** The same order, squeezed to where ordinary values lie. */
  private static long[] intoTheCells(long[] values) {
    long least = Arrays.stream(values).min().orElseThrow();
    long scale = 1 + (Arrays.stream(values).max().orElseThrow() - least) / 200_000;
    return Arrays.stream(values).map(value -> 1_500 + (value - least) / scale).toArray();
  }

  private static long[] join(long[] first, long[] second) {
    return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
  }
}
