package dev.magpie.server.failover.placement;

import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.NodeBacklog.Spell;
import dev.magpie.server.failover.placement.Processors.Load;
import dev.magpie.server.failover.placement.Reports.Heard;
import dev.magpie.server.failover.placement.Reports.Report;
import java.util.Comparator;
import java.util.List;

/**
 * Sets this node's {@link NodeBacklog} and load beside the {@link Reports} of a few others. What
 * all of them share, such as too many events or cold code, no move can mend. Belongs to the
 * controller's loop.
 */
final class Comparison {
  /** A backlog matters from this size on. */
  static final long BEHIND_MS = 100;

  /** Another node is prompt if its backlog is this many times shorter. */
  private static final int MARGIN = 3;

  /**
   * A close brings the work of a quarter of a second at once. Processors that are this full need
   * over half a second for it, though no batch waits at other times.
   */
  private static final double CROWDED = 2.0 / 3;

  /** Another node is roomier if so much more of its processors is idle. */
  private static final double ROOMIER = 0.25;

  /** A node may fill up to this far from those two, so that it keeps what it takes. */
  private static final double SLACK = 0.1;

  /** Only so long a backlog is worth making another node crowded. */
  private static final long FAR_BEHIND_MS = 1000;

  /** Even then, a busier node would only be the next to fall behind. */
  private static final double MOST_OF_A_TAKER = 0.85;

  /** A rise that all nodes share reaches some of them first, by up to this much. */
  private static final long LEAD_MS = 150;

  /** A surge that lasts becomes usual within 20 s. One that is brief is remembered for 6. */
  private static final long RECENT_MS = 5000;

  private static final long USUAL_MS = 30_000;
  private static final int ASKED_IN_TROUBLE = 4;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Context context;
  private final Loop loop;
  private final NodeBacklog.Gauges gauges;
  private final NodeBacklog backlog;
  private final Processors processors;
  private final Reports reports;
  private long tickedMs;
  private long neededMs = NEVER;
  private long behindSinceMs = Long.MAX_VALUE;
  // Events a second.
  private double latestRate;
  private double recentRate;
  private double usualRate;
  private Load load = Load.NONE;
  private Spell last = Spell.NONE;

  Comparison(Context context, Loop loop, NodeBacklog.Gauges gauges, Processors processors) {
    this.context = context;
    this.loop = loop;
    this.gauges = gauges;
    this.backlog = new NodeBacklog(loop, gauges);
    this.processors = processors;
    this.tickedMs = loop.nowMs();
    this.reports = new Reports(context, loop);
  }

  void follow(Placement placement) {
    reports.follow(placement);
  }

  /**
   * To be called at each of the controller's ticks. A node that keeps up asks one other.
   *
   * @param onTrial whether it must measure even without batches
   * @param willing whether it would take another's log
   */
  void tick(boolean onTrial, boolean willing, boolean resultIsDue) {
    long nowMs = loop.nowMs();
    reports.dropOld();
    long events = gauges.takeEvents();
    neededMs = onTrial || events > 0 ? nowMs : neededMs;
    latestRate = faded(latestRate, events, Load.OVER_MS / 2.0);
    recentRate = faded(recentRate, events, RECENT_MS);
    usualRate = faded(usualRate, events, USUAL_MS);
    load = processors.load();
    tickedMs = nowMs;
    if (nowMs - Math.max(neededMs, reports.askedMs()) > Reports.FRESH_MS) {
      backlog.rest();
    } else {
      backlog.measure(reports.linkMs(), resultIsDue);
    }
    long waitMs = Math.max(backlog.recentMs(), backlog.meanMs());
    reports.setOwn(
        new Report(
            waitMs,
            last,
            0,
            -1,
            (long) recentRate,
            willing && load.busy() < MOST_OF_A_TAKER,
            percent(1 - load.busy())));

    behindSinceMs = lastingMs() < BEHIND_MS / 2 ? Long.MAX_VALUE : Math.min(behindSinceMs, nowMs);
    if (behindSinceMs <= nowMs || load.lasting(1) >= CROWDED - SLACK) {
      reports.askOthers(ASKED_IN_TROUBLE);
    } else if (nowMs - neededMs <= Reports.FRESH_MS) {
      // The partners of a node on trial may be as slow as it is.
      if (onTrial) {
        reports.askOthers(1);
      } else {
        reports.askAPartner();
      }
    }
  }

  private double faded(double rate, long newEvents, double withinMs) {
    return rate * Math.exp((tickedMs - loop.nowMs()) / withinMs) + 1000.0 * newEvents / withinMs;
  }

  NodeBacklog backlog() {
    return backlog;
  }

  /** The backlog that has lasted, and is still there. */
  long lastingMs() {
    return Math.min(backlog.meanMs(), backlog.recentMs());
  }

  /** Whether it has a backlog, and half of the others are prompt beside it. */
  boolean isBehind() {
    long ownMs = lastingMs();
    return Math.min(ownMs, backlog.latestMs()) >= BEHIND_MS
        && reports.holdsForHalf(
            one -> one.askedMs() - LEAD_MS >= behindSinceMs && isPrompt(one, ownMs));
  }

  /**
   * Whether the next close will put it behind, and half of the others have the room for theirs. If
   * it has few logs and the load is mostly its neighbours', to give more away would change little.
   */
  boolean isCrowded(boolean hasFewLogs) {
    return lastingLoad() >= crowdedFrom() + (hasFewLogs && hasNeighbours() ? SLACK : 0)
        && !backlog.hasStalledWithin(Load.OVER_MS)
        && reports.holdsForHalf(this::isRoomier);
  }

  private double crowdedFrom() {
    return Math.max(CROWDED, reports.typical(Report::busyPercent) / 100.0 + ROOMIER);
  }

  /** With no more events than others have, since heavy logs would crowd any machine. */
  private double lastingLoad() {
    return load.lasting(Math.min(1, reports.typical(Report::events) / Math.max(1, latestRate)));
  }

  private static boolean isPrompt(Heard other, long besideMs) {
    return MARGIN * other.report().waitMs() <= besideMs;
  }

  /** All its use counts, so that nodes which share their processors find none roomier. */
  private boolean isRoomier(Heard other) {
    return other.report().busyPercent() <= percent(lastingLoad() - ROOMIER)
        && other.report().waitMs() < BEHIND_MS;
  }

  /** The nodes that would take a log, and do better with it than one with such a backlog. */
  List<Member> takersBeside(long backlogMs) {
    long mostBusy = percent(backlogMs < FAR_BEHIND_MS ? CROWDED : MOST_OF_A_TAKER);
    return reports
        .ofOthers()
        .filter(
            one ->
                one.report().takesAndIsBelow(mostBusy)
                    && ((backlogMs >= BEHIND_MS && isPrompt(one, backlogMs)) || isRoomier(one)))
        .sorted(Comparator.comparing(one -> one.report().busyPercent()))
        .map(Heard::node)
        .toList();
  }

  /** The share of its batches that its processors have room for, beside what is taken of them. */
  double fittingShare() {
    return load.fittingInto(crowdedFrom());
  }

  /** Whether it would be well short of crowded with so much more {@link #work}. */
  boolean hasRoomFor(double moreWork) {
    return load.busy() + moreWork <= crowdedFrom() - SLACK;
  }

  /** Whether others now take a good part of its processors. */
  boolean hasNeighbours() {
    return load.takenNow() >= ROOMIER;
  }

  /** See {@link Load#work}. */
  double work() {
    return load.work();
  }

  private static long percent(double share) {
    return Math.round(100 * share);
  }

  /** Another machine would do no better with it, and it may pass. */
  boolean hasOwnSurge() {
    return recentRate > 2 * usualRate
        && reports.all().stream().allMatch(one -> recentRate > 2 * one.report().events());
  }

  /** Whether it logs more events than most others. If not, the machine is slow. */
  boolean worksMore() {
    return recentRate > reports.typical(Report::events);
  }

  /** Whether its backlog since the last result is hardly above what others have in a window. */
  boolean isKeepingUp() {
    long mostMs = reports.typical(its -> its.last().meanMs()) * 3 / 2 + NodeBacklog.SHORT_MS / 3;
    return reports.all().isEmpty() || backlog.spell().meanMs() <= mostMs;
  }

  void noteResult() {
    last = backlog.spell();
    backlog.beginSpell();
    if (Steps.areLogged()) {
      Steps.note(context, "backlog", last.meanMs() + " " + last.longestMs() + " " + this);
    }
  }

  /** For the log. */
  @Override
  public String toString() {
    return "Its %s; it is %d%% busy (%d%% with batches, %d%% taken by others), with %d events a second. Typical of %d others: %d ms, %d%% and %d"
        .formatted(
            backlog,
            percent(load.busy()),
            percent(load.work()),
            percent(load.taken()),
            (long) recentRate,
            reports.all().size(),
            reports.typical(Report::waitMs),
            reports.typical(Report::busyPercent),
            reports.typical(Report::events));
  }
}
