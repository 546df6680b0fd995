package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * One merchant's count over a range of windows, with the range described as in a {@link Rollup}.
 * Each true count lies in {@code [lower, upper]}; {@code count} is what was really counted.
 *
 * @param lateEvents the merchant's own. Each {@code upper} also covers those that may be its own
 * @param foreignEvents at most so many of its events count here, and belong to another time
 * @param step the windows in a point. The first and the last point may have fewer
 */
public record MerchantHistory(
    String merchant,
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
    long step,
    long count,
    long lower,
    long upper,
    List<Point> points)
    implements RangeAnswer {
  /** {@code events} is the exact number of all merchants' events. */
  public record Point(
      long from,
      long to,
      long startMs,
      long endMs,
      String status,
      boolean cutShort,
      long events,
      long sampledEvents,
      long lateEvents,
      long count,
      long lower,
      long upper) {}
}
