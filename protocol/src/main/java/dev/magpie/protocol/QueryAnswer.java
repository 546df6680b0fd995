package dev.magpie.protocol;

import java.util.List;

/**
 * What a {@link Rollup} says, but of the saved events that pass an {@link EventFilter}, and with
 * their top sources.
 *
 * @param unlistedSourceUpper no source that is not listed has more events
 */
public record QueryAnswer(
    long from,
    long to,
    long startMs,
    long endMs,
    String status,
    long windows,
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    long events,
    long redatedEvents,
    long lateEvents,
    boolean lateEventsExact,
    long sampledEvents,
    long failedEvents,
    List<WindowResult.Merchant> topMerchants,
    long unlistedUpper,
    List<Source> topSources,
    long unlistedSourceUpper,
    List<WindowResult.Region> regions,
    Rollup.AllRegions allRegions)
    implements Claims {

  /** {@code certain} proves that fewer than 100 other sources have a larger true count. */
  public record Source(String source, long count, long lower, long upper, boolean certain) {}
}
