package dev.magpie.server.clock;

import static dev.magpie.server.clock.ClusterClock.AGREEMENT_MS;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.List;
import java.util.OptionalLong;

/**
 * Where the time starts when no node has kept it. Nothing can then tell a long outage from clocks
 * that are fast, so the voters must take their clocks on trust: but not behind the time that they
 * remember, nor further ahead of it than a leap may go. It belongs to the loop.
 */
final class StartingTime {
  /** How long a voter that starts waits for the other voters, who may have kept the time. */
  private static final long PATIENCE_MS = 3000;

  /** How long it waits in any case, for another node that has kept the time to ask it. */
  private static final long LEAST_PATIENCE_MS = 2 * ClusterClock.POLL_MS;

  private final Loop loop;
  private final long windowMs;
  private long waitingSinceMs;
  private boolean settlesForQuorum;

  StartingTime(Loop loop, long windowMs) {
    this.loop = loop;
    this.windowMs = windowMs;
    this.waitingSinceMs = loop.nowMs();
  }

  void waitAfresh() {
    waitingSinceMs = loop.nowMs();
  }

  void settleForQuorum() {
    settlesForQuorum = true;
    waitAfresh();
  }

  /**
   * The time at which a voter may start now, unless it must wait for more answers. The last voters
   * get their time from when a quorum answers, however long this one has waited for that.
   */
  OptionalLong from(Poll poll) {
    if (!poll.hasQuorum()) {
      waitAfresh();
    }
    long waitedMs = loop.nowMs() - waitingSinceMs;
    OptionalLong clock = clockToStartFrom(poll, waitedMs);
    return clock.isPresent() && (poll.rememberedMs().isEmpty() || waitedMs >= LEAST_PATIENCE_MS)
        ? OptionalLong.of(timeByClock(poll, clock.getAsLong()))
        : OptionalLong.empty();
  }

  /**
   * The time that the voters chose, or an earlier one if half of all machines have not come that
   * far. A clock from before the outage is plainly wrong, and has no say.
   */
  long heldBack(long chosenMs, Poll voters, Poll others) {
    long nowMs = loop.nowMs();
    long lastMs = voters.rememberedMs().orElse(chosenMs);
    List<Poll.Reply> credible =
        others.replies().stream().filter(reply -> nowMs + reply.clock() >= lastMs).toList();
    long medianMs = nowMs + voters.medianClockWith(credible).orElseThrow();
    return medianMs >= lastMs && medianMs < chosenMs - Poll.TOLERANCE_MS ? medianMs : chosenMs;
  }

  private long timeByClock(Poll poll, long clock) {
    long clockMs = loop.nowMs() + clock;
    OptionalLong lastMs = poll.rememberedMs();
    return lastMs.isEmpty() ? clockMs : timeAfterOutage(poll, clockMs, lastMs.getAsLong());
  }

  private OptionalLong clockToStartFrom(Poll poll, long waitedMs) {
    if (poll.isComplete()) {
      return poll.medianClock();
    }
    if (waitedMs < PATIENCE_MS || !poll.hasQuorum()) {
      return OptionalLong.empty();
    }
    OptionalLong majority = poll.majorityClock();
    return majority.isEmpty() && settlesForQuorum ? poll.medianClock() : majority;
  }

  /**
   * One clock that says that the outage was brief outweighs a majority that says that it was long.
   * If it is the wrong one, a leap mends that later, whereas nothing undoes a start that is ahead.
   */
  long timeAfterOutage(Poll poll, long clockMs, long lastMs) {
    long nowMs = loop.nowMs();
    OptionalLong brief = poll.medianClockNear(lastMs + AGREEMENT_MS / 2 - nowMs, AGREEMENT_MS / 2);
    if (brief.isPresent() && clockMs > nowMs + brief.getAsLong() + AGREEMENT_MS) {
      return nowMs + brief.getAsLong();
    }
    return clockMs < lastMs || Leaps.isTooFar(clockMs - lastMs, windowMs) ? lastMs : clockMs;
  }
}
