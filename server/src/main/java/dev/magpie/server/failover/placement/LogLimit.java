package dev.magpie.server.failover.placement;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Processors.Load;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many logs this node takes. {@link Shedding} lowers that at any moment. It rises only while
 * the node keeps up with others. Belongs to the controller's loop.
 *
 * <pre>
 *   any state -- it gives logs away --&gt; RESTING -- a pause, and room --&gt; RECOVERING --.
 *   any state -- it loses a log ------&gt; AWAY ----- a pause --------------------------+-&gt; SHARING
 *                it joins ------------&gt; STARTING ------------------------------------'
 * </pre>
 */
public final class LogLimit {
  private enum State {
    /** It has no limit. */
    SHARING,
    /** It has joined a running cluster, and doubles its logs with each window. */
    STARTING,
    /** It was paused or cut off, which says nothing of its room. */
    AWAY,
    /** It has been behind, and has shown no room since. */
    RESTING,
    /** It has been behind, and takes as many logs as its processors have room for. */
    RECOVERING
  }

  private static final Logger LOG = LoggerFactory.getLogger(LogLimit.class);

  /**
   * Of the pause, with each relapse. A machine that stays slow is then tried five times an hour.
   */
  private static final int MAX_DOUBLINGS = 6;

  /** Of one processor. A neighbour that takes the rest does not delay a node without work. */
  private static final double FAST_ENOUGH = 0.3;

  /** In this part of a window, the load holds neither a close nor the standbys' work before it. */
  private static final double CALM_FROM = 0.4;

  private static final double CALM_UNTIL = 0.75;

  private final Context context;
  private final Loop loop;
  private final Comparison comparison;
  private final Shedding shedding;
  private final Processors processors;
  private final List<String> logs;
  private final long firstPauseMs;
  private Placement placement;
  private List<String> owned = List.of();
  private State state = State.SHARING;
  // It means nothing while the node is SHARING.
  private int most;
  // The share of its processors that one has needed, when that could last be told.
  private double workOfALog = 1;
  private int doublings;
  private long cutMs = Long.MIN_VALUE / 2;
  private long judgedMs;
  // Between the last two results.
  private boolean keptUp;
  // Whether it has got a fair share of a processor, when it tried after the last result.
  private boolean isFast;

  public LogLimit(
      Context context,
      Loop loop,
      FailoverSettings settings,
      NodeBacklog.Gauges gauges,
      Processors processors,
      Placement first) {
    this.context = context;
    this.loop = loop;
    this.comparison = new Comparison(context, loop, gauges, processors);
    this.shedding = new Shedding(context, loop, comparison);
    this.processors = processors;
    this.logs = Context.logsOf(context.layout());
    this.firstPauseMs = settings.memoryMs();
    this.placement = first;
    this.judgedMs = loop.nowMs();
    follow(first);
    // Not in a crowd, where a share is one log at most, and every node would hear of the limit.
    if (owned.isEmpty() && first.view().owners().size() == logs.size() && first.share() > 1) {
      state = State.STARTING;
    }
  }

  /** Absent if the node takes its share. */
  public @Nullable Integer most() {
    return state == State.SHARING ? null : most;
  }

  /** Whether it has been behind since it last had its share. */
  public boolean wasLate() {
    return state == State.RESTING || state == State.RECOVERING;
  }

  /** Whether it has given up or lost logs, and has shown no room since. */
  public boolean isResting() {
    return state == State.RESTING || state == State.AWAY;
  }

  /** The plan keeps the share of such a node. */
  public boolean wasOnlyAway() {
    return state == State.AWAY;
  }

  public static long longestPauseMs(FailoverSettings settings) {
    return settings.memoryMs() << MAX_DOUBLINGS;
  }

  /** The logs to offer now, and to whom. */
  public Map<String, Member> surplus() {
    return shedding.surplus();
  }

  /** Whether it takes another log by the plan, when so many claims are under way. */
  public boolean allows(int claims) {
    return shedding.isKeepingUp() && (state == State.SHARING || owned.size() + claims < most);
  }

  /** Likewise from a node that is behind. */
  public boolean canRelieve(int claims) {
    return owned.size() + claims < placement.mostOfAnHeir();
  }

  /** This node is about to take the log from one that is behind. */
  public void noteInherited(String log) {
    shedding.noteInherited(log);
  }

  public void follow(Placement now) {
    placement = now;
    owned = logs.stream().filter(log -> isSelf(now.view().ownerOf(log))).toList();
    comparison.follow(now);
  }

  private boolean isSelf(@Nullable Member node) {
    return node != null && node.id().equals(context.self());
  }

  /**
   * Lowers or raises the limit, if that is due.
   *
   * @param ready whether nothing else speaks against more logs
   * @param steady whether it has stayed in touch with the cluster lately
   * @param resultIsNew true for a moment after each result, when logs move by the plan
   * @param progress of the next window without a result: 0 at its start, and 1 at its end
   */
  public void tick(boolean ready, boolean steady, boolean resultIsNew, double progress) {
    boolean shares = state == State.SHARING;
    comparison.tick(!shares, shares && ready && shedding.isKeepingUp(), progress >= 1);
    if (!owned.isEmpty() && shedding.loadIsOfTheseLogs()) {
      workOfALog = comparison.work() / owned.size();
    }
    // A node that is very slow may lose its logs within its first stall, and only then shows more.
    if (state == State.AWAY && loop.nowMs() - cutMs < Shedding.HAND_OVER_MS && struggles()) {
      enter(State.RESTING, most);
    }
    long windowMs = context.layout().windowMs();
    if (shedding.tick(placement, owned, (long) ((1 - progress) * windowMs))) {
      lower(State.RESTING, owned.size() - surplus().size());
    }
    // Results that come in a burst show no room.
    if (resultIsNew && loop.nowMs() - judgedMs >= windowMs / 2) {
      endTrial(ready, steady);
    }
    if (wasLate() && isFast && ready && hasRested(steady) && isCalm()) {
      raiseTo(fittingLogs());
    }
  }

  /** Whether results come, this node keeps up, and its load is that of a window's middle. */
  private boolean isCalm() {
    long windowMs = context.layout().windowMs();
    long sinceResultMs = loop.nowMs() - judgedMs;
    double intoWindow = (double) Math.floorMod(context.timeMs(), windowMs) / windowMs;
    // The load of shorter windows always holds a close.
    boolean isMiddle =
        windowMs <= Load.OVER_MS || (intoWindow >= CALM_FROM && intoWindow < CALM_UNTIL);
    boolean keepsUp = sinceResultMs < Load.OVER_MS ? keptUp : comparison.isKeepingUp();
    return isMiddle && sinceResultMs < windowMs && keepsUp && shedding.isKeepingUp();
  }

  private void endTrial(boolean ready, boolean steady) {
    judgedMs = loop.nowMs();
    keptUp = comparison.isKeepingUp();
    comparison.noteResult();
    if (keptUp && ready) {
      shedding.noteKeptUp();
    }
    if (wasLate() || (state == State.AWAY && keptUp && hasRested(steady))) {
      loop.after(processors.trySpeed(), this::noteSpeed, unknown -> noteSpeed(1));
    } else if (state == State.STARTING && keptUp && ready && !awaitsLogs()) {
      if (most >= placement.share()) {
        enter(State.SHARING, 0);
      } else {
        enter(State.STARTING, Math.min(placement.share(), Math.max(1, 2 * most)));
      }
    }
  }

  private void noteSpeed(double speed) {
    isFast = speed >= FAST_ENOUGH && cutMs < judgedMs;
    if (state == State.AWAY && isFast) {
      enter(State.SHARING, 0);
    }
  }

  private boolean hasRested(boolean steady) {
    return !isResting() || (steady && loop.nowMs() - cutMs >= pauseMs());
  }

  /** Another node has taken a log. A node that is very slow loses one before it has seen that. */
  public void noteLoss() {
    lower(wasLate() || struggles() ? State.RESTING : State.AWAY, 0);
  }

  /** One stall is not enough for this. */
  private boolean struggles() {
    return comparison.backlog().meanMs() >= 2 * NodeBacklog.SHORT_MS;
  }

  private void lower(State next, int kept) {
    if (!isResting()) {
      boolean relapse = loop.nowMs() - cutMs < 2 * pauseMs() + 8 * context.layout().windowMs();
      doublings = relapse ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
    }
    // Unless neighbours are the cause, its work may have become dearer than it has yet measured.
    workOfALog = comparison.hasNeighbours() ? workOfALog : 1;
    cutMs = loop.nowMs();
    isFast = false;
    enter(next, state == State.SHARING ? kept : Math.min(most, kept));
  }

  /** As many as it has room for, and one at least, since an old measure may be too high. */
  private int fittingLogs() {
    int fitting = Math.max(1, most);
    while (fitting < placement.share()
        && comparison.hasRoomFor((fitting + 1 - owned.size()) * workOfALog)) {
      fitting++;
    }
    return fitting;
  }

  private void raiseTo(int fitting) {
    if (fitting >= placement.share()) {
      enter(State.SHARING, 0);
    } else if (fitting > most) {
      enter(State.RECOVERING, fitting);
    }
  }

  /** Only what it has carried shows room, so it first takes what the plan has for it. */
  private boolean awaitsLogs() {
    return owned.size() < most
        && logs.stream()
            .anyMatch(log -> !owned.contains(log) && isSelf(placement.targetOf(log).orElse(null)));
  }

  private void enter(State next, int limit) {
    if (next != state || limit != most) {
      state = next;
      most = limit;
      LOG.info(
          "This node is {}, has {} logs, and takes {}. {}",
          inWords(next),
          owned.size(),
          next == State.SHARING ? "its share" : "at most " + limit,
          comparison);
    }
  }

  static String inWords(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private long pauseMs() {
    return firstPauseMs << doublings;
  }
}
