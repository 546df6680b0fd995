package dev.magpie.server.pipeline.shard;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.pipeline.shard.RefusalReports.Refusals;
import dev.magpie.server.pipeline.shard.entry.Shortfall.Source;
import dev.magpie.server.pipeline.shard.entry.Shortfall.Totals;
import dev.magpie.server.pipeline.shard.entry.SourcesBehind;
import dev.magpie.server.pipeline.shard.entry.SourcesBehind.Named;
import dev.magpie.server.pipeline.shard.session.Laggard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a group's windows lack when they close, from which the root decides {@code
 * cut_short}. It has no say in when they close. Belongs to the term's loop.
 */
final class Shortfalls {
  /** Enough to learn of a silent node before a window closes. Its session may last much longer. */
  private static final long ROLL_CALL_LEAD_MS = 1300;

  /** While senders are stranded, the roll is called this often, to learn when the outage ends. */
  private static final long WATCH_MS = 1000;

  private final Context context;
  private final Layout layout;
  private final GroupState state;
  private final Absentees absentees;
  private final ClosingRule rule;
  private final Interruptions interruptions;
  private final RollCall rollCall;
  private final AnnouncedBatches announced;
  private final BooleanSupplier marksAreUsed;
  // The windows that the last owner would have marked, for senders that this one does not know.
  private final RangeSet<Long> inherited;
  // An outage that stranded the last owner's senders is taken to have lasted until the takeover.
  private final long inheritedOutageMs;
  private long outageMs = Long.MIN_VALUE;
  private long calledForWindow;
  private long silentMs;
  private @Nullable ClusterView lastView;
  private List<String> missingNodes = List.of();

  Shortfalls(
      Context context,
      GroupState state,
      ClosingRule rule,
      Interruptions interruptions,
      RollCall rollCall,
      AnnouncedBatches announced,
      BooleanSupplier marksAreUsed) {
    this.context = context;
    this.layout = context.layout();
    this.state = state;
    this.absentees = state.absentees();
    this.rule = rule;
    this.interruptions = interruptions;
    this.rollCall = rollCall;
    this.silentMs = context.timeMs() - ROLL_CALL_LEAD_MS;
    this.announced = announced;
    this.marksAreUsed = marksAreUsed;
    this.inherited = state.lastSeal().interrupted();
    this.inheritedOutageMs = state.sessions().stranded().isEmpty() ? 0 : context.timeMs();
  }

  /** To be called at each tick and before each seal. */
  void look(boolean hasRoom) {
    long nowMs = context.timeMs();
    interruptions.look(nowMs, hasRoom);
    if (interruptions.lastOutageMs() > outageMs) {
      outageMs = interruptions.lastOutageMs();
      absentees.suspect(liveSenders(), outageMs, true);
    }
    lookForMissingNodes(nowMs);
    if (!state.sessions().stranded().isEmpty()
        && nowMs - rollCall.findings().calledMs() >= WATCH_MS) {
      rollCall.call();
    }
  }

  /** A node that is cut off or starting cannot report whom it refuses. */
  @SuppressWarnings("ReferenceEquality")
  private void lookForMissingNodes(long nowMs) {
    long window = layout.windowOf(nowMs + ROLL_CALL_LEAD_MS - context.graceMs());
    if (window != calledForWindow && state.sessions().awaited(state.oldestOpen()).unmarked()) {
      rollCall.call();
    }
    calledForWindow = window;
    ClusterView view = context.directory().view();
    List<String> missing = view == lastView ? missingNodes : missingIn(view);
    lastView = view;
    if (!missingNodes.containsAll(missing) || rollCall.findings().outageMs() > silentMs) {
      silentMs = nowMs;
      absentees.suspect(liveSenders(), nowMs, false);
    } else if (!missing.isEmpty()) {
      absentees.keepSuspecting(nowMs);
    }
    missingNodes = missing;
  }

  private static List<String> missingIn(ClusterView view) {
    return view.members().values().stream()
        .filter(node -> !view.present().contains(node.id()))
        .filter(node -> node.has(Role.INGEST) && !node.leaving())
        .map(Member::id)
        .toList();
  }

  void note(RefusalReports.Report report) {
    boolean mayBeAnyone = false;
    for (Refusals told : report.refusals()) {
      BatchId id = told.id();
      if (id == null || !state.sessions().sendsWatermarks(id)) {
        long events = state.speaksFor(told.sender().source()) ? told.events() : 0;
        Refusals here =
            new Refusals(told.sender(), id, told.onlyThatBatch(), told.lastMs(), events);
        mayBeAnyone |= absentees.noteRefusals(report.node(), here) && id == null;
      }
    }
    if (mayBeAnyone) {
      absentees.suspect(liveSenders(), context.timeMs(), false);
    }
  }

  private List<Laggard> liveSenders() {
    return state.sessions().laggardsAt(state.oldestOpen());
  }

  /** For the open windows below this one. Each group adds its own part of a source's events. */
  SourcesBehind below(long window) {
    long oldestOpen = state.oldestOpen();
    List<Laggard> laggards = state.sessions().laggardsAt(window - 1);
    NavigableMap<Long, Totals> added = new TreeMap<>();
    Map<String, Named> sources = new HashMap<>();
    for (Laggard laggard : laggards) {
      long from = Math.max(oldestOpen, laggard.from());
      long usual = laggard.usualEvents();
      if (laggard.marked()) {
        added.merge(from, new Totals(0, usual, usual - laggard.recentEvents()), Totals::plus);
      }
      if (state.speaksFor(laggard.source())) {
        Source source = new Source(laggard.source(), laggard.marked(), usual);
        sources.merge(laggard.source(), new Named(source, from), Shortfalls::join);
      }
    }
    List<Laggard> overdue = laggards.stream().filter(Laggard::marked).toList();
    List<Absentees.Lack> lacks = absentees.lacks();
    lacks.addAll(lacksOfStranded(overdue));
    lacks.addAll(lacksOfAnnounced(window));
    for (Absentees.Lack lack : lacks) {
      if (lack.lastWindow() < oldestOpen) {
        continue;
      }
      long from = Math.max(oldestOpen, lack.firstWindow());
      added.merge(from, new Totals(0, lack.events(), lack.events()), Totals::plus);
      if (lack.lastWindow() + 1 < window) {
        added.merge(
            lack.lastWindow() + 1, new Totals(0, -lack.events(), -lack.events()), Totals::plus);
      }
      if (!lack.source().equals(RefusalReports.UNKNOWN_SOURCE) && state.speaksFor(lack.source())) {
        Source source = new Source(lack.source(), true, lack.events());
        sources.merge(
            lack.source(),
            new Named(source, from),
            (known, lacking) -> new Named(source, Math.min(known.from(), from)));
      }
    }
    sources.values().forEach(one -> added.merge(one.from(), new Totals(1, 0, 0), Totals::plus));
    return SourcesBehind.of(added, List.copyOf(sources.values()), interrupted(window, laggards));
  }

  private List<Absentees.Lack> lacksOfAnnounced(long below) {
    return announced.missingFrom(state.sessions(), state.oldestOpen(), below - 1).stream()
        .map(
            one ->
                new Absentees.Lack(one.source(), one.firstWindow(), one.lastWindow(), shareOf(one)))
        .toList();
  }

  /** All groups of a row hear of the whole batch. */
  private long shareOf(AnnouncedBatches.Announcement batch) {
    int rowStart = layout.rowStartOf(batch.source());
    int groups = layout.groupOf(rowStart + layout.columns() - 1) - layout.groupOf(rowStart) + 1;
    return (batch.events() + groups - 1) / groups;
  }

  private List<Absentees.Lack> lacksOfStranded(List<Laggard> overdue) {
    long elsewhereMs = Math.max(inheritedOutageMs, rollCall.findings().outageMs());
    long lastWindow = layout.windowOf(elsewhereMs + ClosingRule.PATIENCE_MS);
    if (lastWindow < state.oldestOpen()) {
      state.sessions().stranded().forget();
      return List.of();
    }
    return state.sessions().stranded().add(overdue).entrySet().stream()
        .map(lack -> new Absentees.Lack(lack.getKey(), lastWindow, lack.getValue()))
        .toList();
  }

  /** It may reach beyond the windows that close, which tells the next owner. */
  private RangeSet<Long> interrupted(long window, List<Laggard> laggards) {
    long oldestOpen = state.oldestOpen();
    boolean sendersAreKnown = state.sessions().hasLiveSenders() || marksAreUsed.getAsBoolean();
    long nowMs = context.timeMs();
    long unheardBelow = sendersAreKnown ? rule.oldestAllowed(nowMs) : Long.MAX_VALUE;
    RangeSet<Long> windows =
        interruptions.cutShort(
            Range.closedOpen(oldestOpen, window), unheardBelow, context.graceMs(), laggards);
    long arrivalMs = rule.lastBacklogMs(window);
    // Without watermarks, only its arrival shows that a backlog has not ended.
    if (nowMs < arrivalMs + ClosingRule.BACKLOG_GAP_MS
        && !laggards.stream().allMatch(Laggard::marked)) {
      long overdueBelow = layout.windowOf(arrivalMs - context.graceMs());
      Interruptions.add(windows, oldestOpen, Math.min(overdueBelow, window));
    }
    long lackBelow = layout.windowOf(absentees.lacksUnknownUntilMs()) + 1;
    // While windows stay long overdue, a next owner sees the outage and its senders by itself.
    boolean overdue = nowMs - rule.dueMs(window) > Interruptions.ORDINARY_MS;
    Interruptions.add(windows, oldestOpen, overdue ? Math.min(window, lackBelow) : lackBelow);
    windows.addAll(inherited.subRangeSet(Range.atLeast(oldestOpen)));
    return windows;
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
