package dev.magpie.server.group.closing;

import dev.magpie.protocol.BatchId;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.group.senders.Awaited;
import dev.magpie.server.group.state.GroupState;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Watches for what holds one group's senders up, and tells the {@link ClosingRule} and the {@link
 * Interruptions}. Belongs to the term's loop.
 */
public final class TroubleWatch {
  /** The group's owner looks at its windows at least this often. */
  static final long TICK_MS = 100;

  /** The group's thread has stood still if it has not come round for this long. */
  private static final long PAUSE_MS = 2 * TICK_MS;

  /** A log has stalled once none of its appends has become durable for this long. */
  static final long STALL_MS = 400;

  /** A flood may keep disks busy for so long. A longer stall is an outage. */
  private static final long BUSY_DISK_MS = 2000;

  /** A shorter stall counts only if a sender is seen to wait. Slow disks stay below it. */
  private static final long HANG_MS = 4000;

  /** What a thread may have done between its last look at the time and being stopped. */
  private static final long USUAL_WORK_MS = 100;

  /** For so long after a log has moved, a node may be busy with replays and backlogs. */
  private static final long RECOVERY_MS = 10_000;

  /** So long before a window is due, its group begins to ask why senders are missing. */
  private static final long ROLL_CALL_LEAD_MS = 200;

  /** Enough for a call that is under way and for one more, though a node is silent in both. */
  private static final long ROLL_CALL_WAIT_MS = 3000;

  /** Backpressure on this many sources within a second is trouble, and not one sender's flood. */
  private static final int HELD_SOURCES = 4;

  private static final long HELD_WITHIN_MS = 1000;

  private final Context context;
  private final Loop loop;
  private final GroupState state;
  private final ClosingRule rule;
  private final Interruptions interruptions;
  private final RollCall rollCall;
  private final Map<String, Long> heldAtMs = new HashMap<>();
  private ClusterView view;
  private long epochs;
  private long movedMs = Long.MIN_VALUE;
  // At the last look: the elapsed time, the thread's work, the process's pauses, and the time.
  private long lookedMs;
  private long lookedWorkedMs;
  private long lookedPausedMs;
  private long lookedTimeMs;
  // When the thread last came round after a pause.
  private long wokeMs;
  // The last stall, until the rule has been told of it.
  private long stallMs;
  private long stallEndedMs;
  private volatile boolean stalled;

  TroubleWatch(
      Context context,
      Loop loop,
      GroupState state,
      ClosingRule rule,
      Interruptions interruptions,
      RollCall rollCall) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.rule = rule;
    this.interruptions = interruptions;
    this.rollCall = rollCall;
    view = context.directory().view();
    epochs = sumOfEpochs(view);
    lookedMs = loop.nowMs();
    wokeMs = lookedMs;
    lookedWorkedMs = loop.workedMs();
    lookedPausedMs = context.clock().pausedMs();
    lookedTimeMs = context.timeMs();
  }

  /**
   * A takeover is the first outage. A log without live senders is silent anyway, so it was
   * interrupted only if a seal is long overdue, or this node has started since its last entry.
   *
   * @param sinceOfferMs since the last owner offered the log by the plan. Its silence before that
   *     left no backlog to wait for
   */
  void noteTakeover(boolean newLog, long termAgeMs, long sinceOfferMs, long nodeStartedMs) {
    long nowMs = context.timeMs();
    long dueMs = Math.min(nowMs, rule.dueMs(state.oldestOpen()));
    long servedMs = Math.max(state.lastEntryMs(), Math.min(dueMs, nowMs - sinceOfferMs));
    rule.noteTakeover(state.oldestOpen(), servedMs, state.caughtUpMs(), nowMs - termAgeMs, nowMs);
    state.logCatchUpBy(this::caughtUpMs);
    long silentMs = Math.min(dueMs, state.lastEntryMs());
    boolean wasDown =
        state.senders().hasLiveSenders()
            || nowMs - dueMs > Interruptions.ORDINARY_MS
            || nowMs - silentMs > loop.nowMs() - nodeStartedMs;
    if (!newLog) {
      interruptions.note(wasDown ? silentMs : dueMs, nowMs);
    }
  }

  /**
   * For an entry of this time. It may be the first after a pause, and the last of its owner, so the
   * time since the last look counts as an outage until a look has judged it.
   */
  private long caughtUpMs(long nowMs) {
    long unjudgedMs = nowMs - lookedTimeMs;
    return Math.max(
        rule.caughtUpMs(),
        unjudgedMs > PAUSE_MS ? lookedTimeMs + ClosingRule.CATCH_UP * unjudgedMs : nowMs);
  }

  /**
   * After a pause, the senders' batches may still lie in the sockets. A pause shows in both the
   * elapsed and the cluster's time, which may take a second step to catch up. A jump of either is
   * none. A sender can keep the thread busy, so a pause that it spent working is no outage.
   */
  public void lookForPause() {
    boolean mayBeBehind = context.clock().mayBeBehind();
    long nowMs = context.timeMs();
    long lengthMs = Math.min(loop.nowMs() - lookedMs, nowMs - lookedTimeMs);
    long workedMs = loop.workedMs();
    long pausedMs = context.clock().pausedMs();
    if (lengthMs > PAUSE_MS) {
      lookForMoves();
      boolean stopped = pausedMs > lookedPausedMs || workedMs - lookedWorkedMs <= USUAL_WORK_MS;
      noteGap(lengthMs, nowMs, stopped || movedMs > nowMs - lengthMs - RECOVERY_MS);
    }
    wokeMs = loop.nowMs() - lookedMs > PAUSE_MS ? loop.nowMs() : wokeMs;
    lookedWorkedMs = workedMs;
    lookedPausedMs = mayBeBehind ? lookedPausedMs : pausedMs;
    lookedMs = mayBeBehind ? lookedMs : loop.nowMs();
    lookedTimeMs = nowMs;
  }

  /**
   * @param durableMs when all that the group had appended was last durable, by the loop's time
   */
  void lookForStall(long durableMs) {
    long lengthMs = loop.nowMs() - Math.max(durableMs, wokeMs);
    stalled = lengthMs > STALL_MS;
    if (stalled) {
      stallEndedMs = context.timeMs();
      stallMs = lengthMs;
    }
    if (lengthMs > HANG_MS) {
      noteLastStall();
    }
  }

  private void noteLastStall() {
    if (stallMs > 0) {
      noteGap(stallMs, stallEndedMs, stallMs > BUSY_DISK_MS);
      stallMs = 0;
    }
  }

  /** As of the last look. Thread-safe. */
  public boolean hasStalled() {
    return stalled;
  }

  private void noteGap(long lengthMs, long nowMs, boolean isOutage) {
    long beganMs = nowMs - lengthMs;
    interruptions.note(beganMs, nowMs);
    if (isOutage) {
      rule.noteOutage(beganMs, nowMs);
    } else {
      rule.noteGap(beganMs, nowMs);
    }
  }

  /** Senders that are new or always late do not count, since a flood is made of those. */
  void lookForBackpressure(Queue<BatchId> heldSample) {
    long nowMs = loop.nowMs();
    boolean held = false;
    for (int left = heldSample.size(); left > 0; left--) {
      BatchId id = heldSample.remove();
      if (state.senders().wasPunctual(id)) {
        heldAtMs.put(id.source(), nowMs);
        held = true;
      }
    }
    heldAtMs.values().removeIf(atMs -> nowMs - atMs > HELD_WITHIN_MS);
    if (held && heldAtMs.size() >= HELD_SOURCES) {
      noteBackpressure();
    }
  }

  /** A batch is refused because this node cannot tell the time. */
  public void noteUnknownTime() {
    noteBackpressure();
    rule.noteLongestPause();
  }

  private void noteBackpressure() {
    long nowMs = context.timeMs();
    interruptions.note(nowMs - TICK_MS, nowMs);
    rule.noteBackpressure(nowMs);
  }

  @SuppressWarnings("ReferenceEquality")
  void lookForMoves() {
    ClusterView latest = context.directory().view();
    long now = latest == view ? epochs : sumOfEpochs(latest);
    view = latest;
    if (now != epochs) {
      epochs = now;
      movedMs = context.timeMs();
      rule.noteMove(movedMs);
    }
  }

  private static long sumOfEpochs(ClusterView view) {
    return view.owners().values().stream().mapToLong(Ownership::epoch).sum();
  }

  /**
   * Asks the other nodes if a punctual sender is about to miss the grace. Returns whether the
   * window must wait for their answers.
   */
  boolean lookElsewhere(long window, Awaited awaited) {
    long dueMs = rule.dueMs(window);
    long overdueMs = context.timeMs() - dueMs;
    if (!(awaited.heldUp() || awaited.stuck() || awaited.quiet())
        || overdueMs < -ROLL_CALL_LEAD_MS) {
      return false;
    }
    noteLastStall();
    RollCall.Findings findings = rollCall.call();
    rule.noteRollCall(findings);
    // For a missing batch it is enough to know how many nodes are silent.
    boolean silenceIsKnown = findings.outageMs() >= dueMs - 2 * RollCall.TIMEOUT_MS;
    return (awaited.heldUp() || (awaited.stuck() && !silenceIsKnown))
        && overdueMs >= 0
        && overdueMs < ROLL_CALL_WAIT_MS
        && findings.calledMs() < dueMs;
  }
}
