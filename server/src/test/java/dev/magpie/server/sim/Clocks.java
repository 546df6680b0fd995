package dev.magpie.server.sim;

import dev.magpie.server.clock.ClusterClock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The faults that hit all clocks alike, and what they excuse. They may move the cluster's time only
 * where it must trust the clocks: at a start of most voters, and on an operator's order.
 */
final class Clocks {
  /** Wherever the clocks are trusted, since the cluster takes twice as long to make up for it. */
  private static final long MAX_TRUSTED_ERROR_MS = 20_000;

  private final Simulation world;
  private final Scheduler dice;
  private final List<Host> voters;
  private long errorMs;
  private boolean votersAreStarting;
  private boolean ordered;
  private boolean suspended;
  private boolean mayBeOff;

  Clocks(Simulation world) {
    this.world = world;
    this.dice = world.scheduler;
    this.voters = world.hosts.subList(0, world.plan.voters());
  }

  /** Makes all clocks wrong by so much, on top of any error of their own. */
  void setError(long ms) {
    errorMs = ms;
    world.hosts.forEach(host -> host.commonErrorMs = ms);
  }

  void missetAll(long lengthMs) {
    if (errorMs == 0) {
      setError(dice.upTo(5 * Scenario.HOUR_MS) * (dice.chance(0.7) ? 1 : -1));
      dice.after(lengthMs, () -> setError(0));
      excuseIfTrusted();
    }
  }

  /** All machines were suspended, so the clocks are right and the cluster's time is behind. */
  void leapAll(long ms) {
    dice.leap(ms);
    mayBeOff = true;
    if (dice.chance(0.7)) {
      ordered = true;
      excuseIfTrusted();
      dice.after(dice.upTo(2000), () -> order(ClusterClock.MAX_LEAP_WINDOWS));
    }
  }

  void suspend(Host host, long ms) {
    if (host.life != null) {
      host.life.suspend(ms);
      suspended = true;
      mayBeOff |= voters.contains(host) || votersAreStarting;
    }
  }

  /** To be called when a node starts, and when one learns the time. */
  void noteStart() {
    List<Host> timeless = voters.stream().filter(voter -> clockOf(voter) == null).toList();
    boolean learning = timeless.stream().anyMatch(voter -> voter.life != null);
    votersAreStarting = learning && (votersAreStarting || timeless.size() > voters.size() / 2);
  }

  /** In a random run, to be called after {@link #noteStart}. Scenarios say what they excuse. */
  void excuseIfTrusted() {
    // Voters cannot always tell a node whose time stood still from clocks that are fast.
    mayBeOff |= suspended && votersAreStarting;
    if (errorMs != 0 && (votersAreStarting || ordered)) {
      setError(errorMs % MAX_TRUSTED_ERROR_MS);
      world.model.allowLead(errorMs);
      mayBeOff = true;
      dice.reach(Rare.WRONG_CLOCKS_TRUSTED);
    }
  }

  /**
   * As {@code magpie leap} does, through any node. Completes with how far ahead the clocks were.
   */
  CompletableFuture<Long> order(long maxWindows) {
    ClusterClock clock = clockOf(dice.pick(world.hosts));
    return clock == null
        ? CompletableFuture.failedFuture(new Outage("the node is down"))
        : clock.leap(maxWindows).thenApply(ClusterClock.Leapt::aheadMs);
  }

  /** When the faults are over: brings back a time that they were allowed to move. */
  void settle() {
    if (!mayBeOff) {
      return;
    }
    world.await("every node knows the time", 5000, () -> leadsMs().count() == world.hosts.size());
    // Waiting for minutes is costly to run, so mostly an operator helps.
    boolean unaided = dice.chance(0.04) && leadsMs().allMatch(ms -> Math.abs(ms) > 3000);
    if (unaided) {
      dice.reach(Rare.UNAIDED_LEAP);
    }
    world.await(
        "the cluster's time is right again",
        (unaided ? ClusterClock.AGREEMENT_MS : 0) + 2 * MAX_TRUSTED_ERROR_MS + 10_000,
        () -> {
          boolean right = leadsMs().allMatch(ms -> -200 < ms && ms < 1200);
          if (!right && !unaided) {
            order(ClusterClock.MAX_LEAP_WINDOWS);
          }
          return right;
        });
  }

  /** How far the cluster's time is ahead of the true one, on each node that knows it. */
  LongStream leadsMs() {
    return world.hosts.stream()
        .map(Clocks::clockOf)
        .filter(Objects::nonNull)
        .mapToLong(clock -> clock.timeMs() - dice.timeOfDayMs());
  }

  static @Nullable ClusterClock clockOf(Host host) {
    return host.life == null ? null : host.life.clock;
  }
}
