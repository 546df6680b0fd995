package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Totals and percentiles over time, with the range described as in a {@link Rollup}.
 *
 * @param regionEvents each region that has events in the range, by name
 * @param step the windows in a point. The first and the last point may have fewer
 * @param view the one that gave the points of a series with conditions
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Series(
    long from,
    long to,
    long startMs,
    long endMs,
    String status,
    long windows,
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    long lateEvents,
    boolean lateEventsExact,
    long step,
    List<Point> points,
    List<RegionEvents> regionEvents,
    @Nullable String view) {
  /** One count for each point, so 0 where the region was silent and the point does not list it. */
  public record RegionEvents(String region, List<Long> events) {}

  /** {@code eventsUpper} is given only where a view cannot tell the exact number. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Point(
      long from,
      long to,
      long startMs,
      long endMs,
      String status,
      boolean cutShort,
      long events,
      long redatedEvents,
      long lateEvents,
      long sampledEvents,
      long failedEvents,
      List<WindowResult.Region> regions,
      Rollup.AllRegions allRegions,
      @Nullable Long eventsUpper) {
    /** Of a query about the point's windows. */
    static Point of(QueryAnswer found) {
      return new Point(
          found.from(),
          found.to(),
          found.startMs(),
          found.endMs(),
          found.status(),
          !found.cutShort().isEmpty(),
          found.events(),
          found.redatedEvents(),
          found.lateEvents(),
          found.sampledEvents(),
          found.failedEvents(),
          found.regions(),
          found.allRegions(),
          null);
    }

    /** Of a view's breakdown by no key, and its rows by region. A view knows no redated events. */
    static Point of(BreakdownAnswer all, List<BreakdownAnswer.Row> byRegion) {
      BreakdownAnswer.Row row = all.rows().isEmpty() ? null : all.rows().get(0);
      return new Point(
          all.from(),
          all.to(),
          all.startMs(),
          all.endMs(),
          all.status(),
          !all.cutShort().isEmpty(),
          all.events(),
          0,
          all.lateEvents(),
          all.sampledEvents(),
          row == null ? 0 : row.failedEvents().lower(),
          byRegion.stream()
              .map(
                  region ->
                      new WindowResult.Region(
                          Objects.requireNonNull(region.labels().get(Conditions.REGION)),
                          region.events().lower(),
                          region.failedEvents().lower(),
                          region.percentiles()))
              .sorted(Comparator.comparing(WindowResult.Region::region))
              .toList(),
          new Rollup.AllRegions(all.events(), row == null ? List.of() : row.percentiles(), null),
          all.eventsUpper() > all.events() ? all.eventsUpper() : null);
    }
  }

  /** A point that was worked out by itself, and what its windows lack. */
  public record Piece(Point point, Lacks lacks, boolean lateEventsExact) {
    public static Piece of(QueryAnswer found) {
      return new Piece(
          Point.of(found), new Lacks(found.missing(), found.cutShort()), found.lateEventsExact());
    }

    public static Piece of(BreakdownAnswer all, List<BreakdownAnswer.Row> byRegion) {
      return new Piece(Point.of(all, byRegion), all.lacks(), all.lateEventsExact());
    }
  }

  /** Joins the pieces of a series with conditions, one for each of the range's points. */
  public static Series of(
      RangeFacts.Stepped range,
      List<Piece> pieces,
      List<RegionEvents> regionEvents,
      @Nullable String view) {
    RangeFacts whole =
        range
            .whole()
            .lacking(pieces.stream().flatMap(one -> one.lacks.missing().stream()).toList());
    return new Series(
        whole.from(),
        whole.to(),
        whole.startMs(),
        whole.endMs(),
        whole.status(),
        whole.windows(),
        whole.missing(),
        Rollup.Windows.joined(
            pieces.stream().flatMap(one -> one.lacks.cutShort().stream()).toList()),
        pieces.stream().mapToLong(one -> one.point.lateEvents).sum(),
        pieces.stream().allMatch(Piece::lateEventsExact) && !whole.lacks(Rollup.Missing.EXPIRED),
        range.step(),
        pieces.stream().map(Piece::point).toList(),
        regionEvents,
        view);
  }
}
