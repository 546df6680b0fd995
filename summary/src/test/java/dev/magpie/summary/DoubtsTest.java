package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DoubtsTest {
  @Test
  void noMerchantHasMoreDoubtsThanIsAllowedForHoweverManyThereAre() {
    Random random = new Random(1);
    Map<String, Long> truth = new HashMap<>();
    List<Doubts> parts = new ArrayList<>();
    for (int part = 0; part < 10; part++) {
      Doubts.Recorder recorder = new Doubts.Recorder();
      for (int i = 0; i < 10_000; i++) {
        String merchant = "m" + (int) Math.pow(5000, random.nextDouble());
        truth.merge(merchant, 1L, Long::sum);
        recorder.add("r" + i % 500, merchant, "api");
      }
      WireWriter out = new WireWriter();
      recorder.summarize().writeTo(out);
      parts.add(Doubts.readFrom(new WireReader(out.toByteArray())));
    }

    Doubts sum = Doubts.sum(parts);

    assertThat(sum.total()).isEqualTo(100_000);
    assertThat(sum.inRegion("r7")).isEqualTo(200);
    assertThat(sum.leastOfSource("other", 5)).isEqualTo(5);
    truth.forEach(
        (merchant, doubts) ->
            assertThat(sum.leastOfMerchant(merchant, 1000 + doubts)).isBetween(1L, 1000L));
  }

  /** Taking out the least or the greatest values moves a percentile furthest. */
  @Test
  void aPercentileHoldsWhicheverValuesAreTakenOut() {
    int count = 40;
    LatencyRecorder recorder = new LatencyRecorder(LatencySettings.DEFAULT);
    for (int value = 1; value <= count; value++) {
      recorder.add(value);
    }
    LatencySummary summary = recorder.summarize();
    for (double q : new double[] {0, 0.07, 0.5, 0.99, 1}) {
      for (int doubtful = 0; doubtful <= count; doubtful++) {
        Percentile bounds = summary.quantile(q, doubtful);
        for (int out = 0; out <= Math.min(doubtful, count - 1); out++) {
          long rank = LatencySummary.rankOf(q, count - out);
          assertThat(List.of(rank, rank + out))
              .allMatch(value -> bounds.lower() <= value && value <= bounds.upper());
        }
      }
    }
  }
}
