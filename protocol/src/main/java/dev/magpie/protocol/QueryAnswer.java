package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rollup.Windows> lateHiddenIn,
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
    implements Claims, RangeAnswer {

  /** {@code certain} proves that fewer than 100 other sources have a larger true count. */
  public record Source(String source, long count, long lower, long upper, boolean certain) {}
}
