package dev.magpie.summary.latency;

import static dev.magpie.summary.latency.LatencyRecorder.BATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.latency.LatencySettings.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The caps that summary/proofs-latency.md proves, computed here from its formulas. */
class SizeBoundTest {
  private static final long BUFFER_AND_CELLS = 5L * BATCH + 10L * Cells.COUNT;
  private static final long TUPLE_BYTES = 24;

  @Test
  void theStatedCapsFollowFromTheFormulas() {
    assertThat(BUFFER_AND_CELLS + TUPLE_BYTES).isLessThan(126_000);
    assertThat(TUPLE_BYTES * tuplesAfter(0.005, 0.01, BATCH) / (double) BATCH).isLessThan(1.6);
    assertThat(heapCap(0.02, 1_000_000)).isLessThan(1_600_000);
    assertThat(heapCap(0.02, 30_000_000)).isLessThan(7_000_000);
  }

  /** A coarse ε has a short chain, so a small stream reaches several tiers. */
  @ParameterizedTest
  @EnumSource
  void noOrderPassesTheCapsAtACoarseError(Streams stream) {
    checkCaps(stream, 0.25, 400_000);
  }

  @Tag("full-size")
  @ParameterizedTest
  @EnumSource
  void noOrderPassesTheCapsAtTheDefaultError(Streams stream) {
    checkCaps(stream, 0.02, 3_000_000);
  }

  @Test
  void closingInOnOneValueSpendsSlackInsteadOfMemory() {
    LatencySettings settings = new LatencySettings(0.25, Parts.RANKS_ONLY);
    long[] values = Streams.ZOOM_IN.generate(977 * BATCH, new SplittableRandom(1));
    LatencyRecorder recorder = new LatencyRecorder(settings);
    for (long value : values) {
      recorder.add(value);
    }
    LatencySummary leaf = recorder.summarize();

    // Three tiers, so the leaf is at 5/6 of ε. One chain alone would pass 500 KB.
    assertThat(leaf.rankError()).isBetween(0.208, 0.209);
    assertThat(recorder.heapBytes()).isBetween(4L * BATCH + 3_600, 4L * BATCH + 83_600);
    new Exact(values).check(leaf);
  }

  @Test
  void aMergeThatSpendsSlackIsSmallWhateverItsParts() {
    List<LatencySummary> parts = new ArrayList<>();
    for (int seed = 0; seed < 64; seed++) {
      long[] values = Streams.EVERY_MAGNITUDE.generate(5_000, new SplittableRandom(seed));
      parts.add(Exact.summarize(LatencySettings.DEFAULT, values));
    }
    LatencySummary root = LatencySummary.merge(parts);

    assertThat(root.tuples()).isLessThan(tuplesAfter(0.02 * 2 / 3, 0.02, root.count()));
    assertThat(root.rankError()).isBetween(0.019_999, 0.02);
    assertThat(LatencySummary.merge(parts, 0.5).rankError()).isBetween(0.016_666, 0.016_667);
    assertThat(LatencySummary.merge(parts, 0).tuples()).isGreaterThan(2 * root.tuples());
  }

  @Test
  void anIdleRecorderHoldsNextToNothing() {
    LatencyRecorder recorder = new LatencyRecorder();
    recorder.add(7);
    recorder.add(4_000_000_000L);
    assertThat(recorder.heapBytes()).isBetween(1L, 64L);
    assertThat(recorder.summarize().heapBytes()).isEqualTo(3 * 24 + 2 * 10);
  }

  /** The caps are checked through heapBytes, so it must miss nothing. */
  @Test
  void heapBytesCountsEveryArray() {
    LatencyRecorder recorder = new LatencyRecorder();
    for (int i = 0; i < 17 * BATCH; i++) {
      recorder.add(1_000);
    }
    recorder.add(LatencySummary.MAX_VALUE);

    long buffer = 4L * BATCH + BATCH;
    long oneCell = 10;
    assertThat(recorder.heapBytes()).isEqualTo(buffer + oneCell + 2 * TUPLE_BYTES);
  }

  private static void checkCaps(Streams stream, double epsilon, int n) {
    long[] values = stream.generate(n, new SplittableRandom(n));
    LatencyRecorder recorder = new LatencyRecorder(new LatencySettings(epsilon, Parts.BOTH));
    for (long value : values) {
      recorder.add(value);
      if (recorder.count() % BATCH == 1) {
        assertThat(recorder.heapBytes()).isLessThanOrEqualTo(heapCap(epsilon, recorder.count()));
      }
    }
    LatencySummary leaf = recorder.summarize();
    int tiers = mostTiers(epsilon, n);
    assertThat(leaf.tuples())
        .isLessThanOrEqualTo(tuplesAfter(tier(epsilon, tiers), tier(epsilon, tiers + 1), n));
    new Exact(values).check(leaf);
  }

  private static long heapCap(double epsilon, long n) {
    long tuples = (long) (80 / epsilon) + 1;
    for (int t = 1; t <= mostTiers(epsilon, n); t++) {
      tuples += 7L * tuplesAfter(tier(epsilon, t - 1), tier(epsilon, t), n) + 1;
    }
    long byBatches = n / BATCH * tuplesAfter(epsilon / 4, epsilon / 2, BATCH) + 1;
    return BUFFER_AND_CELLS + TUPLE_BYTES * Math.min(tuples, byBatches);
  }

  private static int mostTiers(double epsilon, long n) {
    long batchesPerChain = (long) (80 / epsilon) / tuplesAfter(epsilon / 4, epsilon / 2, BATCH) + 1;
    long chains = n / BATCH / batchesPerChain;
    return chains == 0 ? 0 : Long.toOctalString(chains).length();
  }

  private static double tier(double epsilon, int t) {
    return epsilon * (t + 1) / (t + 2);
  }

  /** P(a, b, n): the most tuples left by compressing n values from error a to error b. */
  private static int tuplesAfter(double a, double b, long n) {
    double delta = (b - a) / (1 + a);
    return (int) (2 + 1 / delta + Math.max(0, Math.log(delta * n)) / Math.log1p(delta));
  }
}
