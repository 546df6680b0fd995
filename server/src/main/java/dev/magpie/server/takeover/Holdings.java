package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.Ownership;
import dev.magpie.server.placement.Room;
import dev.magpie.server.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a tenure going for each log that this node owns, and judges how well it is doing. Belongs
 * to the keeper's loop.
 */
final class Holdings {
  private static final Logger LOG = LoggerFactory.getLogger(Holdings.class);

  private static final long RESTART_PAUSE_MS = 200;
  private static final long SLOW_MS = 400;
  private static final long STUCK_MS = 1500;
  private static final long STUCK_RECOVERING_MS = 4000;
  private static final long SLOWNESS_COUNTS_MS = 5000;
  private static final long FAILING_MS = 3000;
  private static final long RECOVERED_MS = 1000;
  private static final long OFFER_STANDS_MS = 3000;

  /**
   * An overload that lasts this long is not just a burst, or what the loss of a log left behind.
   */
  private static final long OVERLOADED_MS = 3000;

  private static final class Holding {
    Tenure tenure;
    long offeredMs = Long.MIN_VALUE;
    boolean restartDue;
    // When it last turned work away while its appends went on.
    long swampedMs = Long.MIN_VALUE;
    // Of the current run of failures, in which each follows the last within FAILING_MS.
    long firstFailureMs;
    long lastFailureMs;
    @Nullable String lastFailure;

    Holding(Tenure tenure) {
      this.tenure = tenure;
    }
  }

  private final String self;
  private final Loop loop;
  private final BiFunction<String, Long, Tenure> starter;
  private final Map<String, Holding> holdings = new TreeMap<>();
  private final Room room;
  private final Probation probation;
  private long lostMs = Long.MIN_VALUE;
  private long slowMs = Long.MIN_VALUE;
  // Whether the probation is only for logs that brought more work than a sound machine could do.
  private boolean onlySwamped;
  private boolean poorLink;

  Holdings(
      String self,
      Loop loop,
      Room room,
      Probation probation,
      BiFunction<String, Long, Tenure> starter) {
    this.self = self;
    this.loop = loop;
    this.starter = starter;
    this.room = room;
    this.probation = probation;
  }

  /** Starts, restarts or ends the log's tenure, so that it matches the ownership. */
  void follow(String log, Ownership ownership) {
    Holding holding = holdings.get(log);
    if (holding != null && holding.tenure.epoch() != ownership.epoch()) {
      holding.tenure.end(ownership.owner() + " took over " + log);
      holdings.remove(log);
      if (!offeredLately(holding) && !ownership.owner().equals(self)) {
        LOG.warn("{} took {} from this node", ownership.owner(), log);
        lostMs = loop.nowMs();
        onlySwamped =
            (onlySwamped || probation.isOver())
                && holding.swampedMs > loop.nowMs() - OVERLOADED_MS
                && !room.isFull();
        probation.begin();
      }
      holding = null;
    }
    if (holding == null) {
      if (ownership.owner().equals(self)) {
        holdings.put(log, new Holding(starter.apply(log, ownership.epoch())));
      }
    } else if (holding.tenure.hasEnded()) {
      restartAfterPause(holding);
    } else if (holding.tenure.isServing()
        && (holding.tenure.stalledMs() > SLOW_MS || holding.tenure.overloadedMs() > 0)) {
      slowMs = loop.nowMs();
      boolean swamped = holding.tenure.overloadedMs() > 0 && holding.tenure.stalledMs() <= STUCK_MS;
      holding.swampedMs = swamped ? slowMs : Long.MIN_VALUE;
    }
  }

  private void restartAfterPause(Holding holding) {
    Tenure ended = holding.tenure;
    if (!holding.restartDue) {
      if (!failedLately(holding)) {
        // The trouble began with the last progress, however long the failure took to come.
        holding.firstFailureMs = loop.nowMs() - ended.stalledMs();
        if (!offeredLately(holding)) {
          LOG.warn("Stopped writing {}: {}", ended.log(), ended.endReason());
        }
      }
      holding.lastFailureMs = loop.nowMs();
      holding.lastFailure = ended.endReason();
      holding.restartDue = true;
    } else if (loop.nowMs() - holding.lastFailureMs >= RESTART_PAUSE_MS) {
      holding.restartDue = false;
      holding.tenure = starter.apply(ended.log(), ended.epoch());
    }
  }

  private boolean offeredLately(Holding holding) {
    return holding.offeredMs > loop.nowMs() - OFFER_STANDS_MS;
  }

  private boolean failedLately(Holding holding) {
    return holding.lastFailure != null && loop.nowMs() - holding.lastFailureMs < FAILING_MS;
  }

  /** While it is so, this node takes no log from a live owner, and lets its own be taken. */
  void setPoorLink(boolean poor) {
    poorLink = poor;
  }

  /** Losing this log is now no sign of trouble. */
  void markOffered(String log) {
    Holding holding = holdings.get(log);
    if (holding != null) {
      holding.offeredMs = loop.nowMs();
    }
  }

  /** Whether a log would be better off here than with an owner that is alive but struggling. */
  boolean isFit() {
    return probation.isOver() && canRescue();
  }

  /**
   * Whether one would be better off here than with an owner that is stuck. A group that is too much
   * for any machine puts each in turn on probation, and that must not leave nobody to step in.
   */
  boolean canRescue() {
    return !poorLink
        && (probation.isOver() || (onlySwamped && !probation.isSlow()))
        && slowMs < loop.nowMs() - SLOWNESS_COUNTS_MS
        && holdings.values().stream().noneMatch(this::failedLately);
  }

  List<LogState> states() {
    List<LogState> states = new ArrayList<>();
    List<String> surplus = surplus();
    holdings.forEach(
        (log, holding) -> {
          Tenure tenure = holding.tenure;
          boolean failing =
              failedLately(holding)
                  && holding.lastFailureMs - holding.firstFailureMs > FAILING_MS
                  && !(tenure.isServing() && loop.nowMs() - holding.lastFailureMs > RECOVERED_MS);
          boolean stuck =
              failing || tenure.stalledMs() > (tenure.isServing() ? STUCK_MS : STUCK_RECOVERING_MS);
          String trouble = null;
          if (!tenure.isServing() && !tenure.hasEnded() && tenure.hindrance() != null) {
            trouble = tenure.hindrance();
          } else if (!tenure.isServing()) {
            trouble = holding.lastFailure == null ? "recovering" : holding.lastFailure;
          } else if (stuck) {
            trouble = tenure.whyStalled();
          }
          // Slowness does not hold up the publisher's few appends, but every result waits for it.
          boolean slowPublisher = log.equals(Context.RESULTS_LOG) && probation.isSlow();
          states.add(
              new LogState(
                  log,
                  tenure.epoch(),
                  stuck || poorLink || slowPublisher,
                  surplus.contains(log),
                  tenure.copies(),
                  trouble,
                  tenure.mark()));
        });
    return states;
  }

  /**
   * The logs that this node cannot keep up with. A full machine lets go of one at a time, since
   * that makes room for the others. On one that is not full, something else is wrong with them all.
   */
  private List<String> surplus() {
    long most = !room.isFull() ? holdings.size() : lostMs < loop.nowMs() - OVERLOADED_MS ? 1 : 0;
    return holdings.values().stream()
        .map(holding -> holding.tenure)
        .filter(tenure -> tenure.isServing() && tenure.overloadedMs() > OVERLOADED_MS)
        .map(Tenure::log)
        .limit(most)
        .toList();
  }

  void endAll() {
    holdings.values().forEach(holding -> holding.tenure.end("the node is shutting down"));
    holdings.clear();
  }
}
