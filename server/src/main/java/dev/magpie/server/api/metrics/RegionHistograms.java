package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.history.rollup.LatencyBuckets;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Each region's latencies as a Prometheus histogram, from the first scrape on. It reads the stored
 * summaries only when scraped, and counts each window at most once. Thread-safe.
 */
public final class RegionHistograms {
  /** Of published windows, both ends included. */
  public interface Source {
    CompletableFuture<LatencyBuckets> read(long from, long to);
  }

  /** Each makes 13 series. */
  private static final int MAX_REGIONS = 256;

  private final Source source;
  private final LatencyBuckets totals = new LatencyBuckets(new TreeMap<>());
  private long countedThrough = Long.MIN_VALUE;
  private boolean reading;

  public RegionHistograms(Source source) {
    this.source = source;
  }

  /** Never fails, and waits for a second at most. What fails is read at the next scrape. */
  public synchronized CompletableFuture<?> catchUp(long oldest, long newest) {
    if (reading || newest < oldest || newest <= countedThrough) {
      return completedFuture(null);
    }
    reading = true;
    long from =
        countedThrough == Long.MIN_VALUE
            ? newest
            : Math.max(countedThrough, newest - ResultTally.MOST_PER_SCRAPE) + 1;
    return completedFuture(from)
        .thenCompose(first -> source.read(first, newest))
        .thenAccept(buckets -> add(buckets, newest))
        .whenComplete((done, failure) -> endReading())
        .copy()
        .orTimeout(1, SECONDS)
        .exceptionally(unreadable -> null);
  }

  private synchronized void add(LatencyBuckets more, long through) {
    countedThrough = through;
    more.byRegion()
        .forEach(
            (region, counts) -> {
              if (totals.byRegion().size() < MAX_REGIONS || totals.byRegion().containsKey(region)) {
                totals.add(region, counts);
              }
            });
  }

  private synchronized void endReading() {
    reading = false;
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
