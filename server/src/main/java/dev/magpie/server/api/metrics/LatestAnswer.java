package dev.magpie.server.api.metrics;

import dev.magpie.protocol.WindowResult;
import java.util.Set;

/** A result as gauges. They are the same on every node that knows the same window. */
public final class LatestAnswer {
  /**
   * Once the next result is this late, the figures are withdrawn. A graph then shows a gap, where a
   * flat line would pass for steady traffic.
   */
  static final long STALE_MS = 30_000;

  private LatestAnswer() {}

  /**
   * Writes no more than the largest {@code merchants}, each of which makes four series.
   *
   * @param regions the registered ones, so that one which falls silent has 0 events and keeps its
   *     series
   * @param overdueMs how long ago the grace of the window after this one ended
   */
  public static void write(
      Page page, WindowResult result, Set<String> regions, int merchants, long overdueMs) {
    page.gauge(
        "window_end_timestamp_seconds",
        "When the window ended that these figures speak of.",
        result.endMs() / 1e3);
    if (overdueMs > STALE_MS) {
      return;
    }
    page.gauge(
        "window_length_seconds", "The window's length.", (result.endMs() - result.startMs()) / 1e3);
    page.flag("window_complete", "Whether the result has every shard.", result.complete());
    page.gauge(
        "window_missing_shards", "Shards that the result lacks.", result.missingShards().size());
    page.flag(
        "window_cut_short",
        "Whether the window closed without events that were known or assumed to be coming.",
        result.cutShort());
    if (result.sources() != null) {
      write(page, result.sources());
    }
    page.gauge("window_events", "Events in the result, exactly.", result.events());
    page.gauge(
        "window_redated_events",
        "Events in the result that were dated outside the open windows.",
        result.redatedEvents());
    page.gauge(
        "window_sampled_events",
        "Spans in the result that were sampled, and so stand for more requests.",
        result.sampledEvents());
    page.gauge(
        "window_doubtful_events",
        "Spans in the result that may repeat a request.",
        result.doubtfulEvents());
    page.gauge(
        "window_failed_events",
        "Events in the result that failed, exactly.",
        result.failedEvents());
    long unlistedUpper = result.unlistedUpper();
    for (int rank = 0; rank < result.topMerchants().size(); rank++) {
      WindowResult.Merchant merchant = result.topMerchants().get(rank);
      if (rank < merchants) {
        write(page, merchant);
      } else {
        unlistedUpper = Math.max(unlistedUpper, merchant.upper());
      }
    }
    page.gauge(
        "window_unlisted_events_upper",
        "No merchant without a series has more events than this.",
        unlistedUpper);
    result.regionsWith(regions).forEach(region -> write(page, region));
    IncidentGauges.write(page, result);
  }

  private static void write(Page page, WindowResult.Sources sources) {
    page.gauge(
        "window_sources_reporting", "Sources with events in the window.", sources.reporting());
    page.gauge(
        "window_sources_behind",
        "Sources that were still awaited when it closed.",
        sources.behind());
    for (String name : sources.behindNames()) {
      page.flag(
          "window_source_behind", "The largest of those sources, by name.", true, "source", name);
    }
  }

  private static void write(Page page, WindowResult.Merchant merchant) {
    String[] name = {"merchant", merchant.merchant()};
    page.gauge("merchant_events", "A top merchant's events in the window.", merchant.count(), name);
    page.gauge("merchant_events_lower", "Its true count is at least this.", merchant.lower(), name);
    page.gauge("merchant_events_upper", "Its true count is at most this.", merchant.upper(), name);
    page.flag(
        "merchant_certain", "Whether it is proven to be in the top 100.", merchant.certain(), name);
  }

  private static void write(Page page, WindowResult.Region region) {
    String[] name = {"region", region.region()};
    page.gauge("region_events", "A region's events in the window, exactly.", region.events(), name);
    page.gauge(
        "region_failed_events",
        "A region's events in the window that failed, exactly.",
        region.failedEvents(),
        name);
    for (WindowResult.Percentile each : region.percentiles()) {
      // Prometheus keeps the label "quantile" for summaries.
      String[] labels = {"region", region.region(), "q", Double.toString(each.q())};
      page.gauge(
          "region_latency_seconds",
          "A region's latency at the quantile q.",
          each.valueUs() / 1e6,
          labels);
      page.gauge(
          "region_latency_lower_seconds",
          "The true quantile is at least this.",
          each.lowerUs() / 1e6,
          labels);
      page.gauge(
          "region_latency_upper_seconds",
          "The true quantile is at most this.",
          each.upperUs() / 1e6,
          labels);
    }
  }
}
