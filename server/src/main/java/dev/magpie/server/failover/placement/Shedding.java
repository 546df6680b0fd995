package dev.magpie.server.failover.placement;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Processors.Load;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives logs away while this node is behind others, or about to be. Belongs to the controller's
 * loop.
 *
 * <pre>
 *   KEEPING_UP &lt;--&gt; CROWDED --&gt; BEHIND       by the {@link Comparison}
 *       ^              |          |          a move pays, and others take logs
 *       |              '--&gt; HANDING_OVER
 *       |                         |          they have gone
 *       '--------------------- SETTLING &lt;--  in any other state, it gains a log
 * </pre>
 */
final class Shedding {
  private enum State {
    KEEPING_UP,
    /** Batches hardly wait yet, but its processors have too little room for the next close. */
    CROWDED,
    BEHIND,
    HANDING_OVER,
    /** Its backlog may be left from other logs than it now has, or be the work of a takeover. */
    SETTLING
  }

  private static final Logger LOG = LoggerFactory.getLogger(Shedding.class);

  /** About how long a log's senders need to catch up after a move, on busy machines. */
  private static final long MOVE_MS = 1000;

  /** By then the backlog shows whether it shrinks. */
  private static final long SETTLE_MS = 1500;

  /** It stays crowded or behind for so long after the last sign of that. */
  private static final long REMEMBERED_MS = 3000;

  /** The time that heirs get to take the logs. */
  static final long HAND_OVER_MS = 3000;

  /** A heavy log is first excused as a surge, and may then take a few closes to show. */
  private static final long INHERITED_MS = 60_000;

  private final Context context;
  private final Loop loop;
  private final Comparison comparison;
  // The logs that it is giving away, and to whom.
  private final Map<String, Member> surplus = new HashMap<>();
  // Those that it took from nodes that were behind, and when.
  private final Map<String, Long> inheritedMs = new HashMap<>();
  private State state = State.KEEPING_UP;
  // When it entered that, or was last found to be in it.
  private long sinceMs;
  // The most that it has been behind since a move last paid.
  private long backlogMs;
  // The greatest backlog since it last began to settle.
  private long peakMs;
  private int logs;
  private long changedMs;
  // How many logs it had when it last kept up through a window.
  private int proven;

  Shedding(Context context, Loop loop, Comparison comparison) {
    this.context = context;
    this.loop = loop;
    this.comparison = comparison;
  }

  Map<String, Member> surplus() {
    return surplus;
  }

  boolean isKeepingUp() {
    return state == State.KEEPING_UP || state == State.SETTLING;
  }

  /** Whether it has had as many as now for all the time over which its {@link Load} is measured. */
  boolean loadIsOfTheseLogs() {
    return loop.nowMs() - changedMs > MOVE_MS + Load.OVER_MS;
  }

  void noteInherited(String log) {
    inheritedMs.put(log, loop.nowMs());
  }

  void noteKeptUp() {
    proven = logs;
  }

  /**
   * Returns whether it has just begun to give logs away.
   *
   * @param untilEndMs until the end of the next window without a result; negative if that is past
   */
  boolean tick(Placement placement, List<String> owned, long untilEndMs) {
    if (owned.size() > logs && state != State.HANDING_OVER) {
      settle();
    }
    changedMs = owned.size() == logs ? changedMs : loop.nowMs();
    logs = owned.size();
    if (state == State.HANDING_OVER) {
      surplus.keySet().retainAll(owned);
      if (surplus.isEmpty() || loop.nowMs() - sinceMs > HAND_OVER_MS) {
        surplus.clear();
        settle();
      }
      return false;
    }
    peakMs = Math.max(peakMs, comparison.backlog().recentMs());
    if (state == State.SETTLING && loop.nowMs() - sinceMs >= SETTLE_MS) {
      if (isCatchingUp()) {
        settle();
      } else {
        state = State.KEEPING_UP;
      }
    }
    if (state == State.SETTLING) {
      return false;
    }
    State found = judge(placement.share());
    sinceMs = found == state ? loop.nowMs() : sinceMs;
    if (found.compareTo(state) > 0 || loop.nowMs() - sinceMs >= REMEMBERED_MS) {
      enter(found);
    }
    if (found == State.BEHIND) {
      backlogMs = Math.max(backlogMs, comparison.lastingMs());
    }
    if (state == State.KEEPING_UP || !movePays(untilEndMs, found)) {
      return false;
    }
    // A node that was behind in a close would be so in the next.
    if (found != State.KEEPING_UP || backlogMs > 0) {
      chooseSurplus(placement, owned, toKeep(found));
    }
    if (!surplus.isEmpty()) {
      state = State.HANDING_OVER;
      sinceMs = loop.nowMs();
      LOG.warn(
          "This node is much slower than others, and keeps {} of its {} logs. {}",
          logs - surplus.size(),
          logs,
          comparison);
      return true;
    }
    backlogMs = 0;
    return false;
  }

  private State judge(int share) {
    if (logs == 0 || comparison.hasOwnSurge()) {
      return State.KEEPING_UP;
    }
    if (comparison.isBehind()) {
      return State.BEHIND;
    }
    return logs > 1 && loadIsOfTheseLogs() && comparison.isCrowded(3 * logs <= 2 * share)
        ? State.CROWDED
        : State.KEEPING_UP;
  }

  private boolean isCatchingUp() {
    return comparison.lastingMs() >= Comparison.BEHIND_MS
        && comparison.backlog().recentMs() < peakMs * 7 / 8;
  }

  /**
   * The part of a move that falls after the window's end delays the result, and a move in the close
   * takes up to twice as long. So a smaller backlog waits until the result is out, or has been due
   * for that long.
   */
  private boolean movePays(long untilEndMs, State found) {
    long moveMs = Math.min(MOVE_MS, context.layout().windowMs() / 2);
    long backlogNowMs = comparison.backlog().recentMs();
    return untilEndMs >= 0
        ? backlogNowMs >= moveMs - untilEndMs
        : found == State.BEHIND && Math.max(backlogNowMs, -untilEndMs) >= 2 * moveMs;
  }

  /**
   * Half of its logs while it is behind, and otherwise just under three quarters. An heir first
   * goes back to what it has carried, or each slow node would make several more. But if others have
   * taken its processors, it is known how few will fit.
   */
  private int toKeep(State found) {
    int fitting = Math.max(1, (int) (logs * comparison.fittingShare()));
    int part = found == State.BEHIND ? logs / 2 : logs - logs / 4 - 1;
    return fitting < logs / 2 ? fitting : Math.max(part, logs > proven ? proven : 0);
  }

  private void chooseSurplus(Placement placement, List<String> owned, int kept) {
    List<Member> takers = comparison.takersBeside(backlogMs);
    for (String log : inTurn(owned)) {
      if (logs - surplus.size() > kept) {
        heirOf(takers, placement).ifPresent(heir -> surplus.put(log, heir));
      }
    }
  }

  /**
   * The results go first, since every window waits for them. A log that has just put another node
   * behind may be too heavy for any, so the others make way for it.
   */
  private List<String> inTurn(List<String> owned) {
    inheritedMs.values().removeIf(atMs -> loop.nowMs() - atMs > INHERITED_MS);
    List<String> inTurn = new ArrayList<>(owned);
    if (comparison.worksMore()) {
      inTurn.removeAll(inheritedMs.keySet());
      inheritedMs.replaceAll((log, atMs) -> loop.nowMs());
    }
    inTurn.sort(
        Comparator.<String, Boolean>comparing(inheritedMs::containsKey)
            .thenComparing(log -> !log.equals(Context.RESULTS_LOG)));
    return inTurn;
  }

  /** The taker with the fewest logs, so that the plan has nothing to move again. */
  private Optional<Member> heirOf(List<Member> takers, Placement placement) {
    ToIntFunction<Member> logsWithGifts =
        node -> placement.logsOf(node) + Collections.frequency(surplus.values(), node);
    return takers.stream()
        // A leader of the voters without logs is kept so, or its failure would take twice as long.
        .filter(node -> placement.logsOf(node) > 0 || node.availability() != Availability.LEADING)
        .filter(node -> logsWithGifts.applyAsInt(node) < placement.mostOfAnHeir())
        .min(Comparator.comparingInt(logsWithGifts));
  }

  private void settle() {
    state = State.SETTLING;
    sinceMs = loop.nowMs();
    backlogMs = 0;
    peakMs = 0;
  }

  private void enter(State next) {
    state = next;
    sinceMs = loop.nowMs();
    backlogMs = 0;
    LOG.info("This node is {}, with {} logs. {}", LogLimit.inWords(next), logs, comparison);
  }
}
