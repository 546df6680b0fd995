package dev.magpie.summary.view;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.Percentile;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/**
 * The events that pass a question's conditions, split by its keys. An event that has none of those
 * keys is left out, unless there are none. All bounds hold for the windows and shards outside the
 * gaps.
 *
 * @param rows the one with the most counted events first
 * @param unlistedUpper no row that is not listed has more events
 */
public record Breakdown(
    List<Gap> gaps,
    CountBounds events,
    CountBounds failedEvents,
    List<Row> rows,
    long unlistedUpper) {
  /**
   * An objective's row has no percentiles or amounts, and only it has slow and bad events.
   *
   * @param labels its value for each of the question's keys, without those that its events lack
   * @param badEvents those that were slow, or failed, or both
   * @param amounts in the order of their units
   * @param unlistedUnitUpper no unit that is not listed has a larger sum
   */
  public record Row(
      Map<String, String> labels,
      CountBounds events,
      CountBounds failedEvents,
      long slowEvents,
      long badEvents,
      List<Percentile> percentiles,
      List<Amounts> amounts,
      BigInteger unlistedUnitUpper) {}

  /** The amounts in one unit, of all of a row's events and of those that failed. */
  public record Amounts(String unit, SumBounds sum, SumBounds failedSum) {}

  /** A true sum lies in {@code [lower, upper]}. */
  public record SumBounds(BigInteger lower, BigInteger upper) {}
}
