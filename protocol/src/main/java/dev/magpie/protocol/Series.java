package dev.magpie.protocol;

import java.util.List;

/**
 * Totals and percentiles over time, with the range described as in a {@link Rollup}.
 *
 * @param regionEvents each region that has events in the range, by name
 * @param step the windows in a point. The first and the last point may have fewer
 */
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
    List<RegionEvents> regionEvents) {
  /** One count for each point, so 0 where the region was silent and the point does not list it. */
  public record RegionEvents(String region, List<Long> events) {}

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
      Rollup.AllRegions allRegions) {}
}
