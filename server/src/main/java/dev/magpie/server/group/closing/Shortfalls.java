package dev.magpie.server.group.closing;

import com.google.common.collect.Range;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.group.closing.AnnouncedBatches.Announcement;
import dev.magpie.server.group.closing.RefusalReports.Refusals;
import dev.magpie.server.group.entry.Shortfall.Source;
import dev.magpie.server.group.entry.Shortfall.Totals;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.entry.SourcesBehind.Named;
import dev.magpie.server.group.senders.Laggard;
import dev.magpie.server.group.senders.SenderRoster;
import dev.magpie.server.group.state.GroupState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gathers the faults that a group learns of, and lists at each seal the senders that have not
 * affirmed its windows. From that the root decides {@code cut_short}. Belongs to the term's loop.
 */
public final class Shortfalls {
  /** So long before a window is due the roll is called, so that the seal need not wait for it. */
  private static final long ROLL_CALL_LEAD_MS = 300;

  /** A seal waits no longer for the answers, or a silent node would delay every result. */
  private static final long ROLL_CALL_WAIT_MS = 200;

  /** No more open windows can have events. Any further ones are all taken to be like the last. */
  private static final int DISTINCT_WINDOWS = ClusterSettings.MAX_OVERDUE_WINDOWS + 3;

  /** Nodes that start this soon after the first window has ended take part in the founding. */
  private static final long FOUNDING_MS = 10_000;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final Context context;
  private final Layout layout;
  private final GroupState state;
  private final SenderRoster roster;
  private final ClosingRule rule;
  private final Interruptions interruptions;
  private final RollCall rollCall;
  private final AnnouncedBatches announced;
  // By node, what it has lately refused without learning the source.
  private final Map<String, List<Refusals>> unread = new HashMap<>();
  // When a node last refused a request that may have had events of any source.
  private long refusedMs;
  // The last window that closes without an answer to the roll call.
  private long unansweredWindow = Long.MIN_VALUE;
  private long waitingSinceMs = NOT_WAITING;

  public Shortfalls(
      Context context,
      GroupState state,
      ClosingRule rule,
      Interruptions interruptions,
      RollCall rollCall,
      AnnouncedBatches announced) {
    this.context = context;
    this.layout = context.layout();
    this.state = state;
    this.roster = state.senders().roster();
    this.rule = rule;
    this.interruptions = interruptions;
    this.rollCall = rollCall;
    this.announced = announced;
    if (state.mayLackRoster()) {
      replaceRoster();
    }
  }

  /** The senders that the last seal lacked may be missing still, and no entry has them all. */
  private void replaceRoster() {
    state.senders().enterLiveSenders(context.timeMs());
    long last = state.oldestOpen() - 1;
    long known = state.senders().unaffirmed(last).values().stream().reduce(0L, Long::sum);
    // A single event may stand for an outage, and not for a sender.
    long unknown = state.lastSeal().at(last).totals().owedEvents() - known;
    if (unknown > 1) {
      roster.noteRefused(SenderRoster.OTHERS, unknown, context.timeMs());
    }
  }

  /** To be called at each tick and before each seal. */
  void look(boolean hasRoom) {
    long nowMs = context.timeMs();
    long window = state.oldestOpen();
    interruptions.look(nowMs, hasRoom);
    if (nowMs >= callMs(window)
        && rollCall.findings().calledMs() < callMs(window)
        && (!roster.isEmpty() || !announced.isEmpty() || state.senders().awaited(window).late())) {
      rollCall.call();
    }
  }

  private long callMs(long window) {
    return Math.max(layout.endOf(window), rule.dueMs(window) - ROLL_CALL_LEAD_MS);
  }

  /** Whether the windows below this one must wait, since only the nodes can explain a silence. */
  boolean awaitsRollCall(long below) {
    long nowMs = context.timeMs();
    long neededMs = nowMs >= callMs(below - 1) ? callMs(below - 1) : layout.startOf(below);
    if (roster.isEmpty() || rollCall.findings().calledMs() >= neededMs) {
      return false;
    }
    rollCall.call();
    noteFaults();
    if (!roster.reliesOnSilence(below - 1)) {
      return false;
    }
    waitingSinceMs = Math.min(waitingSinceMs, nowMs);
    if (nowMs - waitingSinceMs < ROLL_CALL_WAIT_MS) {
      return true;
    }
    // The answers will tell about later windows.
    unansweredWindow = below - 1;
    return false;
  }

  void note(RefusalReports.Report report) {
    for (Refusals told : report.refusals()) {
      String source = told.sender().source();
      // Each group of a row hears of the whole request, so only the first counts its events.
      long events = !told.sender().isUnknown() && state.speaksFor(source) ? told.events() : 0;
      BatchId id = told.id();
      if (id != null) {
        state.senders().noteRefused(id, state.sessions().hasTaken(id), events, told.lastMs());
      } else if (told.events() == 0) {
        roster.noteFailedGreeting(told.lastMs());
      } else {
        refusedMs = Math.max(refusedMs, told.lastMs());
        roster.noteRefused(source, events, told.lastMs());
      }
    }
    unread.put(
        report.node(),
        report.refusals().stream().filter(told -> told.sender().isUnknown()).toList());
  }

  /** Tells the roster of the last fault that may have made any sender back off. */
  private void noteFaults() {
    long faultMs = Math.max(refusedMs, Math.max(interruptions.lastNoticedMs(), rollCall.faultMs()));
    roster.noteFault(faultMs);
    roster.doubtAfterFault(faultMs < foundedMs());
  }

  private long foundedMs() {
    return layout.endOf(context.firstWindow()) + FOUNDING_MS;
  }

  /** For the open windows below this one. Each group adds its own part of a source's events. */
  public SourcesBehind below(long below) {
    long oldestOpen = state.oldestOpen();
    List<Laggard> laggards = state.senders().laggardsAt(below - 1);
    noteFaults();
    roster.doubtBacklogs(context.graceMs());
    boolean isDelayed = unansweredWindow >= oldestOpen || mayStillBeDelayed(oldestOpen);
    if (isDelayed) {
      roster.doubtUntil(layout.startOf(below));
    }
    waitingSinceMs = NOT_WAITING;
    interruptions.forgetBelow(oldestOpen);
    announced.forgetUnnumbered(
        rollCall::hasFailed, source -> state.senders().hasHeard(source, oldestOpen));

    Map<String, Named> sources = new HashMap<>();
    for (Laggard laggard : laggards) {
      Source source = new Source(laggard.source(), laggard.marked(), laggard.usualEvents());
      sources.merge(
          laggard.source(),
          new Named(source, Math.max(oldestOpen, laggard.from())),
          Shortfalls::join);
    }
    NavigableMap<Long, Totals> added = new TreeMap<>();
    Set<String> debtors = new TreeSet<>();
    long end = Math.min(below, oldestOpen + DISTINCT_WINDOWS);
    for (long window = oldestOpen; window < end; window++) {
      long judged = window == end - 1 ? below - 1 : window;
      double events = mayLackUnheardSenders(window, laggards) ? Totals.LEAST_OWED : 0;
      if (events > 0) {
        debtors.add(SenderRoster.OTHERS);
      }
      for (Map.Entry<String, Double> owed : owedTo(judged).entrySet()) {
        events += owed.getValue();
        debtors.add(owed.getKey());
        Source source = new Source(owed.getKey(), true, Math.round(owed.getValue()));
        sources.merge(
            owed.getKey(),
            new Named(source, window),
            (known, owing) ->
                new Named(
                    known.source().overdue() ? known.source() : source,
                    Math.min(known.from(), owing.from())));
      }
      Totals totals = Totals.owing(events);
      added.merge(window, totals, Totals::plus);
      if (window + 1 < end) {
        added.put(window + 1, totals.negated());
      }
    }
    if (!debtors.isEmpty() && (isDelayed || roster.isWithinReachOfFault(oldestOpen, foundedMs()))) {
      // What held up the senders that are known may have held up others.
      debtors.add(SenderRoster.OTHERS);
    }
    sources.keySet().removeIf(name -> name.isEmpty() || !state.speaksFor(name));
    sources.values().forEach(one -> added.merge(one.from(), new Totals(1, 0, 0), Totals::plus));
    added.values().removeIf(Totals.NONE::equals);
    return SourcesBehind.of(
            added,
            List.copyOf(sources.values()),
            interruptions.withoutRoomIn(Range.closedOpen(oldestOpen, below)))
        .owedBy(state.format() >= Version.BLAME_SINCE ? debtors : Set.of());
  }

  /**
   * A short wait makes nobody back off, and matters only if the window closes before its senders
   * can have made up for it. A node that lately had to hold batches may still have one, though
   * later ones have passed it.
   */
  private boolean mayStillBeDelayed(long window) {
    long nowMs = context.timeMs();
    long endMs = layout.endOf(window);
    long closingMs = Math.min(nowMs, rule.dueMs(window));
    return (interruptions.lastMs() >= endMs && nowMs < interruptions.madeUpMs())
        || rollCall.findings().troubleMs() + Interruptions.ORDINARY_MS
            >= Math.max(endMs, closingMs - Interruptions.UNNOTICED_MS);
  }

  /** Senders that began or ceased to be idle during an outage have had no chance to be heard. */
  private boolean mayLackUnheardSenders(long window, List<Laggard> laggards) {
    return interruptions.hadOutageIn(window)
        && (!state.senders().hasLiveSenders()
            || window < rule.oldestAllowed(context.timeMs())
            || laggards.stream().anyMatch(one -> one.marked() && one.from() <= window));
  }

  /** By source, its unaffirmed events, or those that nodes are known to lack if they are more. */
  private Map<String, Double> owedTo(long window) {
    Map<String, Double> owed = new HashMap<>();
    state.senders().unaffirmed(window).forEach((name, n) -> owed.put(name, (double) n));
    Map<String, Double> seen = new HashMap<>();
    if (state.speaksFor(SenderRoster.OTHERS)) {
      unread.values().stream()
          .flatMap(List::stream)
          .filter(told -> told.lastMs() >= layout.startOf(window))
          .forEach(told -> seen.merge(SenderRoster.OTHERS, (double) told.events(), Double::sum));
    }
    for (Announcement batch : announced.missingFrom(state.saved(), window, window)) {
      double share = (double) batch.events() / layout.groupsOf(batch.source());
      seen.merge(batch.source(), share, Double::sum);
    }
    seen.forEach((source, events) -> owed.merge(source, events, Math::max));
    for (Batch held : state.spans().heldBelow(window + 1, state.openWindows())) {
      owed.merge(held.id().source(), (double) held.size(), Double::sum);
    }
    owed.values().removeIf(events -> events == 0);
    return owed;
  }

  /** Two sessions of one source. */
  private static Named join(Named one, Named other) {
    return new Named(
        new Source(
            one.source().name(),
            one.source().overdue() || other.source().overdue(),
            one.source().usualEvents() + other.source().usualEvents()),
        Math.min(one.from(), other.from()));
  }
}
