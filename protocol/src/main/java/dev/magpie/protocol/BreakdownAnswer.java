package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of a range that pass a filter, split by up to three keys. The range is described as in
 * a {@link Rollup}. An event that has none of the keys is left out, unless there are no keys.
 *
 * @param foreignEvents at most so many of its events count in the range, and belong to another time
 * @param view the one that gave the answer, or null if the saved events did
 * @param advice if some of the events have expired: the view that would have kept them
 * @param events all rows together, listed or not, have at least so many, and at most {@code
 *     eventsUpper}
 * @param rows the largest first
 * @param unlistedUpper no row that is not listed has more events
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BreakdownAnswer(
    long from,
    long to,
    long startMs,
    long endMs,
    String status,
    long windows,
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rollup.Windows> lateHiddenIn,
    long lateEvents,
    boolean lateEventsExact,
    long foreignEvents,
    long sampledEvents,
    @Nullable String view,
    @Nullable String advice,
    List<String> by,
    long events,
    long eventsUpper,
    List<Row> rows,
    long unlistedUpper)
    implements RangeAnswer {

  /**
   * The events that have the same values.
   *
   * @param labels without the keys that its events lack
   * @param unlistedUnitUpper no unit that is not listed has a larger sum
   */
  public record Row(
      Map<String, String> labels,
      Bounds events,
      Bounds failedEvents,
      List<WindowResult.Percentile> percentiles,
      List<Amounts> amounts,
      @JsonFormat(shape = JsonFormat.Shape.STRING) BigInteger unlistedUnitUpper) {
    Row within(RangeFacts range) {
      return new Row(
          labels,
          range.withLate(events),
          range.withLate(failedEvents),
          percentiles,
          amounts.stream()
              .map(
                  one ->
                      new Amounts(
                          one.unit(), range.withLate(one.sum()), range.withLate(one.failedSum())))
              .toList(),
          range.withLate(new Amounts.Sum(BigInteger.ZERO, unlistedUnitUpper)).upper());
    }
  }

  /** What a view or a scan has found, apart from its range. */
  public record Table(List<String> by, Bounds events, List<Row> rows, long unlistedUpper) {
    /** For the rows of some of so many events, where no other row has more than this. */
    public Table among(long all, long othersUpper) {
      return new Table(by, new Bounds(all, all), rows, Math.max(unlistedUpper, othersUpper));
    }

    /** With only the first rows. */
    public Table top(int count) {
      long unlisted =
          rows.stream().skip(count).mapToLong(row -> row.events.upper()).max().orElse(0);
      return new Table(
          by, events, rows.stream().limit(count).toList(), Math.max(unlistedUpper, unlisted));
    }
  }

  /** Gives every count and sum the bounds that the range allows. */
  public static BreakdownAnswer of(
      RangeFacts range, @Nullable String view, @Nullable String advice, Table table) {
    Bounds events = range.withLate(table.events);
    return new BreakdownAnswer(
        range.from(),
        range.to(),
        range.startMs(),
        range.endMs(),
        range.status(),
        range.windows(),
        range.missing(),
        range.cutShort(),
        range.lateHiddenIn(),
        range.lateEvents(),
        range.lateEventsExact(),
        Math.min(table.events.upper(), range.foreignEvents()),
        range.allSampled(),
        view,
        advice,
        table.by,
        events.lower(),
        events.upper(),
        table.rows.stream().map(row -> row.within(range)).toList(),
        range.withLate(new Bounds(0, table.unlistedUpper)).upper());
  }

  /** Such as {@code p99.9}. */
  public static String nameOf(WindowResult.Percentile percentile) {
    return "p" + BigDecimal.valueOf(percentile.q()).movePointRight(2).toPlainString();
  }

  /**
   * A line for each row, and one more for each further unit. Only a row's first line has its
   * counts, so that a column can be added up.
   */
  public String toCsv(UnaryOperator<String> names) {
    List<String> header = new ArrayList<>(by);
    header.addAll(List.of("events_lower", "events_upper", "failed_lower", "failed_upper"));
    rows.stream()
        .limit(1)
        .flatMap(row -> row.percentiles.stream())
        .map(BreakdownAnswer::nameOf)
        .forEach(p -> header.addAll(List.of(p + "_us", p + "_lower_us", p + "_upper_us")));
    int counted = header.size() - by.size();
    header.addAll(
        List.of("unit", "sum_lower", "sum_upper", "failed_sum_lower", "failed_sum_upper"));
    StringBuilder csv = new StringBuilder(String.join(",", header)).append('\n');
    UnaryOperator<String> cell = name -> name.isEmpty() ? "" : ReplayRows.quoted(names.apply(name));
    for (Row row : rows) {
      StringBuilder values = new StringBuilder();
      by.forEach(key -> values.append(cell.apply(row.labels.getOrDefault(key, ""))).append(','));
      csv.append(values).append(cells(row.events.lower(), row.events.upper()));
      csv.append(cells(row.failedEvents.lower(), row.failedEvents.upper()));
      row.percentiles.forEach(p -> csv.append(cells(p.valueUs(), p.lowerUs(), p.upperUs())));
      csv.append(row.amounts.isEmpty() ? ",,,,\n" : "");
      for (int i = 0; i < row.amounts.size(); i++) {
        Amounts one = row.amounts.get(i);
        csv.append(i == 0 ? "" : values + ",".repeat(counted));
        csv.append(
            cells(
                cell.apply(one.unit()),
                one.sum().lower(),
                one.sum().upper(),
                one.failedSum().lower()));
        csv.append(one.failedSum().upper()).append('\n');
      }
    }
    return csv.toString();
  }

  /** Each with a comma after it. */
  private static String cells(Object... values) {
    return Stream.of(values).map(value -> value + ",").collect(Collectors.joining());
  }
}
