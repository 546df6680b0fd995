package dev.magpie.protocol;

import java.util.List;

/** A window's published answer. All of it speaks of the shards that are not missing. */
public record WindowResult(
    long window,
    long startMs,
    long endMs,
    String status,
    List<Integer> missingShards,
    long events,
    long redatedEvents,
    List<Merchant> topMerchants,
    long unlistedUpper,
    List<Region> regions,
    Fold fold) {
  public static final String COMPLETE = "complete";
  public static final String PARTIAL = "partial";
  public static final int TOP = 100;
  public static final List<Double> QUANTILES = List.of(0.5, 0.99, 0.999);

  /** {@code certain} proves that fewer than 100 other merchants have a larger true count. */
  public record Merchant(String merchant, long count, long lower, long upper, boolean certain) {}

  public record Region(String region, long events, List<Percentile> percentiles) {}

  /** The ceil(q·n)-th smallest latency lies in {@code [lowerUs, upperUs]}. */
  public record Percentile(double q, long valueUs, long lowerUs, long upperUs) {}

  public record Fold(Tree counters, Tree latency) {}

  public record Tree(String shape, int depth) {}

  public boolean complete() {
    return status.equals(COMPLETE);
  }
}
