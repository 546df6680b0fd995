package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rollup.Windows> lateHiddenIn,
    long lateEvents,
    boolean lateEventsExact,
    long step,
    List<Point> points,
    List<RegionEvents> regionEvents,
    @Nullable String view)
    implements RangeAnswer {

  /** One count for each point, so 0 where the region was silent and the point does not list it. */
  public record RegionEvents(String region, List<Long> events) {}

  /** The upper bounds are given only where a view cannot tell the exact numbers. */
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
      @Nullable Long eventsUpper,
      @Nullable Long failedEventsUpper) {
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
          null,
          null);
    }

    /**
     * Of a view's table by no key. A view knows no redated events.
     *
     * @param byRegion exact rows, or none
     */
    static Point of(
        RangeFacts range,
        BreakdownAnswer.Table all,
        Bounds failed,
        List<BreakdownAnswer.Row> byRegion) {
      BreakdownAnswer.Row row = all.rows().isEmpty() ? null : all.rows().get(0);
      Bounds events = range.withLate(all.events());
      Bounds failures = range.withLate(failed);

      return new Point(
          range.from(),
          range.to(),
          range.startMs(),
          range.endMs(),
          range.status(),
          !range.cutShort().isEmpty(),
          events.lower(),
          0,
          range.lateEvents(),
          range.sampledEvents(),
          failures.lower(),
          byRegion.stream()
              .map(
                  region ->
                      new WindowResult.Region(
                          Objects.requireNonNull(region.labels().get(Conditions.REGION)),
                          region.events().lower(),
                          region.failedEvents().lower(),
                          null,
                          region.percentiles(),
                          null,
                          Math.min(range.doubtfulEvents(), region.events().lower())))
              .sorted(Comparator.comparing(WindowResult.Region::region))
              .toList(),
          new Rollup.AllRegions(events.lower(), row == null ? List.of() : row.percentiles(), null),
          upperOf(events),
          upperOf(failures));
    }

    private static @Nullable Long upperOf(Bounds count) {
      return count.agree() ? null : count.upper();
    }
  }

  /** A point that was worked out by itself, and what its answer says of its windows. */
  public record Piece(Point point, RangeAnswer range) {
    public static Piece of(QueryAnswer found) {
      return new Piece(Point.of(found), found);
    }

    public static Piece of(
        RangeFacts range,
        BreakdownAnswer.Table all,
        Bounds failed,
        List<BreakdownAnswer.Row> byRegion) {
      return new Piece(Point.of(range, all, failed, byRegion), range);
    }

    /** Then it has no point. */
    public boolean hasExpired() {
      return range
          .missing()
          .equals(
              List.of(
                  new Rollup.Missing(range.from(), range.to(), Rollup.Missing.EXPIRED, List.of())));
    }
  }

  /**
   * A range, cut into the windows of each point. What those lack, only their pieces can tell.
   *
   * @param outside it lacks the windows that are in no point
   */
  public record Steps(RangeFacts outside, long step, List<Rollup.Windows> points) {}

  /** Joins the pieces of a series with conditions. */
  public static Series of(
      RangeFacts outside,
      long step,
      List<Piece> pieces,
      Function<List<Point>, List<RegionEvents>> regionEventsOf,
      @Nullable String view) {
    List<RangeAnswer> ranges = pieces.stream().map(Piece::range).toList();
    List<Point> points =
        pieces.stream().filter(one -> !one.hasExpired()).map(Piece::point).toList();
    RangeFacts whole =
        outside.lacking(ranges.stream().flatMap(one -> one.missing().stream()).toList());
    return new Series(
        whole.from(),
        whole.to(),
        whole.startMs(),
        whole.endMs(),
        whole.status(),
        whole.windows(),
        whole.missing(),
        Rollup.Windows.joined(ranges.stream().flatMap(one -> one.cutShort().stream()).toList()),
        Rollup.Windows.joined(ranges.stream().flatMap(one -> one.lateHiddenIn().stream()).toList()),
        ranges.stream().mapToLong(RangeAnswer::lateEvents).sum(),
        ranges.stream().allMatch(RangeAnswer::lateEventsExact)
            && !whole.lacks(Rollup.Missing.EXPIRED),
        step,
        points,
        regionEventsOf.apply(points),
        view);
  }
}
