package dev.magpie.server.sim;

import static dev.magpie.server.sim.FailoverScenariosTest.runUntilIntoWindow;
import static dev.magpie.server.sim.FailoverScenariosTest.standby;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** What a failure at a window's end costs its result, on machines where replays take time. */
class TakeoverScenariosTest {
  private static final int SEEDS = 4;
  private static final long WINDOW_MS = 10_000;
  private static final long GOAL_MS = 600;
  private static final String GROUP = Context.groupLog(1);

  private final Simulation world;

  TakeoverScenariosTest(RepetitionInfo repetition) {
    world = settled(repetition.getCurrentRepetition(), Plan.onOwnMachines(5, WINDOW_MS));
    world.readers.asksForReplays = false;
    world.hosts.forEach(host -> host.workTakes(3, 5));
    world.sources.forEach(Source::endEachWindow);
    world.sources.forEach(source -> source.retryWithin(50));
    world.scheduler.runFor(2 * WINDOW_MS);
  }

  @RepeatedTest(SEEDS)
  void anHeirReadsOnlyTheLastMomentsOfTheLog() {
    Host heir = standby(world, GROUP, 0);
    runUntilIntoWindow(world, WINDOW_MS - 4000);
    long beforeTheSnapshot = endOfLog();
    runUntilIntoWindow(world, WINDOW_MS - 10);
    int read = heir.entriesRead.count(GROUP);
    long logged = endOfLog() - beforeTheSnapshot;

    world.ownerOf(GROUP).crash();
    assertCompleteFor(world, 2000, GOAL_MS);

    assertThat(world.ownerOf(GROUP)).isEqualTo(heir);
    assertThat(heir.entriesRead.count(GROUP) - read).isLessThanOrEqualTo((int) logged);
  }

  private long endOfLog() {
    return requireNonNull(requireNonNull(world.ownerOf(GROUP).core()).failover()).states().stream()
        .filter(state -> state.log().equals(GROUP))
        .mapToLong(state -> requireNonNull(state.mark()).end())
        .sum();
  }

  @RepeatedTest(SEEDS)
  void aLogIsClaimedSoonerWhileAResultWaits() {
    runUntilIntoWindow(world, WINDOW_MS - 10);
    Host dead = world.ownerOf(GROUP);
    dead.crash();
    world.scheduler.runFor(310);
    assertThat(world.ownerOf(GROUP)).isNotEqualTo(dead);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatPausedInTheLastCloseIsNotHurried() {
    Host owner = world.ownerOf(GROUP);
    long claims = world.metadata.claims();
    runUntilIntoWindow(world, 1000);
    for (long offsetMs = 0; offsetMs < 100; offsetMs += 25) {
      // The first is in mid-window, and each excuses the next.
      owner.paused.lastFor(250);
      world.scheduler.runFor(1000);
      runUntilIntoWindow(world, offsetMs);
    }
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(1)
  void norIsAnyOfADozen() {
    Simulation large = settled(1, Plan.onOwnMachines(12, WINDOW_MS));
    long claims = large.metadata.claims();
    for (int group = 0; group < 4; group++) {
      large.scheduler.runFor(WINDOW_MS + 5000);
      runUntilIntoWindow(large, 25L * group);
      large.ownerOf(Context.groupLog(group)).paused.lastFor(250);
    }
    large.scheduler.runFor(1000);
    assertThat(large.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void aPauseAsLongMovesNothingInMidWindow() {
    long claims = world.metadata.claims();
    for (Host host : world.hosts) {
      runUntilIntoWindow(world, 3000 + 20L * host.index);
      host.paused.lastFor(250);
      world.scheduler.runFor(WINDOW_MS + 5000);
    }
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void anHeirThatHearsOfItsClaimAfterThePublisherDoesNotWaitForTheDeadOwner() {
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    world.hosts.forEach(host -> host.newsLagMs = host.equals(publisher) ? 0 : 40);
    runUntilIntoWindow(world, WINDOW_MS - 10);
    world.hosts.stream().filter(host -> !host.equals(publisher)).findFirst().orElseThrow().crash();
    assertCompleteFor(world, 2000, GOAL_MS);
  }

  @RepeatedTest(SEEDS)
  void onlyThePublishersFirstStandbyRehearsesAndThatChangesNoResult() {
    for (Host host : world.hosts) {
      host.needsWarmUp = true;
      host.crash();
      world.start(host);
    }
    world.demandRecovery();
    world.scheduler.runFor(3 * WINDOW_MS);
    runUntilIntoWindow(world, WINDOW_MS / 2);
    world.calls.mute();
    world.hosts.forEach(host -> host.entriesRead.clear());

    assertCompleteFor(world, 3 * WINDOW_MS, GOAL_MS);

    assertThat(List.of(0, 1, 2))
        .map(rank -> standby(world, Context.RESULTS_LOG, rank))
        .map(host -> host.entriesRead.count(Context.RESULTS_LOG))
        .containsExactly(3, 0, 0);
  }
}
