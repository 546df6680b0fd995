package dev.magpie.server.pipeline.shard;

import com.google.common.collect.Range;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.pipeline.shard.AnnouncedBatches.Announcement;
import dev.magpie.server.pipeline.shard.RefusalReports.Refusals;
import dev.magpie.server.pipeline.shard.entry.Shortfall;
import dev.magpie.server.pipeline.shard.entry.Shortfall.Source;
import dev.magpie.server.pipeline.shard.entry.Shortfall.Totals;
import dev.magpie.server.pipeline.shard.entry.SourcesBehind;
import dev.magpie.server.pipeline.shard.entry.SourcesBehind.Named;
import dev.magpie.server.pipeline.shard.session.Laggard;
import dev.magpie.server.pipeline.shard.session.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Works out what a group's windows lack when they close, from which the root decides {@code
 * cut_short}. Belongs to the term's loop.
 *
 * <p>A sender owes its usual rate for the time that it has not covered, or the events that nodes
 * hold or have refused if those are more. Its silence means that it has nothing to send only if it
 * has no watermark that says otherwise, and every node affirms that nothing kept it away.
 */
final class Shortfalls {
  /** So long before a window is due the roll is called, so that the seal need not wait for it. */
  private static final long ROLL_CALL_LEAD_MS = 300;

  /** A seal waits no longer for the answers, or a silent node would delay every result. */
  private static final long ROLL_CALL_WAIT_MS = 200;

  /** If more sources than these are in doubt between two seals, all are. */
  private static final int MAX_DOUBTED = 4096;

  /** No more open windows can have events. Any further ones are all taken to be like the last. */
  private static final int DISTINCT_WINDOWS = ClusterSettings.MAX_OVERDUE_WINDOWS + 3;

  /** What an exporter is taken to send in a window if nothing is known of it: one full export. */
  private static final long EXPORT_EVENTS = 512;

  /** A sender that got no answer tries again within this time, unless it has long been trying. */
  private static final long REPEAT_MS = 10_000;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final Context context;
  private final Layout layout;
  private final GroupState state;
  private final Roster roster;
  private final ClosingRule rule;
  private final Interruptions interruptions;
  private final RollCall rollCall;
  private final AnnouncedBatches announced;
  private final RefusedEvents refused = new RefusedEvents();
  // When single sources, and any source, may last have been turned away since the last seal.
  private final Map<String, Long> turnedAwayMs = new HashMap<>();
  private long anyTurnedAwayMs;
  // When sources last repeated a batch, if they have sent no new one since.
  private final Map<String, Long> repeatedMs = new HashMap<>();
  // The last doubt about all sources that the roster has been told of.
  private long toldMs;
  private long waitingSinceMs = NOT_WAITING;

  Shortfalls(
      Context context,
      GroupState state,
      ClosingRule rule,
      Interruptions interruptions,
      RollCall rollCall,
      AnnouncedBatches announced) {
    this.context = context;
    this.layout = context.layout();
    this.state = state;
    this.roster = state.sessions().senders().roster();
    this.rule = rule;
    this.interruptions = interruptions;
    this.rollCall = rollCall;
    this.announced = announced;
    if (context.format() < Roster.FORMAT) {
      completeRoster();
    }
  }

  /** No checkpoint holds it yet, so it has only the senders that this node has replayed. */
  private void completeRoster() {
    long oldestOpen = state.oldestOpen();
    long startMs = layout.startOf(oldestOpen);
    for (Laggard one : state.sessions().senders().laggardsAt(oldestOpen)) {
      if (!one.marked()) {
        roster.assume(
            one.source(), one.usualEvents() > 0 ? one.usualEvents() : EXPORT_EVENTS, startMs);
      }
    }
    // Nothing shows when a debt without a name is paid, so it stays for as long as the doubt.
    Shortfall last = state.lastSeal().at(oldestOpen - 1);
    long owed = last.totals().owedEvents();
    if (owed > 0 && last.totals().sources() == last.largest().size()) {
      for (Source source : last.largest()) {
        if (source.overdue()) {
          state.sessions().senders().assumeMissing(source.name(), source.usualEvents(), oldestOpen);
          // A named source's events are rounded to the nearest, and the sum upwards.
          owed -= source.usualEvents() + 1;
        }
      }
    }
    if (owed > 0) {
      roster.assume(Roster.OTHERS, owed, startMs);
    }
  }

  /** To be called at each tick and before each seal. */
  void look(boolean hasRoom) {
    long nowMs = context.timeMs();
    long window = state.oldestOpen();
    interruptions.look(nowMs, hasRoom);
    if (nowMs >= callMs(window)
        && rollCall.findings().calledMs() < callMs(window)
        && (!roster.isEmpty()
            || !announced.isEmpty()
            || state.sessions().senders().awaited(window).late())) {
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
    spreadDoubt(below);
    if (!roster.wouldOweMore(below - 1, state.oldestOpen(), nowMs)) {
      return false;
    }
    waitingSinceMs = Math.min(waitingSinceMs, nowMs);
    if (nowMs - waitingSinceMs < ROLL_CALL_WAIT_MS) {
      return true;
    }
    // The answers will tell about later windows.
    roster.doubtUntil(layout.startOf(below), false);
    return false;
  }

  void note(RefusalReports.Report report) {
    for (Refusals told : report.refusals()) {
      if (refused.note(report.node(), told) && told.id() == null) {
        anyTurnedAwayMs = Math.max(anyTurnedAwayMs, told.lastMs());
      }
      noteTurnedAway(told.sender().source(), told.lastMs());
    }
  }

  /** The answer to a batch was lost, so its source may be backing off. */
  void noteRepeat(String source) {
    if (repeatedMs.size() < MAX_DOUBTED) {
      repeatedMs.put(Roster.senderOf(source), context.timeMs());
    }
  }

  void noteNewBatch(String source) {
    if (!repeatedMs.isEmpty()) {
      repeatedMs.remove(Roster.senderOf(source));
    }
  }

  private void doubtThoseThatOnlyRepeat() {
    long nowMs = context.timeMs();
    repeatedMs
        .keySet()
        .removeIf(source -> roster.hasHeard(source, nowMs - Interruptions.UNNOTICED_MS));
    roster.doubtAfter(source -> repeatedMs.getOrDefault(source, 0L), REPEAT_MS);
    roster.noteTries(repeatedMs.keySet());
    repeatedMs.clear();
  }

  private void noteTurnedAway(String source, long atMs) {
    if (turnedAwayMs.size() < MAX_DOUBTED) {
      turnedAwayMs.merge(source, atMs, Math::max);
      turnedAwayMs.merge(Roster.OTHERS, atMs, Math::max);
    } else {
      anyTurnedAwayMs = Math.max(anyTurnedAwayMs, atMs);
    }
  }

  /** When the cluster was last not shown to be open to all senders. */
  private long doubtMs() {
    return Math.max(faultMs(), rollCall.awayMs());
  }

  /** Likewise, but for a node that merely stays away. */
  private long faultMs() {
    return Math.max(anyTurnedAwayMs, Math.max(interruptions.lastNoticedMs(), rollCall.faultMs()));
  }

  private void spreadDoubt(long below) {
    long oldestOpen = state.oldestOpen();
    long doubtMs = doubtMs();
    boolean isNews =
        doubtMs > Math.max(toldMs, layout.startOf(oldestOpen - 1) - RollCall.TIMEOUT_MS);
    long forAllMs = isNews ? doubtMs : 0;
    roster.doubtAfter(
        source -> Math.max(forAllMs, turnedAwayMs.getOrDefault(source, 0L)), Roster.BACK_OFF_MS);
    roster.noteFault(source -> Math.max(faultMs(), turnedAwayMs.getOrDefault(source, 0L)));
    // A short wait makes nobody back off, and matters only if it lasts until the windows close.
    long heldMs = Math.max(interruptions.lastMs(), rollCall.findings().troubleMs());
    if (heldMs >= layout.endOf(oldestOpen)) {
      roster.doubtUntil(layout.startOf(below), false);
    }
    // A node that lately had to hold batches may still have one, though later ones have passed it.
    if (rollCall.findings().troubleMs() >= layout.endOf(oldestOpen) - Interruptions.ORDINARY_MS) {
      roster.doubtUntil(layout.startOf(below), true);
    }
  }

  /** For the open windows below this one. Each group adds its own part of a source's events. */
  SourcesBehind below(long below) {
    long oldestOpen = state.oldestOpen();
    List<Laggard> laggards = state.sessions().senders().laggardsAt(below - 1);
    doubtThoseThatOnlyRepeat();
    roster.enter(laggards, oldestOpen);
    long doubtMs = doubtMs();
    spreadDoubt(below);
    toldMs = doubtMs;
    turnedAwayMs.clear();
    waitingSinceMs = NOT_WAITING;
    refused.forgetBefore(layout.startOf(oldestOpen));
    interruptions.forgetBelow(oldestOpen);
    announced.forgetUnnumbered(
        rollCall::hasFailed, source -> state.sessions().senders().hasHeard(source, oldestOpen));

    Map<String, Named> sources = new HashMap<>();
    for (Laggard laggard : laggards) {
      Source source = new Source(laggard.source(), laggard.marked(), laggard.usualEvents());
      sources.merge(
          laggard.source(),
          new Named(source, Math.max(oldestOpen, laggard.from())),
          Shortfalls::join);
    }
    NavigableMap<Long, Totals> added = new TreeMap<>();
    long end = Math.min(below, oldestOpen + DISTINCT_WINDOWS);
    for (long window = oldestOpen; window < end; window++) {
      long judged = window == end - 1 ? below - 1 : window;
      double events = mayLackUnheardSenders(window, laggards) ? Totals.LEAST_OWED : 0;
      for (Map.Entry<String, Double> owed : owedTo(judged, laggards).entrySet()) {
        events += owed.getValue();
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
    sources.keySet().removeIf(name -> name.isEmpty() || !state.speaksFor(name));
    sources.values().forEach(one -> added.merge(one.from(), new Totals(1, 0, 0), Totals::plus));
    added.values().removeIf(Totals.NONE::equals);
    return SourcesBehind.of(
        added,
        List.copyOf(sources.values()),
        interruptions.withoutRoomIn(Range.closedOpen(oldestOpen, below)));
  }

  /** Senders that began or ceased to be idle during an outage have had no chance to be heard. */
  private boolean mayLackUnheardSenders(long window, List<Laggard> laggards) {
    return interruptions.hadOutageIn(window)
        && (!state.sessions().senders().hasLiveSenders()
            || window < rule.oldestAllowed(context.timeMs())
            || laggards.stream().anyMatch(one -> one.marked() && one.from() <= window));
  }

  private Map<String, Double> owedTo(long window, List<Laggard> laggards) {
    Map<String, Double> owed =
        roster.owedTo(window, laggards, state.oldestOpen(), context.timeMs());
    Map<String, Double> seen =
        refused.lackedFrom(layout.startOf(window), state.sessions(), owed.keySet());
    seen.keySet().removeIf(source -> !state.speaksFor(source));
    for (Announcement batch : announced.missingFrom(state.sessions(), window, window)) {
      double share = (double) batch.events() / Announcement.groupsOf(batch.source(), layout);
      seen.merge(batch.source(), share, Double::sum);
    }
    seen.forEach((source, events) -> owed.merge(source, events, Math::max));
    for (Batch held : state.sessions().spans().heldBelow(window + 1, state.openWindows())) {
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
