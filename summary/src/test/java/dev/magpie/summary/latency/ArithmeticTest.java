package dev.magpie.summary.latency;

import static dev.magpie.summary.latency.LatencyRecorder.BATCH;
import static dev.magpie.summary.latency.LatencySummary.MAX_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.wire.WireWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The pieces that the proofs lean on, one at a time. */
class ArithmeticTest {
  @Test
  void cellsTileAllValuesAndAreNarrow() {
    assertThat(Cells.COUNT).isEqualTo(4_352);
    assertThat(Cells.lowest(0)).isZero();
    assertThat(Cells.highest(Cells.COUNT - 1)).isEqualTo(MAX_VALUE);
    for (int cell = 0; cell < Cells.COUNT; cell++) {
      long lowest = Cells.lowest(cell);
      long highest = Cells.highest(cell);
      assertThat(Cells.of(lowest)).isEqualTo(cell);
      assertThat(Cells.of(highest)).isEqualTo(cell);
      assertThat((highest - lowest) * 128).isLessThan(lowest < 256 ? 1 : lowest);
    }
  }

  @Test
  void theSorterAgreesWithTheJdkAtEveryWidth() {
    SplittableRandom random = new SplittableRandom(1);
    BatchSorter sorter = new BatchSorter();
    for (int bits = 1; bits <= 32; bits++) {
      for (int size : new int[] {0, 1, 99, 100, 777, BATCH}) {
        long mask = -1L << (size == 777 ? bits / 2 : 0); // Some with no low bits set.
        long[] values = random.longs(size, 0, 1L << bits).map(value -> value & mask).toArray();
        int[] lowBits = Arrays.stream(values).mapToInt(value -> (int) value).toArray();
        Arrays.sort(values);
        assertThat(Arrays.copyOf(sorter.sort(lowBits, null, size), size)).isEqualTo(values);
      }
    }
  }

  /** The proofs speak of adding staircases; the recorder takes a short cut to the same result. */
  @ParameterizedTest
  @EnumSource
  void addingABatchEqualsAddingItsExactStaircase(Streams stream) {
    SplittableRandom random = new SplittableRandom(stream.name().hashCode());
    long[] values = stream.generate(40_000, random);
    RankSummary summary = RankSummary.EMPTY;
    for (int from = 0, size = 1; from + size <= values.length; size = random.nextInt(1_500)) {
      long[] batch = Arrays.stream(values, from, from + size).sorted().toArray();
      int target = random.nextInt(1 << random.nextInt(20, 30));
      RankSummary byStaircase = summary.plus(oneByOne(batch), target);
      summary = summary.plus(batch, size, target);
      assertThat(bytesOf(summary)).isEqualTo(bytesOf(byStaircase));
      from += size;
    }
  }

  /** Doubling a summary 44 times gives a stream whose exact answers are still known. */
  @Test
  void guaranteesHoldAtTheLargestCount() {
    long[] values = new SplittableRandom(2).longs(4_096, 0, MAX_VALUE).sorted().toArray();
    for (Parts parts : Parts.values()) {
      LatencySummary summary = Exact.summarize(LatencySettings.DEFAULT.with(parts), values);
      for (int doubling = 1; doubling <= 44; doubling++) {
        summary = LatencySummary.merge(List.of(summary, summary), doubling / 44.0);
        summary = LatencySummary.fromBytes(summary.toBytes());
      }
      assertThat(summary.count()).isEqualTo(LatencySummary.MAX_COUNT);
      for (int i = 0; i < values.length; i++) {
        int slip = parts == Parts.HISTOGRAM_ONLY ? -1 : (values.length - i) / 50 + 1;
        for (long rank : new long[] {((long) i << 44) + 1, (i + 1L) << 44}) {
          Percentile answer = summary.atRank(rank);
          assertThat(values[i]).isBetween(answer.lower(), answer.upper());
          if (slip >= 0) {
            assertThat(answer.lower()).isGreaterThanOrEqualTo(values[Math.max(0, i - slip)]);
            assertThat(answer.upper()).isLessThanOrEqualTo(values[Math.min(4_095, i + slip)]);
          }
        }
      }
    }
  }

  @Test
  void noErrorEverRoundsPastEpsilon() {
    SplittableRandom random = new SplittableRandom(3);
    for (int i = 0; i < 10_000; i++) {
      LatencySettings settings = new LatencySettings(random.nextDouble(0.001, 0.5), Parts.BOTH);
      assertThat(new BigDecimal(settings.errorAt(1) * RankSummary.ERROR_UNIT))
          .isLessThanOrEqualTo(new BigDecimal(settings.rankError()));
      assertThat(settings.errorAt(0)).isEqualTo(settings.errorOfTier(1));
      assertThat(settings.errorOfTier(20)).isLessThan(settings.errorAt(1));
    }
  }

  @Test
  void ranksComeFromTheDecimalAndNotTheDouble() {
    for (int thousandths = 0; thousandths <= 1_000; thousandths++) {
      for (long n : new long[] {1, 2, 100, 999, 1_000, 1_001, 30_000_000, (1L << 53) + 1}) {
        long expected = Math.max(1, (thousandths * n + 999) / 1_000);
        assertThat(LatencySummary.rankOf(thousandths / 1_000.0, n)).isEqualTo(expected);
      }
    }
  }

  private static RankSummary oneByOne(long[] batch) {
    List<RankSummary> singles =
        Arrays.stream(batch).mapToObj(v -> RankSummary.EMPTY.plus(new long[] {v}, 1, 0)).toList();
    return singles.isEmpty() ? RankSummary.EMPTY : RankSummary.merge(singles, 0);
  }

  private static byte[] bytesOf(RankSummary summary) {
    WireWriter out = new WireWriter();
    summary.writeTo(out);
    return out.toByteArray();
  }
}
