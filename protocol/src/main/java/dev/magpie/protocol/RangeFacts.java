package dev.magpie.protocol;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What any answer about some windows must say of them, whatever it counts. The fields are as in a
 * {@link Rollup}.
 *
 * @param uncountedEvents at most so many events that the question may be about have their own time
 *     in these windows, and count after them
 * @param doubtfulEvents those that may tell of the same request as another
 */
public record RangeFacts(
    long from,
    long to,
    long startMs,
    long endMs,
    List<Missing> missing,
    List<Windows> cutShort,
    long lateEvents,
    boolean lateEventsExact,
    long uncountedEvents,
    long sampledEvents,
    long doubtfulEvents) {

  /**
   * A range and its steps.
   *
   * @param step the windows in a point. The first and the last point may have fewer
   * @param points in order, of the windows that are kept
   */
  public record Stepped(RangeFacts whole, long step, List<RangeFacts> points) {}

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

  public Lacks lacks() {
    return new Lacks(missing, cutShort);
  }

  /** With these gaps too. A window that both leave out whole keeps its reason. */
  public RangeFacts lacking(List<Missing> more) {
    return new RangeFacts(
        from,
        to,
        startMs,
        endMs,
        join(more),
        cutShort,
        lateEvents,
        lateEventsExact,
        uncountedEvents,
        sampledEvents,
        doubtfulEvents);
  }

  /**
   * For a view's answer. A window that only the view has is included, and is not shown to be whole.
   *
   * @param gaps the view's own
   * @param isFiltered a view cannot tell which late events pass a filter, so its upper bounds must
   *     cover all that are uncounted
   */
  public RangeFacts ofView(List<Missing> gaps, boolean isFiltered) {
    Map<Boolean, List<Missing>> byLoss =
        missing.stream()
            .collect(
                Collectors.partitioningBy(
                    run -> List.of(Missing.NOT_STORED, Missing.LOST).contains(run.reason())));
    List<Windows> marks = new ArrayList<>(cutShort);
    Objects.requireNonNull(byLoss.get(true))
        .forEach(run -> marks.add(new Windows(run.from(), run.to())));
    return new RangeFacts(
            from,
            to,
            startMs,
            endMs,
            Objects.requireNonNull(byLoss.get(false)),
            Windows.joined(marks),
            isFiltered ? 0 : lateEvents,
            lateEventsExact && !(isFiltered && lateEvents > 0),
            isFiltered ? uncountedEvents : 0,
            sampledEvents,
            doubtfulEvents)
        .lacking(gaps);
  }

  /** Both lists are in order and disjoint, and so is the outcome. */
  private List<Missing> join(List<Missing> more) {
    NavigableSet<Long> edges = new TreeSet<>(List.of(from, to + 1));
    Stream.concat(missing.stream(), more.stream())
        .forEach(run -> edges.addAll(List.of(run.from(), run.to() + 1)));
    List<Missing> joined = new ArrayList<>();
    long start = from;
    for (long end : edges.subSet(from, false, to + 1, true)) {
      List<Missing> here = Stream.concat(at(missing, start), at(more, start)).toList();
      if (!here.isEmpty()) {
        append(joined, worstOf(here, start, end - 1));
      }
      start = end;
    }
    return List.copyOf(joined);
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
