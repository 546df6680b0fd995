package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One bounded answer for a range of windows, both ends included. All of it speaks of what is not
 * missing.
 *
 * @param windows how many of the range's windows have a summary in this answer
 * @param missing in order, and disjoint
 * @param cutShort in order: the windows whose results say so, and those of whose events over 1%
 *     came late. The events that count in them are included
 * @param lateHiddenIn see {@link Lacks}
 * @param lateEvents how many events have their own time in the range, but count in a later window
 * @param lateEventsExact false if that is only a lower bound
 */
public record Rollup(
    long from,
    long to,
    long startMs,
    long endMs,
    String status,
    long windows,
    List<Missing> missing,
    List<Windows> cutShort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Windows> lateHiddenIn,
    long events,
    long redatedEvents,
    long lateEvents,
    boolean lateEventsExact,
    long sampledEvents,
    long failedEvents,
    List<WindowResult.Merchant> topMerchants,
    long unlistedUpper,
    List<WindowResult.Region> regions,
    AllRegions allRegions)
    implements Claims, RangeAnswer {

  /** The latencies of all regions together. Without events, it has no percentiles. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record AllRegions(
      long events, List<WindowResult.Percentile> percentiles, WindowResult.@Nullable Under under) {}

  /** Both ends are included. */
  public record Windows(long from, long to) {
    /** The same windows in order, with runs that touch or overlap as one. */
    public static List<Windows> joined(List<Windows> runs) {
      List<Windows> joined = new ArrayList<>();
      for (Windows run : runs.stream().sorted(Comparator.comparingLong(Windows::from)).toList()) {
        boolean touches = !joined.isEmpty() && joined.get(joined.size() - 1).to + 1 >= run.from;
        Windows first = touches ? joined.remove(joined.size() - 1) : run;
        joined.add(new Windows(first.from, Math.max(first.to, run.to)));
      }
      return List.copyOf(joined);
    }

    public boolean contains(long window) {
      return from <= window && window <= to;
    }

    public String describe() {
      return from == to ? "window " + from : "windows " + from + " to " + to;
    }
  }

  /** Windows that lack the listed shards, or for any other reason are left out whole. */
  public record Missing(long from, long to, String reason, List<Integer> shards) {
    public static final String SHARDS = "shards";
    public static final String BEFORE_FIRST = "before_first";
    public static final String EXPIRED = "expired";
    public static final String NOT_STORED = "not_stored";
    public static final String LOST = "lost";
    public static final String NOT_PUBLISHED = "not_published";
    public static final String NOT_FOLDED = "not_folded";

    public boolean whole() {
      return !reason.equals(SHARDS);
    }

    Missing within(Windows some) {
      return new Missing(some.from, some.to, reason, shards);
    }

    /** Such as {@code windows 7 to 9: expired}. */
    public String describe() {
      return new Windows(from, to).describe()
          + ": "
          + (whole() ? reason.replace('_', ' ') : shards.size() + " shards missing");
    }
  }

  public static String statusOf(List<?> missing) {
    return missing.isEmpty() ? WindowResult.COMPLETE : WindowResult.PARTIAL;
  }
}
