package dev.magpie.server.api.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.history.rollup.LatencyBuckets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegionHistogramsTest {
  /** Each window has one event in each of the twelve buckets. The read up to window 6 fails. */
  @Test
  void eachWindowSinceTheFirstScrapeCountsOnce() {
    RegionHistograms histograms =
        new RegionHistograms(
            (from, to) -> {
              if (to == 6) {
                throw Refusal.unavailable("storage is away");
              }
              List<Long> counts =
                  LongStream.rangeClosed(1, 12).map(n -> n * (to - from + 1)).boxed().toList();
              return completedFuture(new LatencyBuckets(Map.of("eu", counts, "retired", counts)));
            });
    LongStream.of(4, 4, 6, 7, 7).forEach(newest -> histograms.catchUp(0, newest).join());

    Page page = new Page();
    histograms.writeTo(page, Set.of("eu"));
    assertThat(new String(page.toBytes(), UTF_8))
        .contains(
            "magpie_region_duration_seconds_bucket{region=\"eu\",le=\"0.01\"} 8\n",
            "magpie_region_duration_seconds_bucket{region=\"eu\",le=\"+Inf\"} 48\n",
            "magpie_region_duration_seconds_count{region=\"eu\"} 48\n")
        .doesNotContain("retired");
  }
}
