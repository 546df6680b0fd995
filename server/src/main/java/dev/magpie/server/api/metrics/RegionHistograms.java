package dev.magpie.server.api.metrics;

import dev.magpie.server.history.rollup.LatencyBuckets;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Each region's latencies as a Prometheus histogram, from the first scrape on. Thread-safe. */
public final class RegionHistograms extends RunningTotals<LatencyBuckets> {
  /** Each makes 13 series. */
  private static final int MAX_REGIONS = 256;

  private final LatencyBuckets totals = new LatencyBuckets(new TreeMap<>());

  public RegionHistograms(Source<LatencyBuckets> source) {
    super(source);
  }

  @Override
  synchronized long add(LatencyBuckets more, long from, long to) {
    more.byRegion()
        .forEach(
            (region, counts) -> {
              if (totals.byRegion().size() < MAX_REGIONS || totals.byRegion().containsKey(region)) {
                totals.add(region, counts);
              }
            });
    return to;
  }

  /** Forgets the regions that are no longer registered. */
  public synchronized void writeTo(Page page, Set<String> registered) {
    totals.byRegion().keySet().retainAll(registered);
    HistogramSnapshot.Builder all =
        HistogramSnapshot.builder()
            .name("magpie_region_duration_seconds")
            .help("The latencies of a region's events.");
    totals
        .byRegion()
        .forEach(
            (region, counts) ->
                all.dataPoint(
                    HistogramDataPointSnapshot.builder()
                        .labels(Labels.of("region", region))
                        .classicHistogramBuckets(bucketsOf(counts))
                        .build()));
    page.add(all.build());
  }

  private static ClassicHistogramBuckets bucketsOf(List<Long> cumulative) {
    List<Integer> limitsMs = LatencyBuckets.LIMITS_MS;
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    for (int i = 0; i < cumulative.size(); i++) {
      buckets.bucket(
          i < limitsMs.size() ? limitsMs.get(i) / 1e3 : Double.POSITIVE_INFINITY,
          cumulative.get(i) - (i == 0 ? 0 : cumulative.get(i - 1)));
    }
    return buckets.build();
  }
}
