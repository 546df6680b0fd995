package dev.magpie.server.shard;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.session.Awaited;
import dev.magpie.server.shard.session.Laggard;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides when a group seals a window. Its caller owns the clock and the log. All times are the
 * cluster's. Not thread-safe.
 *
 * <ul>
 *   <li><b>Early:</b> once the window has ended, and its live senders are done with it.
 *   <li><b>At the grace,</b> if some are late or send no watermarks.
 *   <li><b>Late,</b> after an outage in which the group could not take events. The grace is then
 *       suspended for as long as the events that were held up keep arriving. A sender can stretch
 *       that only to a multiple of the outage. It can cause backpressure and short pauses itself,
 *       so however many of those there are, a window waits only for the clients' next tries. Nor do
 *       long outages add up: a window waits as long as the worst of them accounts for by itself.
 *   <li><b>Once a punctual sender is done,</b> if its watermark shows that it is behind and the
 *       cluster has had a fault, wherever that was. Each fault holds the window for such a sender
 *       until the clients' next tries after its end, and no longer than its kind allows.
 * </ul>
 */
final class SealPolicy {
  /** Late senders are not awaited if they owe less than this share of the group's events. */
  static final double NEGLIGIBLE_SHARE = 0.001;

  /** But they are for this long, by when the punctual ones have arrived, whatever their clocks. */
  private static final long PUNCTUAL_MS = 50;

  /** Or in proportion to their share, up to this long. Else busy groups would always use it up. */
  private static final long NEGLIGIBLE_WAIT_MS = 200;

  /** Senders catch up within this multiple of an outage, if a quarter of the capacity is spare. */
  private static final long CATCH_UP_PER_OUTAGE = 4;

  /** Above a client's longest pause between two tries. */
  private static final long MAX_RETRY_MS = 3000;

  /**
   * Above two such pauses, since a try may go to a node that is still down, and above a client's
   * longest wait for a node.
   */
  static final long MAX_RETRIES_MS = 4500;

  /** From a window's end. A fault elsewhere must leave time to show a result within 11 s. */
  private static final long ELSEWHERE_LIMIT_MS = 8000;

  /** A partial result is promised within 3 s of its deadline, and needs one to be published. */
  private static final long PAST_DEADLINE_MS = 2000;

  /** A group that nobody serves this long after a window's end has made its result late anyway. */
  private static final long LATE_RESULT_MS = 10_000;

  /** How soon a group looks again for the outcome of a roll call. */
  private static final long LOOK_AGAIN_MS = 10;

  /** A flood may keep disks busy for so long, so a shorter stall counts as backpressure does. */
  private static final long BUSY_DISK_MS = 2000;

  /** Two reports of the same stall may differ by this much. */
  private static final long STALL_SLACK_MS = 100;

  /** How long a client waits for a silent node. Its next try may go to the failed one again. */
  private static final long REROUTE_MS = 400;

  /** What a thread may have done between its last look at the time and being stopped. */
  private static final long USUAL_WORK_MS = 100;

  /** For so long after a failover, a node may be busy with replays and the senders' backlogs. */
  private static final long RECOVERY_MS = 10_000;

  /** A backlog has not ended until none of it has come for at least this long. */
  private static final long BACKLOG_GAP_MS = 500;

  private record Outage(long beganMs, long lengthMs, boolean elsewhere) {
    Outage(long beganMs, long lengthMs) {
      this(beganMs, lengthMs, false);
    }

    long endMs() {
      return beganMs + lengthMs;
    }

    /** One that began after the window was due counts as if it had begun just then. */
    long caughtUpMs(long dueMs) {
      return Math.min(beganMs, dueMs) + lengthMs + CATCH_UP_PER_OUTAGE * lengthMs;
    }

    boolean liesWithin(Outage other) {
      return elsewhere == other.elsewhere
          && beganMs >= other.beganMs - STALL_SLACK_MS
          && endMs() <= other.endMs() + STALL_SLACK_MS;
    }
  }

  private final Layout layout;
  private final Interruptions interruptions;
  private long graceMs;
  private long maxWaitMs;
  private long partialAfterMs;
  // Outages that follow each other closely form one spell. These say when the group first and last
  // served again in it, and for how long it did not serve: at most, and for certain.
  private long firstResumedMs;
  private long resumedMs;
  private long outageMs;
  private long certainOutageMs;
  // Each outage adds to the time for catching up.
  private long catchUpEndMs;
  // Those that no sender could have caused, for as long as senders may be catching up with them.
  private final List<Outage> longOutages = new ArrayList<>();
  private final long takenOverMs;
  // When its last pause ended.
  private long wokeMs;
  private long refusedMs = Long.MIN_VALUE;
  private long failoverMs = Long.MIN_VALUE;
  private RollCall.Findings roll = RollCall.Findings.NONE;
  // When a punctual sender was last seen to be behind although the grace had ended.
  private long behindMs;
  // Until then the outcome of a roll call is awaited.
  private long rollAwaitedMs;
  // For each open window, when events last came that the outage had held up.
  private final NavigableMap<Long, Long> lastArrivalMs = new TreeMap<>();

  /**
   * For a new owner, whose takeover is the first outage.
   *
   * @param lastEntryMs when the log last showed an owner at work
   */
  SealPolicy(ClusterSettings settings, long oldestOpen, long lastEntryMs, long nowMs) {
    layout = settings.layout();
    interruptions = new Interruptions(layout, nowMs);
    setWaits(settings.graceMs(), settings.maxWaitMs(), settings.partialAfterMs());
    // The last owner may itself have been waiting, for an outage before.
    long dueMs = layout.endOf(oldestOpen) + graceMs;
    outageMs = Math.max(0, nowMs - Math.min(lastEntryMs, dueMs));
    certainOutageMs = Math.max(0, nowMs - dueMs);
    firstResumedMs = nowMs;
    resumedMs = nowMs;
    catchUpEndMs = nowMs + Math.min(maxWaitMs, CATCH_UP_PER_OUTAGE * outageMs);
    longOutages.add(new Outage(nowMs - outageMs, outageMs));
    takenOverMs = nowMs;
    wokeMs = nowMs;
  }

  /** They change when a member restarts with another file. */
  void setWaits(long graceMs, long maxWaitMs, long partialAfterMs) {
    this.partialAfterMs = partialAfterMs;
    this.graceMs = graceMs;
    this.maxWaitMs = Math.max(graceMs, maxWaitMs);
  }

  /** The group has turned punctual senders away since then. */
  void noteRefusals(long beganMs, long nowMs) {
    refusedMs = nowMs;
    addOutage(Math.max(beganMs, resumedMs), nowMs);
  }

  /** The group has stood still since then. */
  void noteOutage(long beganMs, long nowMs) {
    long lengthMs = addPause(beganMs, nowMs);
    keepIfLong(new Outage(nowMs - lengthMs, lengthMs));
  }

  /**
   * No append of this group became durable in this time. Senders wait for their receipts, so that
   * is an outage, although the group takes batches. It may be told again, with a later end.
   */
  void noteStall(long beganMs, long endedMs) {
    addStall(new Outage(beganMs, endedMs - beganMs));
  }

  /** Likewise for another group, which the senders' batches may need too. */
  void noteStallElsewhere(long beganMs, long endedMs) {
    addStall(new Outage(beganMs, endedMs - beganMs, true));
  }

  private void addStall(Outage stall) {
    if (stall.endMs() > wokeMs) {
      addPause(stall.beganMs(), stall.endMs());
    }
    if (stall.lengthMs() > BUSY_DISK_MS) {
      keepIfLong(stall);
    }
  }

  private void keepIfLong(Outage outage) {
    long endMs = outage.endMs();
    if (CATCH_UP_PER_OUTAGE * outage.lengthMs() > MAX_RETRY_MS) {
      longOutages.removeIf(known -> known.caughtUpMs(endMs) < endMs || known.liesWithin(outage));
      longOutages.add(outage);
    }
  }

  /**
   * The process ran, but the group's thread has not come round since then, and used this much
   * processor time. A sender can keep it busy, so that counts as backpressure does, however long it
   * took and however little of a processor it got. But after a failover the work may be a replay.
   */
  void notePause(long beganMs, long nowMs, long workedMs) {
    if (workedMs <= USUAL_WORK_MS || failoverMs > beganMs - RECOVERY_MS) {
      noteOutage(beganMs, nowMs);
    } else {
      addPause(beganMs, nowMs);
    }
  }

  /** Returns how much of it was not known yet. Refusals that were noted on waking hide none. */
  private long addPause(long beganMs, long nowMs) {
    long lengthMs = addOutage(Math.max(beganMs, wokeMs), nowMs);
    wokeMs = nowMs;
    return lengthMs;
  }

  private long addOutage(long beganMs, long nowMs) {
    if (beganMs > resumedMs + MAX_RETRY_MS) {
      firstResumedMs = nowMs;
      outageMs = 0;
      certainOutageMs = 0;
    }
    interruptions.note(beganMs, nowMs);
    long lengthMs = Math.max(0, nowMs - beganMs);
    outageMs += lengthMs;
    certainOutageMs += lengthMs;
    resumedMs = Math.max(resumedMs, nowMs);
    // An overload that goes on for longer is a lack of capacity, and no wait will mend that.
    catchUpEndMs =
        Math.min(
            Math.max(catchUpEndMs, nowMs) + CATCH_UP_PER_OUTAGE * lengthMs,
            firstResumedMs + maxWaitMs);
    return lengthMs;
  }

  /**
   * Some log has a new owner. The node that failed may have had this group's batches on their way.
   */
  void noteFailover(long nowMs) {
    failoverMs = nowMs;
  }

  /**
   * Once it is done with a window that began after the outage, later stragglers have other causes.
   */
  void noteSeal(long window, long nowMs) {
    if (nowMs >= layout.endOf(window + 1) + graceMs) {
      return;
    }
    longOutages.removeIf(outage -> layout.startOf(window) > outage.endMs());
    if (layout.startOf(window) > resumedMs) {
      catchUpEndMs = Math.min(catchUpEndMs, nowMs);
    }
  }

  /** It has the outages since the takeover. The owner adds those that hold no window. */
  Interruptions interruptions() {
    return interruptions;
  }

  /** Of the windows that close now, those that the group's own trouble leaves short of events. */
  RangeSet<Long> cutShort(
      Range<Long> closing, List<Laggard> laggards, boolean sendersAreKnown, long nowMs) {
    RangeSet<Long> cut =
        interruptions.cutShort(
            closing, sendersAreKnown ? oldestAllowed(nowMs) : Long.MAX_VALUE, graceMs, laggards);
    if (laggards.stream().anyMatch(laggard -> !laggard.marked())) {
      // Without watermarks, only its arrival shows that a backlog has not ended.
      lastArrivalMs.forEach(
          (window, arrivalMs) -> {
            if (nowMs < arrivalMs + BACKLOG_GAP_MS) {
              long overdueBelow = layout.windowOf(arrivalMs - graceMs);
              Interruptions.add(
                  cut,
                  Math.max(window, closing.lowerEndpoint()),
                  Math.min(overdueBelow, closing.upperEndpoint()));
            }
          });
    }
    return cut;
  }

  /** Whether senders may still be catching up with an outage. */
  boolean isCatchingUp(long nowMs) {
    return nowMs <= catchUpEndMs;
  }

  /** Whether a new batch seems to have been held up by the last outage. */
  boolean wasHeldUp(BatchHead batch, long nowMs) {
    long dueBeforeMs = layout.startOf(layout.windowOf(nowMs - graceMs));
    return isCatchingUp(nowMs) && batch.earliestMs() < Math.max(resumedMs, dueBeforeMs);
  }

  /** A sender that is not always late has offered such a batch, with events of this window. */
  void noteCatchingUp(long window, long oldestOpen, long nowMs) {
    lastArrivalMs.headMap(oldestOpen).clear();
    lastArrivalMs.put(Math.max(oldestOpen, window), nowMs);
  }

  /** A punctual sender has missed this window's grace, and the nodes have said this much so far. */
  void noteHeldUp(long window, RollCall.Findings findings, long nowMs) {
    roll = findings;
    behindMs = nowMs;
    if (findings.calledMs() < layout.endOf(window) + graceMs) {
      rollAwaitedMs = nowMs + LOOK_AGAIN_MS;
    }
  }

  /** The windows below this one are sealed whatever is owed. Each overdue one takes memory. */
  long oldestAllowed(long nowMs) {
    return Math.max(
        layout.windowOf(nowMs - maxWaitMs), layout.windowOf(nowMs - graceMs) - SealedParts.KEPT);
  }

  /**
   * When to seal a window, unless more is heard.
   *
   * @param marksAreUsed whether the cluster's senders are known to send watermarks. Otherwise a
   *     group that knows no sender, or only new ones, cannot tell who else is to come
   */
  long sealAtMs(long window, Awaited awaited, boolean marksAreUsed) {
    long endMs = layout.endOf(window);
    long heldUntilMs = heldUntilMs(window, awaited);
    if (!awaited.unmarked() && (awaited.established() || marksAreUsed)) {
      if (!awaited.late()) {
        // Senders that began during an outage have not been heard yet.
        return awaited.established() ? endMs : Math.max(endMs, heldUntilMs);
      }
      if (awaited.owedShare() < NEGLIGIBLE_SHARE) {
        long waitMs = (long) (NEGLIGIBLE_WAIT_MS * awaited.owedShare() / NEGLIGIBLE_SHARE);
        return Math.max(endMs + Math.min(graceMs, Math.max(PUNCTUAL_MS, waitMs)), heldUntilMs);
      }
    }
    return Math.max(endMs + graceMs, heldUntilMs);
  }

  private long heldUntilMs(long window, Awaited awaited) {
    // A quiet log makes an outage seem longer than it was, so its full length counts only for
    // senders whose watermarks show that they are behind.
    long lengthMs = awaited.late() ? outageMs : certainOutageMs;
    // Clients pause between tries in proportion to it.
    long longestMs = awaited.late() ? MAX_RETRIES_MS : MAX_RETRY_MS;
    long retryMs = Math.max(graceMs, Math.min(longestMs, lengthMs / 2));
    // They work through a backlog in order, so an older window's events speak for this one too.
    long arrivalMs = Long.MIN_VALUE;
    for (long oneMs : lastArrivalMs.headMap(window, true).values()) {
      arrivalMs = Math.max(arrivalMs, oneMs);
    }
    long dueMs = layout.endOf(window) + graceMs;
    long latestMs = dueMs + MAX_RETRY_MS;
    // Each pause renews the wait for the next tries, but only while there are signs of a backlog.
    long awaitedMs = Math.max(latestMs, refusedMs + retryMs);
    for (Outage outage : longOutages) {
      latestMs = Math.max(latestMs, limitMs(outage, window));
      long triedMs = Math.max(outage.endMs(), arrivalMs) + retryMs;
      awaitedMs = Math.max(awaitedMs, Math.min(triedMs, limitMs(outage, window)));
    }
    long backlogEndMs = arrivalMs + backlogGapMs(window, awaited, arrivalMs);
    long heldMs = Math.max(Math.min(resumedMs + retryMs, awaitedMs), backlogEndMs);
    heldMs = Math.min(heldMs, Math.min(catchUpEndMs, latestMs));
    long reroutedMs = Math.max(failoverMs, takenOverMs) + REROUTE_MS + graceMs;
    long punctualMs = Math.min(behindMs + BACKLOG_GAP_MS, punctualAwaitedMs(window));
    return awaited.late()
        ? Math.max(Math.max(heldMs, punctualMs), Math.min(reroutedMs, latestMs))
        : heldMs;
  }

  /**
   * While the cluster answers slowly, a busy sender's batches are paced and come seconds apart. A
   * watermark shows that more is to come. Without one, only a window that is late anyway bears such
   * a gap.
   */
  private long backlogGapMs(long window, Awaited awaited, long arrivalMs) {
    long promptUntilMs = layout.endOf(window) + MAX_RETRY_MS;
    long lateMs = Math.max(arrivalMs, promptUntilMs) - promptUntilMs;
    long gapMs = awaited.heldUp() ? MAX_RETRY_MS : Math.min(MAX_RETRY_MS, lateMs);
    return Math.max(BACKLOG_GAP_MS, gapMs);
  }

  private long elsewhereLimitMs() {
    return Math.min(ELSEWHERE_LIMIT_MS, partialAfterMs + PAST_DEADLINE_MS);
  }

  /** Until when this outage may hold the window, whatever arrives. */
  private long limitMs(Outage outage, long window) {
    long endMs = layout.endOf(window);
    long caughtUpMs = Math.min(outage.caughtUpMs(endMs + graceMs), outage.endMs() + maxWaitMs);
    return outage.elsewhere() ? Math.min(caughtUpMs, endMs + elsewhereLimitMs()) : caughtUpMs;
  }

  /** Until when the faults so far hold a window for a punctual sender that is behind. */
  private long punctualAwaitedMs(long window) {
    long endMs = layout.endOf(window);
    long dueMs = endMs + graceMs;
    // A sender may have caused these, or the cluster may be well and only have moved a log.
    long troubleMs = Math.max(Math.max(resumedMs, failoverMs), roll.heldMs());
    long untilMs =
        Math.min(Math.max(troubleMs + MAX_RETRIES_MS, rollAwaitedMs), dueMs + MAX_RETRY_MS);
    untilMs =
        Math.max(untilMs, Math.min(roll.silentMs() + MAX_RETRIES_MS, endMs + elsewhereLimitMs()));
    // Until its deadline the result waits for a group that nobody serves, so this one can wait too.
    if (roll.unservedMs() >= Math.min(roll.calledMs(), endMs + LATE_RESULT_MS)) {
      untilMs =
          Math.max(untilMs, Math.min(roll.unservedMs() + MAX_RETRIES_MS, endMs + partialAfterMs));
    }
    for (Outage outage : longOutages) {
      untilMs =
          Math.max(untilMs, Math.min(outage.endMs() + MAX_RETRIES_MS, limitMs(outage, window)));
    }
    return untilMs;
  }
}
