package dev.magpie.server.group.closing;

import static com.google.common.base.Preconditions.checkArgument;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.senders.Awaited;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Decides when a group closes a window. Its caller owns the clock and the log, and {@link
 * TroubleWatch} tells it what happens. All times are the cluster's. Not thread-safe.
 *
 * <ol>
 *   <li>A window closes once it has ended and its live senders are done, and otherwise at the
 *       grace.
 *   <li>It is held beyond the grace only after trouble, or behind a backlog that is shrinking.
 *   <li>It then closes when its senders are done, or once neither trouble nor a punctual sender's
 *       events have come for as long as senders pause between tries.
 *   <li>It is held for at most 3 s, or five times an outage that it met or whose backlog still
 *       arrives, or until {@code partial_after} for an outage elsewhere, unless batches that a
 *       fault held up still wait for credit; and never beyond {@code max_wait}.
 *   <li>A sender becomes punctual by keeping up with a window that closes on time, and ceases to be
 *       so when one closes without it. The sessions keep track of that.
 * </ol>
 */
public final class ClosingRule {
  /** A window passes through these in order, and may skip the middle two. */
  enum State {
    /** It has not ended. */
    OPEN,
    /** It has ended, and some senders may have more. */
    IN_GRACE,
    /** Its grace is over, but Magpie has held senders up. */
    HELD,
    CLOSED
  }

  /** What a window is now, and when it closes unless more is heard. */
  record Verdict(State state, long closesMs) {}

  /** Above a client's longest pause between two tries. Any trouble may hold a window this long. */
  private static final long RETRY_MS = 3000;

  /** Above two such pauses, since a try may go to a node that is still down. */
  static final long PATIENCE_MS = 4500;

  /** A client's longest pause. It is enough where a try at the failed node ends at once. */
  private static final long ONE_TRY_MS = 2000;

  /** A result is promised this long after its window's end. */
  private static final long PROMISED_MS = 11_000;

  /** It leaves time to publish the result. */
  private static final long DEADLINE_MS = PROMISED_MS - 500;

  /** After a longer outage, a sender without watermarks may have begun to back off in earnest. */
  private static final long LONG_OUTAGE_MS = 2500;

  /** Senders catch up within this multiple of an outage, if a quarter of the capacity is spare. */
  static final long CATCH_UP = 5;

  /** A backlog that waits for credit arrives without such a gap. */
  static final long BACKLOG_GAP_MS = 500;

  /** A batch that waited for its regions to be registered comes this soon after a later one. */
  private static final long OVERTAKEN_MS = 1500;

  /** Within this time of reaching the group again, nodes have sent or announced what they held. */
  private static final long NEWS_MS = 150;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * Senders have caught up with it within {@code allowedMs} of its beginning.
   *
   * @param reachedMs from when nodes could reach the group again. A new owner's inbox takes batches
   *     before it serves
   */
  private record Outage(long beganMs, long reachedMs, long endedMs, long allowedMs) {
    /** One that began after the window was due counts as if it had begun just then. */
    long caughtUpMs(long dueMs) {
      return Math.min(beganMs, dueMs) + allowedMs;
    }
  }

  private final Layout layout;
  private long graceMs;
  private long maxWaitMs;
  private long partialAfterMs;

  // The last trouble that any sender may have met, and for how long it will then pause.
  private long troubleMs = NEVER;
  private long pauseMs;
  // The last trouble that no sender can have caused, and the last backpressure, which one can.
  private long faultMs = NEVER;
  private long backpressureMs = NEVER;
  // When a punctual sender's watermark was last behind. It can overtake its backlog.
  private long behindMs = NEVER;
  // Likewise, when one without watermarks was last quiet.
  private long unheardMs = NEVER;
  private RollCall.Findings elsewhere = RollCall.Findings.NONE;
  private final List<Outage> outages = new ArrayList<>();
  // For each open window, when a punctual sender's late events last came.
  private final NavigableMap<Long, Long> arrivalsMs = new TreeMap<>();
  // The windows up to this one have queued up behind one that closed so late.
  private long backlogWindow = NEVER;
  private long backlogMs;
  // The age of the oldest late event: of each open window, and of the one that closed so late.
  private final NavigableMap<Long, Long> agesMs = new TreeMap<>();
  private long backlogAgeMs = Long.MAX_VALUE;

  // The one window that waits for a new sender's missing batch, which may never come.
  private long overtakenWindow = NEVER;

  public ClosingRule(ClusterSettings settings) {
    layout = settings.layout();
    setWaits(settings.graceMs(), settings.maxWaitMs(), settings.partialAfterMs());
  }

  /** They change when a member restarts with another file. */
  void setWaits(long graceMs, long maxWaitMs, long partialAfterMs) {
    this.partialAfterMs = partialAfterMs;
    this.graceMs = graceMs;
    this.maxWaitMs = Math.max(graceMs, maxWaitMs);
  }

  /** The group gave no receipts in this time, for a reason that a sender may have caused. */
  void noteGap(long beganMs, long endedMs) {
    checkArgument(beganMs <= endedMs, "a gap ends before it begins");
    boolean followsLast = beganMs <= troubleMs + RETRY_MS;
    pauseMs = Math.min(RETRY_MS, Math.max(followsLast ? pauseMs : 0, (endedMs - beganMs) / 2));
    troubleMs = Math.max(troubleMs, endedMs);
  }

  /** Likewise, for a reason that no sender can have caused. It may be told again as it goes on. */
  void noteOutage(long beganMs, long endedMs) {
    noteGap(beganMs, endedMs);
    add(new Outage(beganMs, endedMs, endedMs, CATCH_UP * (endedMs - beganMs)));
  }

  /**
   * The log has had no owner since its last entry. That outage adds to what the last owner still
   * allowed for earlier ones, and the time in which that owner served adds nothing.
   *
   * @param caughtUpMs the last owner's {@link #caughtUpMs}, if its log states it
   * @param claimedMs when this owner's term began
   */
  void noteTakeover(
      long oldestOpen, long lastEntryMs, OptionalLong caughtUpMs, long claimedMs, long nowMs) {
    // A quiet log makes a takeover seem longer than it was, but a seal was certainly due.
    long dueMs = Math.min(nowMs, dueMs(oldestOpen));
    noteGap(dueMs, nowMs);
    long beganMs = Math.min(dueMs, lastEntryMs);
    long silentMs = caughtUpMs.isPresent() ? Math.min(nowMs, lastEntryMs) : beganMs;
    long untilMs = Math.max(silentMs, caughtUpMs.orElse(NEVER)) + CATCH_UP * (nowMs - silentMs);
    add(new Outage(beganMs, claimedMs, nowMs, untilMs - beganMs));
  }

  private void add(Outage outage) {
    faultMs = Math.max(faultMs, outage.endedMs);
    outages.removeIf(
        known ->
            known.caughtUpMs(outage.endedMs) < outage.endedMs || known.beganMs >= outage.beganMs);
    outages.add(outage);
  }

  /** Some log has a new owner. The node that failed may have been carrying this group's batches. */
  void noteMove(long nowMs) {
    faultMs = nowMs;
    pauseMs = nowMs <= troubleMs + RETRY_MS ? pauseMs : 0;
  }

  /** The batches of several punctual senders wait for credit, or are refused. */
  void noteBackpressure(long nowMs) {
    noteGap(nowMs - RETRY_MS / 2, nowMs);
    backpressureMs = nowMs;
  }

  /** The last trouble meets every new batch for as long as it lasts, so senders back off fully. */
  void noteLongestPause() {
    pauseMs = RETRY_MS;
  }

  void noteRollCall(RollCall.Findings findings) {
    elsewhere = findings;
  }

  /** A punctual sender's events of this time have come, and count in this window. */
  void noteArrival(long window, long eventMs, long nowMs) {
    // What is dated long before the outage is no backlog of it, and may go on coming for ever.
    if (!outages.isEmpty() && outages.stream().allMatch(one -> eventMs < one.beganMs - maxWaitMs)) {
      return;
    }
    // The end of a backlog comes before its window is due, though each event is late.
    boolean ofBacklog = window <= backlogWindow && nowMs >= eventMs + graceMs + BACKLOG_GAP_MS;
    if (ofBacklog || eventMs < troubleMs || nowMs >= dueMs(layout.windowOf(eventMs))) {
      arrivalsMs.put(window, nowMs);
      agesMs.merge(window, nowMs - eventMs, Math::max);
    }
  }

  /** The windows up to this one have closed. */
  void noteClosed(long window, long nowMs) {
    long lateMs = lastArrivalMs(window) - dueMs(window);
    // A sparse sender's last event may lie early in a window, though its lag is the same.
    boolean isYounger = agesMs.getOrDefault(window, 0L) < backlogAgeMs - backlogMs / 10;
    boolean shrinks = window >= backlogWindow && lateMs < backlogMs * 9 / 10 && isYounger;
    // A window that began after the trouble passes its wait on only if the backlog shrinks.
    if (lateMs > 0 && (!beganAfterTrouble(window) || shrinks)) {
      backlogWindow = layout.windowOf(nowMs);
      backlogMs = lateMs;
      backlogAgeMs = Math.max(lateMs + graceMs, agesMs.getOrDefault(window, Long.MAX_VALUE));
    }
    if (nowMs < dueMs(window + 1) && window >= backlogWindow) {
      outages.removeIf(outage -> outage.endedMs < layout.startOf(window));
      backlogMs = 0;
    }
    long arrivalMs = lastArrivalMs(window + 1);
    arrivalsMs.headMap(window, true).clear();
    agesMs.headMap(window, true).clear();
    if (window < backlogWindow) {
      arrivalsMs.put(window + 1, arrivalMs);
    }
  }

  /** Senders work through a backlog in order, so an older window's events speak for this one. */
  private long lastArrivalMs(long window) {
    return arrivalsMs.headMap(window, true).values().stream().reduce(NEVER, Math::max);
  }

  /** Whether senders may still be catching up with an outage. */
  boolean isCatchingUp(long nowMs) {
    return nowMs <= caughtUpMs();
  }

  /** When the senders will have caught up with every outage, at the latest. */
  long caughtUpMs() {
    long latestMs = NEVER;
    for (Outage outage : outages) {
      latestMs = Math.max(latestMs, outage.caughtUpMs(Long.MAX_VALUE));
    }
    return latestMs;
  }

  /** The windows below this one close whatever is owed. */
  long oldestAllowed(long nowMs) {
    return Math.max(
        layout.windowOf(nowMs - maxWaitMs),
        layout.windowOf(nowMs - graceMs) - ClusterSettings.MAX_OVERDUE_WINDOWS);
  }

  /**
   * @param marksAreUsed whether the cluster's senders are known to send watermarks. Otherwise a
   *     group that knows no sender, or only new ones, cannot tell who else is to come
   */
  Verdict judge(long window, Awaited shown, boolean marksAreUsed, long nowMs) {
    Awaited awaited = elsewhere.oneHangs() ? shown.besideAHungNode() : shown;
    behindMs = awaited.heldUp() && nowMs >= dueMs(window) ? nowMs : behindMs;
    unheardMs = awaited.quiet() ? nowMs : unheardMs;
    if (overtakenWindow == NEVER
        && awaited.overtaken()
        && !awaited.established()
        && nowMs >= layout.endOf(window)) {
      overtakenWindow = window;
    }
    long closesMs = closesMs(window, awaited, marksAreUsed);
    if (nowMs < layout.endOf(window)) {
      return new Verdict(State.OPEN, closesMs);
    }
    State waiting = nowMs < dueMs(window) ? State.IN_GRACE : State.HELD;
    return new Verdict(nowMs < closesMs ? waiting : State.CLOSED, closesMs);
  }

  private long closesMs(long window, Awaited awaited, boolean marksAreUsed) {
    long endMs = layout.endOf(window);
    boolean mayBeHeld = followsTrouble(window) || window <= backlogWindow;
    long heldMs = mayBeHeld ? Math.min(quietMs(window, awaited), limitMs(window, awaited)) : NEVER;
    if (awaited.unmarked()) {
      // A sender that waited for another group ceases to be quiet with any batch of its backlog.
      long throughMs = Math.max(unheardMs, lastArrivalMs(window)) + BACKLOG_GAP_MS;
      heldMs = Math.max(heldMs, Math.min(unservedMs(window), throughMs));
    }
    long latestMs = Math.max(dueMs(window), heldMs);
    if (mayBeHeld && awaited.overtaken() && window == overtakenWindow) {
      // Only that batch can show whether the group's first senders began before the window's end.
      latestMs = Math.max(latestMs, Math.min(latestMs + OVERTAKEN_MS, limitMs(window, awaited)));
    }
    if (awaited.unmarked() || !(awaited.established() || marksAreUsed)) {
      return latestMs;
    }
    // Senders that began during an outage have not been heard yet.
    long heardMs = awaited.established() ? Math.min(heldMs, reachedMs() + NEWS_MS) : heldMs;
    return awaited.late() ? latestMs : Math.max(endMs, heardMs);
  }

  private long reachedMs() {
    return outages.stream().mapToLong(Outage::reachedMs).max().orElse(NEVER);
  }

  /**
   * Whether a window that has met no trouble, and follows no outage, has been held for as long as
   * it may. Nothing explains a sender that is still behind, and any later trouble would renew its
   * wait.
   */
  boolean hasWaitedInVain(long window, Awaited awaited, long nowMs) {
    long limitMs = dueMs(window) + RETRY_MS;
    return beganAfterTrouble(window)
        && outages.isEmpty()
        && nowMs >= limitMs
        && limitMs(window, awaited) == limitMs;
  }

  boolean beganAfterTrouble(long window) {
    return lastTroubleMs() < layout.startOf(window);
  }

  private boolean followsTrouble(long window) {
    return lastTroubleMs() + PATIENCE_MS >= layout.startOf(window);
  }

  private long lastTroubleMs() {
    return Math.max(Math.max(troubleMs, faultMs), elsewhere.troubleMs());
  }

  /** The third sentence. Only a watermark can show that trouble elsewhere has met a sender. */
  private long quietMs(long window, Awaited awaited) {
    long arrivalMs = lastArrivalMs(window);
    if (awaited.heldUp()) {
      long leastMs = elsewhere.onlyDead() ? ONE_TRY_MS : PATIENCE_MS;
      return Math.max(
          endOfWait(window, lastTroubleMs(), leastMs, PATIENCE_MS), arrivalMs + RETRY_MS);
    }
    // Senders pause for longer the longer they have been held up.
    long gapMs =
        Math.min(
            Math.min(RETRY_MS, 3 * pauseMs / 2), arrivalMs - layout.endOf(window) + BACKLOG_GAP_MS);
    long metMs = awaited.late() ? Math.max(troubleMs, faultMs) : troubleMs;
    long triesMs = Math.max(BACKLOG_GAP_MS, pauseOf(awaited));
    // Nothing shows that they need more than one try after short gaps, however many those are.
    long untilMs = Math.min(endOfTries(window, metMs, triesMs), dueMs(window) + RETRY_MS);
    untilMs = Math.max(untilMs, awaited.late() ? behindMs + BACKLOG_GAP_MS : NEVER);
    for (Outage outage : outages) {
      long triedMs = endOfTries(window, outage.endedMs, triesMs);
      untilMs = Math.max(untilMs, Math.min(triedMs, outage.caughtUpMs(dueMs(window))));
    }
    // Where watermarks show that the punctual senders are through, no pause need be guessed.
    boolean mayPause = awaited.unmarked() || !awaited.established() || awaited.stuck();
    return Math.max(untilMs, arrivalMs + Math.max(BACKLOG_GAP_MS, mayPause ? gapMs : 0));
  }

  /** Clients pause for a sixth of their trouble, and other senders for up to all of it. */
  private long pauseOf(Awaited awaited) {
    if (!awaited.unmarked() && !awaited.late() && pauseMs < RETRY_MS) {
      return 2 * pauseMs / 3;
    }
    return awaited.quiet() && 2 * pauseMs > LONG_OUTAGE_MS ? RETRY_MS : pauseMs;
  }

  /** As long as senders pause, or the grace. To keep the deadline, one try of a client must do. */
  private long endOfTries(long window, long fromMs, long triesMs) {
    return endOfWait(window, fromMs, Math.min(triesMs, ONE_TRY_MS), Math.max(triesMs, graceMs));
  }

  /**
   * A wait for senders that show no sign is as long as is wanted, unless less keeps the deadline.
   */
  private long endOfWait(long window, long fromMs, long leastMs, long wantedMs) {
    long untilMs = fromMs + Math.max(leastMs, wantedMs);
    long deadlineMs = layout.endOf(window) + DEADLINE_MS;
    long soonestMs = Math.max(dueMs(window), fromMs + leastMs);
    boolean canKeep = soonestMs < layout.endOf(window) + PROMISED_MS;
    return canKeep ? Math.min(untilMs, Math.max(deadlineMs, soonestMs)) : untilMs;
  }

  /** A batch may need a group that nobody serves, for which the result waits anyway. */
  private long unservedMs(long window) {
    long triedMs = elsewhere.unservedMs() + Math.max(BACKLOG_GAP_MS, elsewhere.unservedForMs() / 2);
    if (elsewhere.unservedMs() >= elsewhere.calledMs()) {
      // That is the latest news, and a dead node may make the next call slow.
      triedMs = Math.max(triedMs, elsewhere.unservedMs() + RETRY_MS);
    }
    boolean isOutage = elsewhere.outageMs() >= layout.endOf(window);
    return Math.min(triedMs, dueMs(window) + (isOutage ? PATIENCE_MS + BACKLOG_GAP_MS : RETRY_MS));
  }

  /** The fourth sentence. */
  private long limitMs(long window, Awaited awaited) {
    long dueMs = dueMs(window);
    long sinceMs = layout.startOf(window) - PATIENCE_MS;
    long limitMs =
        awaited.late() || backpressureMs >= sinceMs
            ? dueMs + RETRY_MS
            : Math.min(dueMs + RETRY_MS, troubleMs + 2 * (CATCH_UP - 1) * pauseMs);
    for (Outage outage : outages) {
      // A window that began after the outage can only be waiting behind its backlog.
      long backlogEndsMs =
          outage.endedMs >= sinceMs ? Long.MAX_VALUE : lastArrivalMs(window) + PATIENCE_MS;
      limitMs = Math.max(limitMs, Math.min(outage.caughtUpMs(dueMs), backlogEndsMs));
    }
    if (elsewhere.outageMs() >= sinceMs) {
      long partialMs = layout.endOf(window) + partialAfterMs;
      limitMs = Math.max(limitMs, Math.min(partialMs, behindMs + BACKLOG_GAP_MS));
    }
    if (faultMs >= sinceMs) {
      limitMs = Math.max(limitMs, Math.min(backpressureMs, lastArrivalMs(window)) + BACKLOG_GAP_MS);
    }
    return limitMs;
  }

  long dueMs(long window) {
    return layout.endOf(window) + graceMs;
  }
}
