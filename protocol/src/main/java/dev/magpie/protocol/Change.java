package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way in which the traffic provably differs from its baseline.
 *
 * @param name of the merchant or the region, or {@link #SOURCES}. A label's reads {@code
 *     endpoint=/refunds}, and that of a view's row {@code network=visa,status=402}
 * @param since the first window that showed it
 * @param usual the baseline's figure: requests in a window, or else what the kind says
 * @param now the same figure now. Of two bounds it is the one that lies nearer to {@code usual}
 * @param window the one that its figures are of. Before 0.7 only a label's change had it
 * @param q only a label's change has this and the rest: the percentile that the figures of {@link
 *     #LABEL_SLOW} are
 * @param events at least so many of that window's events have the label
 * @param amounts of those events
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Change(
    String kind,
    String name,
    long since,
    double usual,
    double now,
    @Nullable Long window,
    @Nullable Double q,
    @Nullable Long events,
    @Nullable List<Amounts> amounts) {
  public static final String MERCHANT_SURGED = "merchant_surged";
  public static final String MERCHANT_VANISHED = "merchant_vanished";

  /** Its figures are the p99 in microseconds. */
  public static final String REGION_SLOW = "region_slow";

  /** Its figures are the share of requests that failed, from 0 to 1. */
  public static final String REGION_FAILING = "region_failing";

  public static final String REGION_SILENT = "region_silent";

  /** Its figures are the sources that report. */
  public static final String SOURCES_SILENT = "sources_silent";

  /** Its figures are the median, the p90 or the p99, in microseconds. */
  public static final String LABEL_SLOW = "label_slow";

  /** Its figures are the share of requests that failed, from 0 to 1. */
  public static final String LABEL_FAILING = "label_failing";

  public static final String LABEL_SURGED = "label_surged";

  /** In the order in which changes are listed. */
  public static final List<String> KINDS =
      List.of(
          REGION_FAILING,
          REGION_SILENT,
          REGION_SLOW,
          SOURCES_SILENT,
          MERCHANT_VANISHED,
          MERCHANT_SURGED,
          LABEL_FAILING,
          LABEL_SLOW,
          LABEL_SURGED);

  /** The name of a change that speaks of all sources together. */
  public static final String SOURCES = "sources";

  /** One that is not a label's. */
  public Change(String kind, String name, long since, double usual, double now) {
    this(kind, name, since, usual, now, null, null, null, null);
  }

  public Change withFiguresOf(long other) {
    return new Change(kind, name, since, usual, now, other, q, events, amounts);
  }
}
