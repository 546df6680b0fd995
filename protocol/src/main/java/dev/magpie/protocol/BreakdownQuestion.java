package dev.magpie.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a breakdown asks, apart from its range.
 *
 * @param by up to three keys
 * @param top the most rows to list
 * @param fromEvents asks for a scan of the saved events, even if a view fits
 */
public record BreakdownQuestion(List<String> by, EventFilter filter, int top, boolean fromEvents) {
  public static final int MAX_KEYS = 3;

  /** A scan is exact up to so many rows. */
  public static final int MAX_ROWS = 4096;

  public BreakdownQuestion {
    by = List.copyOf(by);
    by.forEach(key -> Conditions.checkKey("by", key));
    if (by.size() > MAX_KEYS || Set.copyOf(by).size() < by.size()) {
      throw Refusal.invalid("by", "takes at most " + MAX_KEYS + " keys, and each once");
    }
    if (top < 1 || top > MAX_ROWS) {
      throw Refusal.invalid("top", "must be 1 to " + MAX_ROWS);
    }
  }

  /** All rows, from wherever they are kept. */
  public BreakdownQuestion(List<String> by, EventFilter filter) {
    this(by, filter, MAX_ROWS, false);
  }

  /** Views know neither an event's own time, nor which latencies and amounts failed. */
  public boolean mayUseView() {
    return !fromEvents
        && filter.failed() == null
        && filter.minLatencyUs() == null
        && !filter.datedByEvent();
  }

  /** Whether its rows may be as many as all the merchants. */
  public boolean splitsAllMerchants() {
    return by.contains(Conditions.MERCHANT)
        && !filter.conditions().containsKey(Conditions.MERCHANT);
  }

  /** The answer of a scan. Refuses a range of which no event is left. */
  public BreakdownAnswer answerOf(RangeFacts range, BreakdownAnswer.Table table) {
    refuseIfExpired(range.windows(), range.missing());
    return BreakdownAnswer.of(
        range, null, range.lacks(Rollup.Missing.EXPIRED) ? advice() : null, table);
  }

  /** Throws if a scan has found no window, and some have expired. */
  public void refuseIfExpired(long windows, List<Rollup.Missing> missing) {
    if (windows == 0
        && missing.stream().anyMatch(run -> run.reason().equals(Rollup.Missing.EXPIRED))) {
      throw new Refusal(
          Refusal.EXPIRED, "from", "the range's events have expired, and " + advice());
    }
  }

  /** What to tell a user for whom neither a view nor the saved events have the answer. */
  public String advice() {
    if (!mayUseView()) {
      return "no view can take failed, min_latency_us, under_us, dated=event or from_events";
    }
    Map<String, Set<String>> where = filter.conditions();
    return Stream.concat(
            Stream.of("--by " + String.join(",", by)).filter(option -> !by.isEmpty()),
            Conditions.texts(where).stream().map(text -> "--where " + quoted(text)))
        .collect(Collectors.joining(" ", "this view would keep it: magpie view add NAME ", ""));
  }

  private static String quoted(String text) {
    return text.matches("[\\w=/.:@+-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  /** For a URL's query, each with its ampersand before it. */
  public String toParameters() {
    return (by.isEmpty() ? "" : "&by=" + String.join(",", by))
        + filter.toParameters()
        + (top == MAX_ROWS ? "" : "&top=" + top)
        + (fromEvents ? "&from_events=true" : "");
  }
}
