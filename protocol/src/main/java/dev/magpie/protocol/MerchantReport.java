package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The counts of a range's largest merchants in each of its steps, such as days. */
public record MerchantReport(
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rollup.Windows> lateHiddenIn,
    long lateEvents,
    boolean lateEventsExact,
    List<Point> points) {

  /**
   * A step, or a time that is left out, which has no counts.
   *
   * @param status see {@link Lacks#word}; or {@link #REDATED}; or the reason for which the time is
   *     left out
   */
  public record Point(long startMs, long endMs, String status, List<Count> counts) {}

  /** A step that is complete, but where over 1% of a row's events may belong to another time. */
  public static final String REDATED = "redated";

  /** The true count lies in {@code [lower, upper]}. */
  public record Count(String merchant, long lower, long upper) {}

  /** A spreadsheet takes these for a formula, a number, a truth value or a date. */
  private static final Pattern NOT_TEXT =
      Pattern.compile(
          "\\P{L}|(true|false) *$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}*[ ./-]*\\d",
          Pattern.CASE_INSENSITIVE);

  /** What a terminal acts on, and what begins a formula's cell where semicolons divide them. */
  private static final Pattern ACTIVE = Pattern.compile("\\p{Cc}|;(?=[ \"]*[=+@-])");

  /** The name such that neither a spreadsheet nor a terminal acts on it. Most stay as they are. */
  public static String asText(String name) {
    return NOT_TEXT.matcher(name).lookingAt() ? marked(name) : escaped(name);
  }

  /** Likewise, with a spreadsheet's mark for text before any name. */
  public static String marked(String name) {
    return "'" + escaped(name);
  }

  private static String escaped(String name) {
    return ACTIVE
        .matcher(name)
        .replaceAll(found -> "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)));
  }

  /** A point without counts gets one row without a merchant, so that the file shows its gaps. */
  public String toCsv(UnaryOperator<String> names) {
    StringBuilder csv = new StringBuilder("start,end,merchant,lower,upper,status\n");
    Map<String, String> cells = new HashMap<>();
    for (Point point : points) {
      String times = Instant.ofEpochMilli(point.startMs) + "," + Instant.ofEpochMilli(point.endMs);
      List<String> rows =
          point.counts.stream()
              .map(
                  one ->
                      cells.computeIfAbsent(one.merchant, names.andThen(ReplayRows::quoted))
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
