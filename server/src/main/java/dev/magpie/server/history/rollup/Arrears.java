package dev.magpie.server.history.rollup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The groups that a lane of views has stored windows without, and where their parts are that came
 * later. It is a record at the voters. Immutable.
 *
 * @param owed in order of lane and window. No two have the same window of a lane
 */
record Arrears(List<Owed> owed, List<Paid> paid) {
  static final Arrears NONE = new Arrears(List.of(), List.of());

  /** Each of these windows has yet to get these groups. Both ends are included. */
  record Owed(ViewLane lane, long from, long to, List<Integer> groups) {
    boolean has(ViewLane ofLane, long window) {
      return lane == ofLane && from <= window && window <= to;
    }

    Owed within(long first, long last) {
      return new Owed(lane, Math.max(from, first), Math.min(to, last), groups);
    }
  }

  /** Each of these windows has an entry in the log of late parts, in order from this index. */
  record Paid(ViewLane lane, long from, long to, long firstIndex) {
    long endIndex() {
      return firstIndex + to + 1 - from;
    }
  }

  int size() {
    return owed.size() + paid.size();
  }

  List<Integer> groupsOf(ViewLane lane, long window) {
    return owed.stream()
        .filter(run -> run.has(lane, window))
        .findAny()
        .map(Owed::groups)
        .orElse(List.of());
  }

  /** What this lane and the one before it owe of these windows. */
  Stream<Owed> owedIn(ViewLane lane, long from, long to) {
    return owed.stream()
        .filter(run -> run.lane.compareTo(lane) <= 0 && run.from <= to && from <= run.to)
        .map(run -> run.within(from, to));
  }

  /** Likewise, the entries with their late parts. */
  LongStream entriesIn(ViewLane lane, long from, long to) {
    return paid.stream()
        .filter(run -> run.lane.compareTo(lane) <= 0)
        .flatMapToLong(
            run ->
                LongStream.rangeClosed(Math.max(from, run.from), Math.min(to, run.to))
                    .map(window -> run.firstIndex + window - run.from));
  }

  Arrears owing(ViewLane lane, long window, Collection<Integer> groups) {
    return with(lane, window, Stream.concat(groupsOf(lane, window).stream(), groups.stream()));
  }

  Arrears without(ViewLane lane, long window, Collection<Integer> groups) {
    return with(
        lane, window, groupsOf(lane, window).stream().filter(group -> !groups.contains(group)));
  }

  private Arrears with(ViewLane lane, long window, Stream<Integer> groups) {
    List<Owed> runs = new ArrayList<>();
    runs.add(new Owed(lane, window, window, groups.distinct().sorted().toList()));
    for (Owed run : owed) {
      runs.addAll(
          run.has(lane, window)
              ? List.of(run.within(run.from, window - 1), run.within(window + 1, run.to))
              : List.of(run));
    }
    runs.removeIf(run -> run.from > run.to || run.groups.isEmpty());
    runs.sort(Comparator.comparing(Owed::lane).thenComparingLong(Owed::from));

    List<Owed> joined = new ArrayList<>();
    for (Owed run : runs) {
      Owed last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      boolean continues =
          last != null && last.has(run.lane, run.from - 1) && last.groups.equals(run.groups);
      long from = continues ? joined.remove(joined.size() - 1).from : run.from;
      joined.add(new Owed(run.lane, from, run.to, run.groups));
    }
    return new Arrears(List.copyOf(joined), paid);
  }

  /** With the late part of these groups in the entry at this index, unless another came first. */
  Arrears paying(ViewLane lane, long window, Collection<Integer> groups, long index) {
    if (!groupsOf(lane, window).containsAll(groups)) {
      return this;
    }
    List<Paid> runs = new ArrayList<>(paid);
    Paid last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
    Paid first =
        last != null && last.lane == lane && last.to + 1 == window && last.endIndex() == index
            ? runs.remove(runs.size() - 1)
            : new Paid(lane, window, window, index);
    runs.add(new Paid(lane, first.from, window, first.firstIndex));
    return new Arrears(owed, List.copyOf(runs)).without(lane, window, groups);
  }

  /** Without the runs that end before this window. */
  Arrears from(long window) {
    return new Arrears(
        owed.stream().filter(run -> run.to >= window).toList(),
        paid.stream().filter(run -> run.to >= window).toList());
  }
}
