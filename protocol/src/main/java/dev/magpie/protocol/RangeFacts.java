package dev.magpie.protocol;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The doubt of some windows, whatever is counted in them. It is worked out once, and every answer
 * takes its gaps, marks and bounds from here. The fields that a {@link Rollup} has mean the same.
 *
 * <p>The counts of events are upper bounds, for those that the question may be about. An event that
 * has both its own time and its window within these windows is in none of them.
 *
 * @param uncountedEvents they have their own time in these windows, and count after them
 * @param earlyEvents likewise, and count before them
 * @param foreignEvents they count in these windows, and have their own time outside them
 * @param sampledElsewhere those of the uncounted and early ones that may be sampled spans
 * @param doubtfulEvents they may tell of the same request as another
 * @param bounded whether those counts cover all that {@code cutShort} and {@code lateHiddenIn}
 *     stand for
 */
public record RangeFacts(
    long from,
    long to,
    long startMs,
    long endMs,
    List<Missing> missing,
    List<Windows> cutShort,
    List<Windows> lateHiddenIn,
    long lateEvents,
    boolean lateEventsExact,
    long uncountedEvents,
    long earlyEvents,
    long foreignEvents,
    long sampledEvents,
    long sampledElsewhere,
    long doubtfulEvents,
    boolean bounded)
    implements RangeAnswer {

  /** A node of 0.6 leaves out what it does not know, so its facts are not {@code bounded}. */
  public RangeFacts {
    lateHiddenIn = Objects.requireNonNullElse(lateHiddenIn, List.of());
  }

  /**
   * A range and its steps.
   *
   * @param step the windows in a point. The first and the last point may have fewer
   * @param points in order, of the windows that are kept
   */
  public record Stepped(RangeFacts whole, long step, List<RangeFacts> points) {
    /** The whole, with only those gaps that lie in no point. */
    public RangeFacts outsidePoints() {
      long first = points.isEmpty() ? whole.to + 1 : points.get(0).from;
      long last = points.isEmpty() ? whole.to : points.get(points.size() - 1).to;
      List<Missing> outside =
          whole.missing.stream().filter(run -> run.to() < first || run.from() > last).toList();
      return whole.with(outside, List.of(), 0, false, false);
    }

    /** For an answer that has figures for each point, and for the whole. */
    public Lacks lacks() {
      return new Lacks(
          whole.missing,
          whole.cutShort,
          Windows.joined(
              Stream.concat(Stream.of(whole), points.stream())
                  .flatMap(one -> one.lateHiddenIn.stream())
                  .toList()));
    }
  }

  /** Of windows that nobody has read yet, so that nothing is proved. */
  public static RangeFacts unread(Layout layout, long from, long to, List<Missing> missing) {
    return new RangeFacts(
        from,
        to,
        layout.startOf(from),
        layout.endOf(to),
        missing,
        List.of(),
        List.of(),
        0,
        false,
        0,
        0,
        0,
        0,
        0,
        0,
        false);
  }

  public String status() {
    return Rollup.statusOf(missing);
  }

  /** How many of the windows are not left out whole. */
  public long windows() {
    return to
        + 1
        - from
        - missing.stream().filter(Missing::whole).mapToLong(run -> run.to() - run.from() + 1).sum();
  }

  /** Whether some windows are left out for this reason. */
  public boolean lacks(String reason) {
    return missing.stream().anyMatch(run -> run.reason().equals(reason));
  }

  /** Whether {@link #byOwnTime} holds. Otherwise any number of requests may be hidden. */
  public boolean provesBounds() {
    return bounded && missing.isEmpty() && allSampled() == 0;
  }

  /** At most so many sampled spans count in these windows, or belong to them. */
  public long allSampled() {
    return sampledEvents + sampledElsewhere;
  }

  /** The requests whose own time lies here, of a kind of which so many events count here. */
  public Bounds byOwnTime(long counted) {
    return new Bounds(
        Math.max(0, counted - doubtfulEvents - foreignEvents),
        counted + uncountedEvents + earlyEvents);
  }

  /** The requests that count here, with room for those that came late and count afterwards. */
  public Bounds withLate(Bounds counted) {
    return new Bounds(
        Math.max(0, counted.lower() - doubtfulEvents), counted.upper() + uncountedEvents);
  }

  /** The same for their amounts. An event that nobody has read may have the largest. */
  public Amounts.Sum withLate(Amounts.Sum counted) {
    return new Amounts.Sum(
        counted.lower().subtract(mostOf(doubtfulEvents)).max(BigInteger.ZERO),
        counted.upper().add(mostOf(uncountedEvents)));
  }

  private static BigInteger mostOf(long events) {
    return BigInteger.valueOf(events).multiply(BigInteger.valueOf(Amount.LIMIT - 1));
  }

  /** With these gaps too. A window that both leave out whole keeps its reason. */
  public RangeFacts lacking(List<Missing> more) {
    return with(join(more), cutShort, lateEvents, lateEventsExact, bounded);
  }

  /**
   * For a view's answer. A window that only the view has is included, and is not shown to be whole.
   *
   * @param gaps the view's own
   * @param isFiltered a view cannot tell which late events pass a filter
   */
  public RangeFacts ofView(List<Missing> gaps, boolean isFiltered) {
    List<Missing> left = new ArrayList<>();
    List<Windows> marks = new ArrayList<>();
    for (Windows run : runsWith(gaps)) {
      at(missing, run.from())
          .forEach(
              gap -> {
                if (List.of(Missing.NOT_STORED, Missing.LOST).contains(gap.reason())
                    && at(gaps, run.from()).noneMatch(Missing::whole)) {
                  marks.add(run);
                } else {
                  append(left, gap.within(run));
                }
              });
    }
    return with(
            left,
            Windows.joined(Stream.concat(cutShort.stream(), marks.stream()).toList()),
            isFiltered ? 0 : lateEvents,
            lateEventsExact && !(isFiltered && lateEvents > 0),
            bounded && marks.isEmpty())
        .lacking(gaps);
  }

  /** For an answer of which only so many events are known to pass its filter. All late ones may. */
  public RangeFacts judgedBy(long counted) {
    if (!cutShort.isEmpty() || uncountedEvents <= counted / 99) {
      return this;
    }
    return with(missing, included(), lateEvents, lateEventsExact, bounded);
  }

  /** The windows that a view with these gaps has counted, in order. */
  public List<Windows> includedDespite(List<Missing> gaps) {
    return ofView(gaps, false).included();
  }

  private List<Windows> included() {
    return Windows.joined(
        runsWith(List.of()).stream()
            .filter(run -> at(missing, run.from()).noneMatch(Missing::whole))
            .toList());
  }

  /** For an answer that has counted at most so many of the foreign events. */
  public RangeFacts withForeignAtMost(long events) {
    return new RangeFacts(
        from,
        to,
        startMs,
        endMs,
        missing,
        cutShort,
        lateHiddenIn,
        lateEvents,
        lateEventsExact,
        uncountedEvents,
        earlyEvents,
        Math.min(foreignEvents, events),
        sampledEvents,
        sampledElsewhere,
        doubtfulEvents,
        bounded);
  }

  /** A view's gaps, but for the windows that were published without any of so many shards. */
  public List<Missing> unexplained(List<Missing> gaps, int allShards) {
    List<Missing> left = new ArrayList<>();
    for (Windows run : runsWith(gaps)) {
      if (at(missing, run.from()).noneMatch(gap -> gap.shards().size() == allShards)) {
        at(gaps, run.from()).forEach(gap -> append(left, gap.within(run)));
      }
    }
    return left;
  }

  private RangeFacts with(
      List<Missing> gaps, List<Windows> marks, long late, boolean isExact, boolean isBounded) {
    return new RangeFacts(
        from,
        to,
        startMs,
        endMs,
        gaps,
        marks,
        lateHiddenIn,
        late,
        isExact,
        uncountedEvents,
        earlyEvents,
        foreignEvents,
        sampledEvents,
        sampledElsewhere,
        doubtfulEvents,
        isBounded);
  }

  /** Both lists are in order and disjoint, and so is the outcome. */
  private List<Missing> join(List<Missing> more) {
    List<Missing> joined = new ArrayList<>();
    for (Windows run : runsWith(more)) {
      List<Missing> here = Stream.concat(at(missing, run.from()), at(more, run.from())).toList();
      if (!here.isEmpty()) {
        append(joined, worstOf(here, run.from(), run.to()));
      }
    }
    return List.copyOf(joined);
  }

  /** Cuts the windows wherever a gap of either list begins or ends. */
  private List<Windows> runsWith(List<Missing> more) {
    NavigableSet<Long> edges = new TreeSet<>(List.of(to + 1));
    Stream.concat(missing.stream(), more.stream())
        .forEach(run -> edges.addAll(List.of(run.from(), run.to() + 1)));
    List<Windows> runs = new ArrayList<>();
    long start = from;
    for (long end : edges.subSet(from, false, to + 1, true)) {
      runs.add(new Windows(start, end - 1));
      start = end;
    }
    return runs;
  }

  private static Stream<Missing> at(List<Missing> runs, long window) {
    int found =
        Collections.binarySearch(
            runs, new Missing(window, window, "", List.of()), Comparator.comparing(Missing::to));
    return runs.stream()
        .skip(found < 0 ? -found - 1 : found)
        .limit(1)
        .filter(run -> run.from() <= window);
  }

  private static Missing worstOf(List<Missing> runs, long from, long to) {
    return runs.stream()
        .filter(Missing::whole)
        .findFirst()
        .map(run -> new Missing(from, to, run.reason(), List.of()))
        .orElseGet(
            () ->
                new Missing(
                    from,
                    to,
                    Missing.SHARDS,
                    runs.stream()
                        .flatMap(run -> run.shards().stream())
                        .distinct()
                        .sorted()
                        .toList()));
  }

  private static void append(List<Missing> runs, Missing run) {
    Missing last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
    if (last != null
        && last.to() + 1 == run.from()
        && last.reason().equals(run.reason())
        && last.shards().equals(run.shards())) {
      runs.set(runs.size() - 1, new Missing(last.from(), run.to(), run.reason(), run.shards()));
    } else {
      runs.add(run);
    }
  }
}
