package dev.magpie.server.group.closing;

import static com.google.common.base.Preconditions.checkState;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.senders.SenderRoster;
import dev.magpie.server.group.state.Admission;
import dev.magpie.server.group.state.GroupState;
import dev.magpie.server.group.state.SealedParts;
import dev.magpie.server.group.state.SessionUsage;
import dev.magpie.server.retention.Ration;
import dev.magpie.server.retention.ServedTime;
import dev.magpie.server.retention.Stamp;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Writes a group's seals when the {@link WindowJudge}, the disks or the memory call for them, and
 * trims its log. Belongs to the term's loop, except where it says.
 */
public final class WindowSealer {
  /** A log's next owner takes a shorter silence for no more than a short pause. */
  private static final long QUIET_MS = 500;

  /** Enough for a poll of the voters to begin and end, even if one of them is silent. */
  private static final long AWAIT_TIME_MS = 1000;

  private final Context context;
  private final Layout layout;
  private final OwnerTerm term;
  private final Loop loop;
  private final GroupLog log;
  private final GroupState state;
  private final SealedParts parts;
  private final Admission admission;
  private final LongSupplier published;
  private final LongConsumer beforeSealBelow;
  private final ClosingRule rule;
  private final TroubleWatch trouble;
  private final WindowJudge judge;
  private final Shortfalls shortfalls;
  private final ServedTime served;
  private final Ration ration;
  private final WaitTrace trace = new WaitTrace();
  // Since when its node has been seen not to know the time.
  private long behindSinceMs = Long.MAX_VALUE;
  private long trimmedAtMs;
  private CompletableFuture<Void> trim = CompletableFuture.completedFuture(null);
  // When all that the group had appended was last durable, and what is then known to be sealed.
  private volatile long progressMs = Long.MIN_VALUE;
  private volatile long sealedBelow = Long.MIN_VALUE;
  private volatile SessionUsage sessionUsage = SessionUsage.NONE;

  public WindowSealer(
      Context context,
      OwnerTerm term,
      GroupLog log,
      GroupState state,
      SealedParts parts,
      Admission admission,
      AnnouncedBatches announced,
      RollCall rollCall,
      LongSupplier published,
      BooleanSupplier marksAreUsed,
      LongConsumer beforeSealBelow) {
    this.beforeSealBelow = beforeSealBelow;
    this.context = context;
    this.layout = context.layout();
    this.term = term;
    this.loop = term.loop();
    this.log = log;
    this.state = state;
    this.parts = parts;
    this.admission = admission;
    this.published = published;
    this.rule = new ClosingRule(context.settingsInForce());
    Interruptions interruptions = new Interruptions(layout, context.timeMs());
    this.trouble = new TroubleWatch(context, loop, state, rule, interruptions, rollCall);
    this.judge = new WindowJudge(context, state, rule, trouble, announced, marksAreUsed);
    this.shortfalls = new Shortfalls(context, state, rule, interruptions, rollCall, announced);
    this.served = new ServedTime(loop, context.clock(), state.stamp());
    this.ration =
        new Ration(
            loop,
            context::timeMs,
            layout.windowMs(),
            term::isSpent,
            context::retentionMs,
            state.stamp().rationed());
    this.trimmedAtMs = state.checkpointServedMs();
  }

  /** Writes what must come before the term's first batch. */
  public void begin(long nodeStartedMs) {
    trouble.noteTakeover(term.nextIndex() == 0, term.ageMs(), term.sinceOfferMs(), nodeStartedMs);
    shortfalls.look(hasRoomForEvents());
    // Every log begins with a checkpoint, and a new one may spare the next owner this replay.
    if (ration.take() || state.lostBelow() > state.oldestOpen()) {
      sealBelow(oldestAllowed());
    }
    // Apart, so that the entry after a loss does not reach the first window that is complete again.
    if (state.lostBelow() > state.oldestOpen()) {
      sealBelow(state.lostBelow());
    }
  }

  /** To be called at each tick. Returns the longest time until the next. */
  public long look(Queue<BatchId> refusedSample) {
    rule.setWaits(context.graceMs(), context.maxWaitMs(), context.partialAfterMs());
    term.setDueIn(rule.dueMs(parts.sealedBelow()) - context.timeMs());
    term.afterAppends(() -> progressMs = loop.nowMs());
    trouble.lookForBackpressure(refusedSample);
    trouble.lookForMoves();
    shortfalls.look(hasRoomForEvents());
    return judge.pauseMs();
  }

  /** To be called for each batch that the log takes. */
  public void noteArrival(Batch batch, OpenWindows open, long nowMs) {
    trace.noteArrival(batch);
    boolean punctual =
        Fingerprint.namesSpans(batch.id())
            ? state.senders().roster().wasPunctual(batch.id().source()) && !isStraggler(batch, open)
            : state.senders().wasPunctual(batch.id());
    if (batch.size() > 0 && punctual && !state.senders().wasLastMissing(batch.id())) {
      long window = Math.max(open.oldest(), layout.windowOf(batch.earliestMs()));
      rule.noteArrival(window, batch.earliestMs(), nowMs);
    }
  }

  /**
   * Its exporter has sent later events, so it leads no backlog. And its windows have closed, though
   * the oldest open one began after the trouble; or its exporter has already missed a window.
   */
  private boolean isStraggler(Batch batch, OpenWindows open) {
    SenderRoster roster = state.senders().roster();
    boolean isOfClosedWindows = batch.latestMs() < layout.startOf(open.oldest());
    return roster.hasPassed(batch.id().source(), batch.latestMs())
        && ((isOfClosedWindows && rule.beganAfterTrouble(open.oldest()))
            || roster.hasBeenLate(batch.id().source()));
  }

  public void note(RefusalReports.Report report) {
    shortfalls.note(report);
  }

  /** To be called for each batch that the log has taken before. Its sender had no answer. */
  public void noteRepeat(Batch batch) {
    if (!batch.retryInfo().comesFromSpool()) {
      state.senders().roster().noteRepeat(batch.id(), context.timeMs());
    }
  }

  public TroubleWatch trouble() {
    return trouble;
  }

  /** When all that the group had appended was last durable. Thread-safe. */
  public long progressMs() {
    return progressMs;
  }

  /** By this term's durable seals. Thread-safe. */
  public long sealedBelow() {
    return sealedBelow;
  }

  /** As of the last seal. Thread-safe. */
  public SessionUsage sessionUsage() {
    return sessionUsage;
  }

  /**
   * Returns when to look again.
   *
   * @param isHeldUp whether batches of the oldest window still wait for a search
   */
  public long sealWhatIsDue(BooleanSupplier isHeldUp) {
    WindowJudge.FirstOpen first = judge.firstOpen(progressMs);
    if (first.window() > state.oldestOpen()
        && (isHeldUp.getAsBoolean() || shortfalls.awaitsRollCall(first.window()))) {
      trace.noteWait(first.window() - 1, state.senders());
      return context.timeMs() + WindowJudge.STEP_MS;
    }
    if (first.window() > state.oldestOpen() && ration.take()) {
      String wait = trace.take(first.window() - 1, state.senders(), layout);
      Steps.note(context, first.window() - 1, "closed", term.log() + " " + wait);
      sealBelow(first.window());
    } else if (context.timeMs() >= layout.endOf(first.window())) {
      trace.noteWait(first.window(), state.senders());
    }
    return first.closesMs();
  }

  /**
   * A node that wakes is told the time within a moment, and until then the group stands still. A
   * batch that it refused instead might be sent again only after its window was sealed.
   */
  public boolean awaitsTheTime() {
    long nowMs = loop.nowMs();
    boolean mayBeBehind = context.clock().mayBeBehind();
    behindSinceMs = mayBeBehind ? Math.min(behindSinceMs, nowMs) : Long.MAX_VALUE;
    return mayBeBehind && nowMs - behindSinceMs < AWAIT_TIME_MS;
  }

  /** A window that was published without this group waits for its backlog like any other. */
  private long oldestAllowed() {
    return rule.oldestAllowed(context.timeMs());
  }

  /** Without room, no event can come into the windows that are left open. */
  public void sealBeyondMaxWait(boolean hasRoom) {
    if (oldestAllowed() > state.oldestOpen() && (hasRoom || ration.take())) {
      sealBelow(oldestAllowed());
    }
  }

  /** Overdue windows give way, oldest first, if they keep the senders from catching up. */
  public void makeRoom(Batch refused, OpenWindows open) {
    long oldest = state.oldestOpen();
    if (context.timeMs() >= layout.endOf(oldest) + context.graceMs()
        && parts.sealedBelow() == oldest
        && admission.windowsFillHalfWith(refused, open)) {
      sealBelow(oldest + 1);
    }
  }

  /**
   * Events expire only after their results. If they took the room that an expiry has freed for
   * results that are far overdue, neither would ever go. One spell can leave them nearly two
   * retentions behind.
   */
  private boolean backlogNeedsTheRoom() {
    if (!ration.isCatchingUp()) {
      return false;
    }
    long keptMs =
        SharedSettings.longest(
            context.directory().view(), SharedSettings::resultsRetentionMs, context.retentionMs());
    long expiring = layout.windowOf(context.timeMs() - 2 * keptMs);
    return published.getAsLong() + 1 < Math.min(oldestAllowed(), expiring);
  }

  public boolean hasRoomForEvents() {
    return term.hasRoom() && !backlogNeedsTheRoom();
  }

  /** With a seal of no window. During or after an outage, the log's silence tells the truth. */
  public void logThatAllIsWell(long lastEventsMs) {
    trouble.lookForPause();
    boolean quiet = loop.nowMs() - lastEventsMs >= QUIET_MS;
    boolean well =
        progressMs >= loop.nowMs() - TroubleWatch.STALL_MS
            && !context.clock().mayBeBehind()
            && !rule.isCatchingUp(context.timeMs());
    if (quiet && well && term.hasRoom()) {
      sealBelow(state.oldestOpen());
    }
  }

  private void sealBelow(long window) {
    stamp();
    beforeSealBelow.accept(window);
    shortfalls.look(hasRoomForEvents());
    Stamp stamp = state.stamp();
    Deque<GroupEntry> entries =
        state.sealBelow(
            window, term.nextIndex(), term.hasRoom(), term.fittingBytes(), shortfalls::below);
    // Each part is let go once it is packed, so the heap holds one copy of the checkpoint.
    while (!entries.isEmpty()) {
      term.append(entries.remove().toBytes(), () -> {});
    }
    parts.foldAhead(state.oldestOpen());
    long checkpoint = state.checkpoint();
    // Spans age by seals, and those need room. A retry that is trimmed is refused as too old.
    long spansFrom = term.hasRoom() ? state.spans().firstEntry() : Long.MAX_VALUE;
    sessionUsage = state.saved().usage();
    long below = state.oldestOpen();
    checkState(below >= window, "a seal left one of its windows open");
    long end = term.nextIndex();
    term.afterAppends(
        () -> {
          checkState(below >= sealedBelow, "seals became durable out of order");
          parts.sealBelow(below, end);
          sealedBelow = below;
          trimIfDue(checkpoint, stamp, spansFrom);
          admission.noteSeal();
        });
  }

  /** Brings the stamp for the next entries up to date. */
  public void stamp() {
    state.advanceStamp(served.ms(), Math.min(published.getAsLong() + 1, parts.sealedBelow()));
    state.noteRationed(ration.spell());
  }

  /** The pace is kept in served time, so a group is trimmed however often its owner changes. */
  private void trimIfDue(long checkpoint, Stamp stamp, long spansFrom) {
    long pauseMs = Stamp.checkPauseMs(context.retentionMs());
    if (stamp.servedMs() / pauseMs > trimmedAtMs / pauseMs && trim.isDone()) {
      trimmedAtMs = stamp.servedMs();
      // A trim that fails is simply part of the next one.
      trim = log.trim(checkpoint, stamp, spansFrom);
    }
  }
}
