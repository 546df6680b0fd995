package dev.magpie.server.failover.takeover;

import com.google.common.collect.Iterables;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Readiness;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stands by for one log during one epoch. Belongs to the controller's loop.
 *
 * <pre>
 *            lag nears the deadline            lag reaches the deadline
 *   WATCHING ----------------------> PREPARING -----------------------> CLAIMING
 *       ^------------------------------------ the owner catches up --------'
 * </pre>
 *
 * <p>The deadline is the detector's patience, plus one timeout for each standby ahead in line. Only
 * the first prepares; the others are URGING it from the end of their patience until their turn. A
 * claim that wins, ours or another's, begins a new epoch and so ends this object.
 */
final class Standby {
  enum State {
    /** The owner is well. */
    WATCHING,
    /** The owner is suspected, and this node replays the log so that a takeover will be short. */
    PREPARING,
    /** The owner has failed, and it is the turn of a standby ahead in line. */
    URGING,
    /** The owner has failed. The controller claims the log at each tick. */
    CLAIMING
  }

  // For which share of a window it follows the log. That differs, so that they come in turn.
  private static final double LEAST_LEAD = 0.15;
  private static final double LEAD_STEP = 0.01;
  private static final int LEADS = 11;

  // The senders' last batches come after this, and need the room.
  private static final double FOLLOWS_UNTIL = 0.98;

  private final Context context;
  private final Loop loop;
  private final FailoverSettings settings;
  private final FailureDetector detector;
  private final FailoverController.Duties duties;
  private final String log;
  final long epoch;
  // Its address may change.
  Member owner;
  // False on a node that has been late, which is first in line only for want of others.
  boolean mayFollow = true;
  private final long sinceMs;
  private final double followsFrom;
  private int rank;
  private Member first;
  private @Nullable DurableMark mark;
  private boolean lacksMemory;
  // When this node was last found unable to take the log over.
  private long unableMs = Long.MIN_VALUE / 2;
  // When a standby behind this one last said that it had given the owner up.
  private long urgedMs = Long.MIN_VALUE / 2;
  // The turns of those ahead begin no earlier.
  private long turnsFromMs = Long.MIN_VALUE / 2;

  Standby(
      Context context,
      Loop loop,
      FailoverSettings settings,
      FailureDetector detector,
      FailoverController.Duties duties,
      String log,
      long epoch,
      Member owner,
      List<Member> line) {
    this.context = context;
    this.loop = loop;
    this.settings = settings;
    this.detector = detector;
    this.duties = duties;
    this.log = log;
    this.epoch = epoch;
    this.owner = owner;
    this.sinceMs = loop.nowMs();
    this.rank = placeIn(line, context);
    this.first = line.get(0);
    this.followsFrom = 1 - LEAST_LEAD - LEAD_STEP * Math.floorMod(log.hashCode(), LEADS);
  }

  /**
   * Takes its place in this line, and tells whether it still has one. Each claim changes the loads
   * by which the line was chosen, so the line stands still while the owner lags. Just after a claim
   * the nodes' views differ, and each could leave the first place to another. So a standby only
   * moves forward then: of two that are first, only one can win its claim.
   */
  boolean moveTo(List<Member> line) {
    if (lagMs() < settings.timeoutMs() / 2) {
      int place = placeIn(line, context);
      first = line.isEmpty() ? first : line.get(0);
      boolean viewsHaveSettled = loop.nowMs() >= sinceMs + settings.timeoutMs();
      boolean forward = place >= 0 && place < rank;
      rank = viewsHaveSettled || forward ? place : rank;
    }
    return rank >= 0;
  }

  /** Or -1. */
  static int placeIn(List<Member> line, Context context) {
    return Iterables.indexOf(line, node -> node.id().equals(context.self()));
  }

  /** Who was first in line when the owner began to lag. */
  Member first() {
    return first;
  }

  boolean isFirst() {
    return rank == 0;
  }

  /** Further patience would not keep the log with its owner, but give all logs to one standby. */
  void urge() {
    urgedMs = loop.nowMs();
  }

  /** Those ahead may be waiting for the voters, as a claim of this node is. */
  void restartTurns() {
    turnsFromMs = loop.nowMs();
  }

  State tick() {
    State state = state();
    LogState heard = detector.stateOf(owner, log, epoch);
    if (heard != null && heard.mark() != null) {
      mark = heard.mark();
    }
    boolean isNext = state == State.PREPARING || state == State.CLAIMING;
    boolean replays =
        (isNext && settings.readiness() != Readiness.REPLAY) || duties.isPartWanted(log);
    if (mark != null && (isFirst() || replays)) {
      context.logs().expectReads(log, mark);
    }
    if (mark != null && (replays || follows())) {
      CompletableFuture<?> step = replays ? duties.catchUp(log, mark) : duties.follow(log, mark);
      loop.after(
          step, done -> lacksMemory = false, failure -> lacksMemory = duties.lacksMemory(failure));
    }
    return state;
  }

  /** The claim that began the epoch was itself a sign of life. */
  private long lagMs() {
    long lagMs = Math.max(detector.lagMs(owner, log, epoch), holdLagMs());
    return Math.min(lagMs, loop.nowMs() - sinceMs);
  }

  /**
   * Stalls that are each borne may together make a result late. So this reaches the patience,
   * however great that is, when the owner has held a window for as long as it may.
   */
  private long holdLagMs() {
    long overdueMs = detector.isCalm() ? detector.overdueMs(owner, log, epoch) : 0;
    // Work that is slow on every node would otherwise go round for ever.
    return overdueMs <= 0 || duties.hasComputeBeenSlow() || isLateAnyway()
        ? 0
        : overdueMs - ResultDeadline.takenOverMs(context.graceMs(), settings) + patienceMs();
  }

  /** A move would then save no promise, and would throw away the work on a long backlog. */
  private boolean isLateAnyway() {
    return duties.resultOverdueMs() > 2 * settings.longestHoldMs();
  }

  /** A result that is long overdue gains nothing by a hurry, and shows that nodes are busy. */
  private long patienceMs() {
    double progress = duties.nextWindowProgress();
    boolean isNewlyDue = progress >= 1 && progress < 1.1;
    boolean ownerIsNew = sinceMs > loop.nowMs() - settings.timeoutMs();
    return detector.patienceMs(owner, isNewlyDue && !ownerIsNew);
  }

  private State state() {
    boolean urged = loop.nowMs() - urgedMs < settings.timeoutMs();
    long patienceMs = Math.min(patienceMs(), urged ? settings.timeoutMs() : Long.MAX_VALUE);
    long turnsMs = rank * settings.timeoutMs();
    long deadlineMs = patienceMs + turnsMs;
    long lagMs = lagMs();
    if (lagMs >= settings.timeoutMs() / 2 && !isAble()) {
      unableMs = loop.nowMs();
    }
    // It goes last, but does go: no other standby may be able either. What has just ceased to
    // hinder it may have hindered the owner too.
    boolean yields =
        loop.nowMs() - unableMs < deadlineMs && lagMs < deadlineMs + settings.memoryMs();
    boolean itsTurn = lagMs >= deadlineMs && loop.nowMs() - turnsFromMs >= turnsMs;
    // A log that does not fit here is left to the next in line, or to an owner that may return.
    if (itsTurn && !yields && !(lacksMemory && detector.hasSession(owner))) {
      return State.CLAIMING;
    }
    if (!isFirst()) {
      return lagMs >= patienceMs && !yields ? State.URGING : State.WATCHING;
    }
    return lagMs >= patienceMs / 2 ? State.PREPARING : State.WATCHING;
  }

  private boolean isAble() {
    return context.logs().canFence(log) && duties.computeOverdueMs() == 0;
  }

  /**
   * Only a failure near a window's end leaves no time to replay all of it. So it follows only then,
   * from a snapshot. That also keeps the code of a replay compiled.
   */
  private boolean follows() {
    double progress = duties.nextWindowProgress();
    return settings.readiness() == Readiness.FOLLOW
        && mayFollow
        && isFirst()
        && progress >= followsFrom
        && progress < FOLLOWS_UNTIL;
  }
}
