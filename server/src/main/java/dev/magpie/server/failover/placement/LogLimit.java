package dev.magpie.server.failover.placement;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many logs this node takes. It works as TCP's window does. A node that is late gives half of
 * its logs to the roomiest nodes at once, or only as many as it has just gained, and again if that
 * was not enough. After a pause, each window in which it has shown room earns it one more, until it
 * has its share. A node that loses a log takes none until it has done the same. A node that joins a
 * running cluster begins at none and doubles them. Belongs to the controller's loop.
 */
public final class LogLimit {
  private static final Logger LOG = LoggerFactory.getLogger(LogLimit.class);

  /**
   * Of the pause, with each relapse. A machine that stays slow is then tried five times an hour.
   */
  private static final int MAX_DOUBLINGS = 6;

  /** A heavy log is first excused as a surge, and may then take a few closes to show. */
  private static final long INHERITED_MS = 60_000;

  /** Of one processor. A neighbour that takes the rest does not delay a node without work. */
  private static final double FAST_ENOUGH = 0.3;

  /** The time that heirs get to take the logs, before the node is judged again. */
  private static final long HAND_OVER_MS = 3000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Context context;
  private final Loop loop;
  private final Lateness lateness;
  private final Processors processors;
  private final List<String> logs;
  private final long firstPauseMs;
  // The logs that it is giving away, and to whom.
  private final Map<String, Member> surplus = new HashMap<>();
  // Those that it took from late owners, until it has been well with them.
  private final Set<String> inherited = new HashSet<>();
  private Placement placement;
  private List<String> owned = List.of();
  private @Nullable Integer most;
  // How many logs it had when it last showed room.
  private int proven;
  private int doublings;
  private boolean wasLate;
  private boolean raisedSinceCut;
  private long cutMs = NEVER;
  private long troubledMs;
  private long judgedMs;

  public LogLimit(
      Context context,
      Loop loop,
      FailoverSettings settings,
      Lateness lateness,
      Processors processors,
      Placement first) {
    this.context = context;
    this.loop = loop;
    this.lateness = lateness;
    this.processors = processors;
    this.logs = Context.logsOf(context.layout());
    this.firstPauseMs = settings.memoryMs();
    this.placement = first;
    this.judgedMs = loop.nowMs();
    follow(first);
    // Not in a crowd, where a share is one log at most, and every node would hear of the limit.
    if (owned.isEmpty()
        && placement.view().owners().size() == logs.size()
        && placement.share() > 1) {
      most = 0;
    }
  }

  /** Absent if the node takes its share. */
  public @Nullable Integer most() {
    return most;
  }

  /** Whether it has been late since it last had its share. */
  public boolean wasLate() {
    return wasLate;
  }

  /** Whether it has given up or lost logs, and has shown no room since. */
  public boolean isResting() {
    return cutMs != NEVER && !raisedSinceCut;
  }

  /** Whether it was paused or cut off, which says nothing of its room. The plan keeps its share. */
  public boolean wasOnlyAway() {
    return isResting() && !wasLate;
  }

  public static long longestPauseMs(FailoverSettings settings) {
    return settings.memoryMs() << MAX_DOUBLINGS;
  }

  /** The logs to offer now, and to whom. */
  public Map<String, Member> surplus() {
    return surplus;
  }

  /** Whether it takes another log by the plan, when so many claims are under way. */
  public boolean allows(int claims) {
    return most == null || owned.size() + claims < most;
  }

  /** Likewise from a late owner. */
  public boolean canRelieve(int claims) {
    return owned.size() + claims < placement.mostOfAnHeir();
  }

  /** This node is about to take the log from a late owner. */
  public void noteInherited(String log) {
    inherited.add(log);
    troubledMs = loop.nowMs();
  }

  /**
   * Lowers or raises the limit, if that is due.
   *
   * @param ready whether nothing else speaks against more logs
   * @param steady whether it has stayed in touch with the cluster lately
   * @param resultIsNew true for a moment after each result, when logs move by the plan
   */
  public void tick(boolean ready, boolean steady, boolean resultIsNew) {
    lateness.tick(most != null, ready && !processors.areFull() && most == null);
    // A node that is very slow may lose its logs within its first stall, and only then shows more.
    wasLate |= wasOnlyAway() && loop.nowMs() - cutMs < HAND_OVER_MS && lateness.struggles();
    if (!surplus.isEmpty()) {
      surplus.keySet().removeIf(log -> !owned.contains(log) || loop.nowMs() - cutMs > HAND_OVER_MS);
      lateness.noteRelief();
    } else if (lateness.isLate(resultIsNew)) {
      troubledMs = loop.nowMs();
      cut();
    } else if (most == null && loop.nowMs() - troubledMs > INHERITED_MS) {
      inherited.clear();
    }
    // Results that come in a burst show no room.
    if (resultIsNew && loop.nowMs() - judgedMs >= context.layout().windowMs() / 2) {
      judgedMs = loop.nowMs();
      boolean gainsOne = wasLate && !owned.isEmpty() && owned.size() < placement.share();
      if (lateness.endTrial(gainsOne ? 1 + 1.0 / owned.size() : 1) && (ready || wasOnlyAway())) {
        proven = owned.size();
        if (!isResting()) {
          raise();
        } else if (steady && loop.nowMs() - cutMs >= pauseMs()) {
          loop.after(processors.trySpeed(), this::raiseIfFast, unknown -> raiseIfFast(1));
        }
      }
    }
  }

  public void follow(Placement now) {
    placement = now;
    owned = logs.stream().filter(log -> isSelf(now.view().ownerOf(log))).toList();
    int groups = owned.size() - (owned.contains(Context.RESULTS_LOG) ? 1 : 0);
    lateness.setPlace(now.partnersOf(context.self()), now.roomiestFor(context.self()), groups);
  }

  private boolean isSelf(@Nullable Member node) {
    return node != null && node.id().equals(context.self());
  }

  /**
   * The taker with the fewest logs. Among equals it is the first standby, which follows the log.
   */
  private Optional<Member> heirOf(String log) {
    Optional<Member> next = placement.nextOwnerOf(log);
    return lateness.takers().stream()
        // A leader of the voters without logs is kept so, or its failure would take twice as long.
        .filter(node -> placement.logsOf(node) > 0 || node.availability() != Availability.LEADING)
        .filter(node -> logsWithGifts(node) < placement.mostOfAnHeir())
        .min(
            Comparator.comparingInt(this::logsWithGifts)
                .thenComparing(node -> !next.equals(Optional.of(node))));
  }

  private int logsWithGifts(Member node) {
    return placement.logsOf(node) + Collections.frequency(surplus.values(), node);
  }

  /**
   * The results go first, since every window waits for them. A log that has made another node late
   * just before is too heavy for any, so it stays, and the others make way. An heir first goes back
   * to the number that it has carried, or each late node would make several more.
   */
  private void cut() {
    List<String> inTurn = new ArrayList<>(owned);
    inTurn.removeAll(inherited);
    if (inTurn.remove(Context.RESULTS_LOG)) {
      inTurn.add(0, Context.RESULTS_LOG);
    }
    int kept = Math.max(owned.size() / 2, owned.size() > proven ? proven : 0);
    for (String log : inTurn) {
      if (owned.size() - surplus.size() > kept) {
        heirOf(log).ifPresent(taker -> surplus.put(log, taker));
      }
    }
    if (!surplus.isEmpty()) {
      wasLate = true;
      lowerTo(owned.size() - surplus.size());
      LOG.warn(
          "This node is much slower than others, and keeps {} of its {} logs. {}",
          owned.size() - surplus.size(),
          owned.size(),
          lateness.explain());
    }
  }

  /** Another node has taken a log. A node that is very slow loses one before it has seen that. */
  public void noteLoss() {
    wasLate |= lateness.struggles();
    lowerTo(0);
  }

  private void raiseIfFast(double speed) {
    if (speed >= FAST_ENOUGH && isResting()) {
      raise();
    }
  }

  private void lowerTo(int kept) {
    if (raisedSinceCut) {
      boolean relapse = loop.nowMs() - cutMs < 2 * pauseMs() + 8 * context.layout().windowMs();
      doublings = relapse ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
    }
    raisedSinceCut = false;
    cutMs = loop.nowMs();
    most = most == null ? kept : Math.min(most, kept);
  }

  /** Only what it has carried shows room, so it first takes what the plan has for it. */
  private void raise() {
    boolean awaitsLogs =
        allows(0)
            && logs.stream()
                .anyMatch(
                    log -> !owned.contains(log) && isSelf(placement.targetOf(log).orElse(null)));
    if (most != null && !awaitsLogs) {
      int more = wasLate || most == 0 ? most + 1 : 2 * most;
      most = most < placement.share() && !wasOnlyAway() ? Math.min(placement.share(), more) : null;
      wasLate &= most != null;
      raisedSinceCut = true;
      LOG.info("This node has room, and takes {} of the logs", most == null ? "its share" : most);
    }
  }

  private long pauseMs() {
    return firstPauseMs << doublings;
  }
}
