package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The doubt of a whole range, or of one of its steps, as {@link RangeDoubt} gathers it. Only events
 * that cross its own edges widen its bounds. Not thread-safe.
 */
final class RunDoubt {
  /** Some events, of which some have their merchant named. */
  private final class Tally {
    private final Map<String, Long> ofWanted = new HashMap<>();
    private long all;
    private long named;

    void add(long events, Map<LateEvents.Key, Long> names) {
      all += events;
      names.forEach(
          (key, count) -> {
            named += count;
            if (wanted.contains(key.merchant())) {
              ofWanted.merge(key.merchant(), count, Long::sum);
            }
          });
    }

    long leastOf(String merchant) {
      return ofWanted.getOrDefault(merchant, 0L);
    }

    long mostOf(String merchant) {
      return leastOf(merchant) + all - named;
    }
  }

  private final Set<String> wanted;
  private final Run run;

  // Those that have their own time here and count in a later window; and of them, after the last.
  private final Tally late = new Tally();
  private final Tally uncounted = new Tally();
  // Those that count here and have their own time elsewhere; and of them, outside these windows.
  private final Tally redated = new Tally();
  private final Tally foreign = new Tally();

  private final Map<String, Long> doubtfulOfWanted = new HashMap<>();
  private long doubtful;
  private long sampled;
  private long sampledElsewhere;

  private final List<Run> marked = new ArrayList<>();
  private final List<Run> overOnePercent = new ArrayList<>();
  // So many more late events leave each of its windows within 1%.
  private long slack = Long.MAX_VALUE;

  // Set by finish.
  private RangeFacts facts;

  /** Only the wanted merchants' facts may be asked for. */
  RunDoubt(Layout layout, Run run, Set<String> wanted) {
    this.run = run;
    this.wanted = wanted;
    this.facts = RangeFacts.unread(layout, run.from(), run.to(), List.of());
  }

  Run run() {
    return run;
  }

  /** Takes a part that ends within it. Only the first part may begin before it. */
  void add(RangeSummary part, LateEvents held, Set<String> sources) {
    marked.addAll(part.cutShortFor(sources));
    sampled += part.sampledFor(sources);
    doubtful += part.doubts().mostOfSources(sources);
    for (String merchant : part.doubts().total() > 0 ? wanted : Set.<String>of()) {
      doubtfulOfWanted.merge(merchant, part.doubts().mostOfMerchant(merchant), Long::sum);
    }
    redated.add(part.redated(), held.named());

    // A part no longer knows the own windows of its settled events, nor of the names of its own.
    long beforePart = Math.min(run.from(), part.from()) - 1;
    foreign.add(
        held.late().within(Long.MIN_VALUE, run.from() - 1).total()
            + (part.from() < run.from() ? held.settled() : 0),
        LateEvents.within(held.named(), Long.MIN_VALUE, beforePart));
    late.add(
        held.late().within(run.from(), run.to()).total()
            + (part.from() < run.from() ? 0 : held.settled()),
        part.from() < run.from()
            ? Map.of()
            : LateEvents.within(held.named(), run.from(), run.to()));
  }

  /** Takes the late events that some later windows hold, of any time. */
  void addLater(WindowTally held, SortedMap<LateEvents.Key, Long> names) {
    long events = held.within(run.from(), run.to()).total();
    if (events > 0) {
      Map<LateEvents.Key, Long> mine = LateEvents.within(names, run.from(), run.to());
      late.add(events, mine);
      uncounted.add(events, mine);
    }
  }

  /** Takes any part with sampled spans. One within these windows is passed over. */
  void addSampling(Redated part, Set<String> sources) {
    if (part.windows().from() < run.from() || part.windows().to() > run.to()) {
      sampledElsewhere += part.sampledOf(run, sources);
    }
  }

  /** Takes the judgement of a part's windows, once no more of their late events can come. */
  void addJudged(List<Run> cutShort, long itsSlack) {
    overOnePercent.addAll(cutShort);
    slack = Math.min(slack, itsSlack);
  }

  /**
   * Works out its facts.
   *
   * @param missing the whole range's
   * @param drifts those in the range and around it
   * @param gaps those in the range and after it
   */
  void finish(
      Run kept, List<Missing> missing, List<Drift> drifts, List<Gap> gaps, Lookahead around) {
    RangeFacts lacking = facts.lacking(missing);
    List<Run> unknown =
        RangeSummary.within(
            around.isRead() ? around.blind().restored() : List.of(kept),
            Math.max(run.from(), kept.from()),
            Math.min(run.to(), kept.to()));
    marked.addAll(unknown);
    List<Run> hiding = new ArrayList<>(around.blind().after(run.to(), gaps));
    hiding.addAll(around.blind().before(run.from(), around.looksBack() ? gaps : List.of()));
    boolean bounded = around.isRead() && hiding.isEmpty() && within(marked).isEmpty();

    boolean hasLateDrifts =
        drifts.stream().anyMatch(drift -> drift.isLate() && drift.mayBelongTo(run));
    boolean exact =
        around.isRead()
            && unknown.isEmpty()
            && hiding.isEmpty()
            && !hasLateDrifts
            && lacking.missing().stream()
                .map(Missing::reason)
                .allMatch(Set.of(Missing.BEFORE_FIRST, Missing.NOT_PUBLISHED)::contains);

    long after = eventsOf(drifts, drift -> drift.mayCountAfter(run));
    if (after > slack) {
      drifts.stream()
          .filter(drift -> drift.mayCountAfter(run))
          .forEach(
              drift ->
                  hiding.add(
                      new Run(
                          Math.max(run.to() + 1, drift.countsIn().from()), drift.countsIn().to())));
    }
    uncounted.add(after, Map.of());
    foreign.add(eventsOf(drifts, drift -> drift.mayBeForeignTo(run)), Map.of());

    facts =
        new RangeFacts(
            run.from(),
            run.to(),
            facts.startMs(),
            facts.endMs(),
            lacking.missing(),
            WindowRuns.windowsOf(within(marked, overOnePercent)),
            WindowRuns.windowsOf(RangeSummary.union(hiding)),
            late.all,
            exact,
            uncounted.all,
            eventsOf(drifts, drift -> drift.mayCountBefore(run)),
            foreign.all,
            sampled,
            sampledElsewhere
                + eventsOf(
                    drifts,
                    drift ->
                        drift.maySample()
                            && (drift.mayCountAfter(run) || drift.mayCountBefore(run))),
            doubtful,
            bounded);
  }

  private static long eventsOf(List<Drift> drifts, Predicate<Drift> which) {
    return drifts.stream().filter(which).mapToLong(Drift::events).sum();
  }

  private List<Run> within(List<Run> runs) {
    return RangeSummary.union(RangeSummary.within(runs, run.from(), run.to()));
  }

  private List<Run> within(List<Run> some, List<Run> others) {
    return within(Stream.concat(some.stream(), others.stream()).toList());
  }

  /** For all events. */
  RangeFacts facts() {
    return facts;
  }

  /** For one merchant's events, with these marks. */
  RangeFacts factsOf(String merchant, List<Run> cutShort) {
    return new RangeFacts(
        facts.from(),
        facts.to(),
        facts.startMs(),
        facts.endMs(),
        facts.missing(),
        WindowRuns.windowsOf(cutShort),
        facts.lateHiddenIn(),
        late.leastOf(merchant),
        namesAllLateEvents(),
        uncounted.mostOf(merchant),
        facts.earlyEvents(),
        foreign.mostOf(merchant),
        sampled,
        facts.sampledElsewhere(),
        doubtfulOfWanted.getOrDefault(merchant, 0L),
        facts.bounded());
  }

  /** Whether each merchant's late events are known exactly. */
  boolean namesAllLateEvents() {
    return facts.lateEventsExact() && late.named == late.all;
  }

  /**
   * A merchant's marks. It passes if over 1% late is ruled out for it in each window. Otherwise the
   * windows are judged by all events, and at least all together by its own.
   *
   * @param counted at least so many of the merchant's events count here, redated or not
   */
  List<Run> cutShortFor(String merchant, long counted) {
    long onTime = Math.max(0, counted - redated.mostOf(merchant));
    // Those without a name may be its own. If they count here too, its figures do not lack them.
    long mayBeLate = late.leastOf(merchant) + uncounted.all - uncounted.named;
    boolean mayBeShort = LateEvents.cutShort(mayBeLate, onTime);
    boolean passes =
        late.named == late.all && !mayBeShort && (mayBeLate == 0 || run.from() == run.to());
    List<Run> byAll = passes ? List.of() : within(overOnePercent);
    return within(marked, mayBeShort && byAll.isEmpty() ? List.of(run) : byAll);
  }
}
