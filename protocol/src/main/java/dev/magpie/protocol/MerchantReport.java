package dev.magpie.protocol;

import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;

/** The counts of a range's largest merchants in each of its steps, such as days. */
public record MerchantReport(
    List<Rollup.Missing> missing, List<Rollup.Windows> cutShort, List<Point> points) {

  /**
   * A step, or a time that is left out, which has no counts.
   *
   * @param status {@code complete}, {@code partial}, {@code cut_short} or {@code sampled}; or the
   *     reason for which the time is left out
   */
  public record Point(long startMs, long endMs, String status, List<Count> counts) {}

  /** The true count lies in {@code [lower, upper]}. */
  public record Count(String merchant, long lower, long upper) {}

  /** A point without counts gets one row without a merchant, so that the file shows its gaps. */
  public String toCsv(UnaryOperator<String> names) {
    StringBuilder csv = new StringBuilder("start,end,merchant,lower,upper,status\n");
    for (Point point : points) {
      String times = Instant.ofEpochMilli(point.startMs) + "," + Instant.ofEpochMilli(point.endMs);
      List<String> rows =
          point.counts.stream()
              .map(
                  one ->
                      ReplayRows.quoted(names.apply(one.merchant))
                          + ","
                          + one.lower
                          + ","
                          + one.upper)
              .toList();
      for (String row : rows.isEmpty() ? List.of(",,") : rows) {
        csv.append(String.join(",", times, row, point.status)).append('\n');
      }
    }
    return csv.toString();
  }
}
