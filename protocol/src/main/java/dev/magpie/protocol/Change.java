package dev.magpie.protocol;

import java.util.List;

/**
 * One way in which the traffic provably differs from its baseline.
 *
 * @param name of the merchant or the region, or {@link #SOURCES}
 * @param since the first window that showed it
 * @param usual the baseline's figure: requests in a window, or else what the kind says
 * @param now the same figure now. Of two bounds it is the one that lies nearer to {@code usual}
 */
public record Change(String kind, String name, long since, double usual, double now) {
  public static final String MERCHANT_SURGED = "merchant_surged";
  public static final String MERCHANT_VANISHED = "merchant_vanished";

  /** Its figures are the p99 in microseconds. */
  public static final String REGION_SLOW = "region_slow";

  /** Its figures are the share of requests that failed, from 0 to 1. */
  public static final String REGION_FAILING = "region_failing";

  public static final String REGION_SILENT = "region_silent";

  /** Its figures are the sources that report. */
  public static final String SOURCES_SILENT = "sources_silent";

  /** In the order in which changes are listed. */
  public static final List<String> KINDS =
      List.of(
          REGION_FAILING,
          REGION_SILENT,
          REGION_SLOW,
          SOURCES_SILENT,
          MERCHANT_VANISHED,
          MERCHANT_SURGED);

  /** The name of a change that speaks of all sources together. */
  public static final String SOURCES = "sources";
}
