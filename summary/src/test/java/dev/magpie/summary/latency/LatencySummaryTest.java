package dev.magpie.summary.latency;

import static dev.magpie.summary.latency.LatencySettings.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.magpie.summary.latency.LatencySettings.Parts;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencySummaryTest {
  @Test
  void aSmallRegionIsExact() {
    long[] odd = LongStream.range(0, 500).map(i -> 1_000_001 + 2 * i).toArray();
    long[] even = LongStream.range(0, 500).map(i -> 1_000_002 + 2 * i).toArray();
    LatencySummary all =
        LatencySummary.merge(
            List.of(Exact.summarize(DEFAULT, odd), Exact.summarize(DEFAULT, even)));

    assertThat(all.rankError()).isZero();
    assertThat(all.quantile(0)).isEqualTo(exactly(1_000_001));
    assertThat(all.quantile(0.5)).isEqualTo(exactly(1_000_500));
    assertThat(all.quantile(0.999)).isEqualTo(exactly(1_000_999));
    assertThat(all.quantile(1)).isEqualTo(exactly(1_001_000));
  }

  @Test
  void eachPartCoversTheOthersWeakness() {
    SplittableRandom random = new SplittableRandom(1);
    long[] cliff = random.longs(200_000, 900_000, 1_100_000).toArray();
    for (int i = 0; i < cliff.length; i += 100) {
      cliff[i] *= 100;
    }
    assertThat(width(Parts.RANKS_ONLY, cliff)).isGreaterThan(10);
    assertThat(width(Parts.BOTH, cliff)).isLessThan(0.008);

    long[] narrow = random.longs(200_000, 1_000_000, 1_002_000).toArray();
    assertThat(width(Parts.HISTOGRAM_ONLY, narrow)).isGreaterThan(0.004);
    assertThat(width(Parts.BOTH, narrow)).isLessThan(0.000_01);
  }

  @Test
  void theEstimateIsFarCloserThanTheIntervalOnSmoothData() {
    long[] values = LongStream.rangeClosed(1, 200_000).toArray();
    Percentile both = Exact.summarize(DEFAULT, values).quantile(0.5);
    assertThat(both.value()).isEqualTo(100_000);
    Percentile ranks = Exact.summarize(DEFAULT.with(Parts.RANKS_ONLY), values).quantile(0.5);
    assertThat(ranks.value()).isEqualTo((ranks.lower() + ranks.upper()) / 2);
  }

  @Test
  void summarizingEarlyChangesNothing() {
    long[] values = Streams.EVERY_MAGNITUDE.generate(80_000, new SplittableRandom(2));
    LatencyRecorder recorder = new LatencyRecorder();
    for (long value : values) {
      if (recorder.count() % 3_001 == 0) {
        assertThat(recorder.summarize().count()).isEqualTo(recorder.count());
      }
      recorder.add(value);
    }
    assertThat(recorder.summarize().toBytes())
        .isEqualTo(Exact.summarize(DEFAULT, values).toBytes());
  }

  @Test
  void aRefusedValueLeavesNoTrace() {
    LatencyRecorder recorder = new LatencyRecorder();
    for (long bad : new long[] {-1, Long.MIN_VALUE, LatencySummary.MAX_VALUE + 1}) {
      assertThatIllegalArgumentException().isThrownBy(() -> recorder.add(bad));
    }
    recorder.add(5);
    assertThat(recorder.summarize().toBytes()).isEqualTo(Exact.summarize(DEFAULT, 5).toBytes());
  }

  @Test
  void anEmptySummaryMergesAndTravelsButHasNoAnswer() {
    LatencySummary empty = LatencySummary.fromBytes(new LatencyRecorder().summarize().toBytes());
    assertThat(LatencySummary.merge(List.of(empty, empty)).count()).isZero();
    assertThatIllegalStateException().isThrownBy(() -> empty.quantile(0.5));
  }

  @Test
  void incompatibleSummariesRefuseToMerge() {
    LatencySummary usual = Exact.summarize(DEFAULT, 1);
    for (LatencySettings other :
        List.of(DEFAULT.with(Parts.RANKS_ONLY), new LatencySettings(0.01, Parts.BOTH))) {
      LatencySummary unusual = LatencySummary.fromBytes(Exact.summarize(other, 1).toBytes());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LatencySummary.merge(List.of(usual, unusual)))
          .withMessageContaining("cannot merge");
    }
  }

  @Test
  void aCountThatCouldOverflowIsRefused() {
    LatencySummary summary = Exact.summarize(DEFAULT, 1);
    for (int i = 0; i < 56; i++) {
      summary = LatencySummary.merge(List.of(summary, summary));
    }
    List<LatencySummary> tooMany = List.of(summary, Exact.summarize(DEFAULT, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> LatencySummary.merge(tooMany));
  }

  @Test
  void nonsenseArgumentsAreRefused() {
    LatencySummary one = Exact.summarize(DEFAULT, 1);
    for (double bad : new double[] {-0.01, 1.01, Double.NaN}) {
      assertThatIllegalArgumentException().isThrownBy(() -> LatencySummary.rankOf(bad, 1));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LatencySummary.merge(List.of(one), bad));
      assertThatIllegalArgumentException().isThrownBy(() -> new LatencySettings(bad, Parts.BOTH));
    }
    assertThatIllegalArgumentException().isThrownBy(() -> LatencySummary.merge(List.of()));
    assertThatIllegalArgumentException().isThrownBy(() -> one.atRank(0));
    assertThatIllegalArgumentException().isThrownBy(() -> one.atRank(2));
    assertThatIllegalArgumentException().isThrownBy(() -> new Percentile(1, 2, 3));
    assertThatIllegalArgumentException().isThrownBy(() -> new Percentile(4, 2, 3));
  }

  private static Percentile exactly(long value) {
    return new Percentile(value, value, value);
  }

  private static double width(Parts parts, long[] values) {
    Percentile p99 = Exact.summarize(DEFAULT.with(parts), values).quantile(0.99);
    return (double) (p99.upper() - p99.lower()) / p99.lower();
  }
}
