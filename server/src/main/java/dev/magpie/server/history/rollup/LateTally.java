package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Takes the parts of a range in order, and credits the late events that each holds to the part of
 * their own window. Not thread-safe.
 */
final class LateTally {
  /**
   * What one merchant has of a part's late events.
   *
   * @param events at least so many are its own
   * @param uncounted at most so many of its own count after the part
   */
  record Share(long events, long uncounted, List<Run> cutShort) {}

  /** Of some late events: how many there are, and how many of those count after their part. */
  private record Count(long all, long after) {
    static final Count NONE = new Count(0, 0);

    Count plus(Count other) {
      return new Count(all + other.all, after + other.after);
    }
  }

  /** Its figures are final once the tally has {@link #finish}ed. */
  final class Part {
    private final long from;
    private final long to;
    private final List<Run> marked;
    private final Map<String, Count> wantedMerchants = new HashMap<>();
    // The redated events that count in the part, whatever their own window. None was on time.
    private final Map<String, Long> wantedRedated = new HashMap<>();
    private final long unnamedRedated;
    private WindowTally onTime;
    private WindowTally late = WindowTally.NONE;
    private List<Run> overOnePercent;
    private Count events;
    private Count named = Count.NONE;

    private Part(RangeSummary summary, LateEvents own) {
      from = summary.from();
      to = summary.to();
      marked = summary.cutShort();
      onTime = own.onTime();
      overOnePercent = own.settledShort();
      events = new Count(own.settled(), 0);
      unnamedRedated =
          summary.redated() - own.named().values().stream().mapToLong(Long::longValue).sum();
      own.named()
          .forEach(
              (key, count) -> {
                if (isWanted.test(key.merchant())) {
                  wantedRedated.merge(key.merchant(), count, Long::sum);
                }
              });
    }

    private void credit(WindowTally held, SortedMap<LateEvents.Key, Long> names, boolean after) {
      WindowTally mine = held.within(from, to);
      late = late.plus(mine);
      events = events.plus(new Count(mine.total(), after ? mine.total() : 0));
      LateEvents.within(names, from, to)
          .forEach(
              (key, count) -> {
                Count more = new Count(count, after ? count : 0);
                named = named.plus(more);
                if (isWanted.test(key.merchant())) {
                  wantedMerchants.merge(key.merchant(), more, Count::plus);
                }
              });
    }

    private void judge() {
      overOnePercent = join(overOnePercent, LateEvents.cutShort(late, onTime));
      late = WindowTally.NONE;
      onTime = WindowTally.NONE;
    }

    long events() {
      return events.all;
    }

    List<Run> cutShort() {
      return join(marks(), overOnePercent);
    }

    /** Those that hold whoever's events are asked about. */
    private List<Run> marks() {
      return join(marked, RangeSummary.within(otherMarks, from, to));
    }

    /** At most so many of the merchant's events count after the part. */
    long uncountedOf(String merchant) {
      return wantedMerchants.getOrDefault(merchant, Count.NONE).after + events.after - named.after;
    }

    /**
     * The part passes if over 1% late is ruled out for the merchant in each of its windows.
     * Otherwise its windows are judged by all events, and at least as by {@link #mayBeShort}.
     *
     * @param lower at least so many of the merchant's events count in the part, redated or not
     */
    Share shareOf(String merchant, long lower) {
      long own = wantedMerchants.getOrDefault(merchant, Count.NONE).all;
      boolean mayBeShort = mayBeShort(List.of(this), merchant, lower);
      boolean passes = named.all == events.all && (own == 0 || (from == to && !mayBeShort));
      List<Run> byAll = passes ? List.of() : overOnePercent;
      return new Share(
          own,
          uncountedOf(merchant),
          join(marks(), mayBeShort && byAll.isEmpty() ? List.of(run()) : byAll));
    }

    Share shareOfAll() {
      return new Share(events.all, events.after, cutShort());
    }

    Run run() {
      return new Run(from, to);
    }
  }

  /**
   * Whether the merchant's named late events are not shown to be within 1% of its own.
   *
   * @param lower at least so many of its events count in these parts, redated or not
   */
  static boolean mayBeShort(List<Part> parts, String merchant, long lower) {
    long late = 0;
    long onTime = lower;
    for (Part part : parts) {
      late += part.wantedMerchants.getOrDefault(merchant, Count.NONE).all;
      onTime -= part.wantedRedated.getOrDefault(merchant, 0L) + part.unnamedRedated;
    }
    return LateEvents.cutShort(late, Math.max(0, onTime));
  }

  private final WindowRuns span;

  private final long horizon;
  private final Predicate<String> isWanted;

  // Those that later parts may still hold late events of.
  private final Queue<Part> open = new ArrayDeque<>();
  private final List<Run> cutShort = new ArrayList<>();
  private final Map<String, Long> wanted = new HashMap<>();
  private long events;
  private long namedEvents;
  private boolean exact;
  private List<Run> otherMarks = List.of();

  /** {@code isWanted} picks the merchants whose {@link Share}s may be asked for. */
  LateTally(WindowRuns span, long windowMs, Predicate<String> isWanted) {
    this.span = span;

    this.horizon = LateEvents.horizonOf(windowMs);
    this.isWanted = isWanted;
    this.exact = span.firstExpired() == LateEvents.NO_WINDOW;
  }

  /** Adds the parts, each of which the sink sees, and finishes. Gives what the range lacks. */
  CompletableFuture<List<Missing>> addAll(
      ArchiveWalk walk,
      Grid grid,
      CompletableFuture<Lookahead> later,
      BiConsumer<RangeSummary, Part> sink) {
    List<RangeSummary.Gap> gaps = new ArrayList<>();
    return walk.forEach(
            grid.parts(),
            summary -> {
              RangeSummary.extend(gaps, summary.gaps());
              sink.accept(summary, add(summary));
            })
        .thenCompose(done -> later)
        .thenAccept(this::finish)
        .thenApply(done -> span.missing(gaps));
  }

  Part add(RangeSummary summary) {
    LateEvents held = summary.lateEvents();
    closeBefore(summary.from() - horizon);
    credit(held.late(), held.named());
    Part part = new Part(summary, held);
    part.credit(held.late(), held.named(), false);
    open.add(part);
    events += held.settled();
    exact &= !held.mayHide(span.from(), span.to(), span.to());
    return part;
  }

  void finish(Lookahead lookahead) {
    exact &= lookahead.exact();
    otherMarks = RangeSummary.within(lookahead.cutShort(), span.keptFrom(), span.keptEnd() - 1);
    credit(lookahead.late(), lookahead.named());
    closeBefore(Long.MAX_VALUE);
  }

  private void credit(WindowTally held, SortedMap<LateEvents.Key, Long> names) {
    LateEvents.within(names, span.from(), span.to())
        .forEach(
            (key, count) -> {
              namedEvents += count;
              if (isWanted.test(key.merchant())) {
                wanted.merge(key.merchant(), count, Long::sum);
              }
            });
    long inRange = held.within(span.from(), span.to()).total();
    if (inRange > 0) {
      events += inRange;
      open.forEach(part -> part.credit(held, names, true));
    }
  }

  private void closeBefore(long window) {
    while (!open.isEmpty() && open.element().to < window) {
      Part part = open.remove();
      part.judge();
      RangeSummary.extendRuns(cutShort, part.cutShort());
    }
  }

  /** It includes those of the range's windows that are missing, and so have no part. */
  long events() {
    return events;
  }

  boolean isExact() {
    return exact;
  }

  /** At least so many of them are this merchant's. */
  long eventsOf(String merchant) {
    return wanted.getOrDefault(merchant, 0L);
  }

  boolean isExactForEachMerchant() {
    return exact && namedEvents == events;
  }

  List<Run> cutShort() {
    return join(cutShort, otherMarks);
  }

  private static List<Run> join(List<Run> some, List<Run> others) {
    List<Run> all = new ArrayList<>(some);
    all.addAll(others);
    return RangeSummary.union(all);
  }
}
