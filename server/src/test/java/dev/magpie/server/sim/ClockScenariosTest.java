package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.server.clock.ClusterClock;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** The model itself objects to an early seal or trim; these add that no window is late. */
@Tag("slow")
class ClockScenariosTest {
  private final long seed;
  private final long jumpMs;
  private final Simulation world;

  ClockScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
    jumpMs = seed % 2 == 0 ? 5 * HOUR_MS : -5 * HOUR_MS;
    world = settled(seed, Plan.of(4, 1000, 8000));
  }

  @RepeatedTest(16)
  void oneClockThatJumpsChangesNothing() {
    long claims = world.metadata.claims();
    jump((int) seed / 2 % 4, jumpMs);
    assertCompleteFor(world, 30_000, PROMPT_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(16)
  void mostOfTheVotersClocksJumpingTogetherChangeNothing() {
    jump(0, jumpMs);
    jump(1, jumpMs);
    assertCompleteFor(world, 30_000, PROMPT_MS);
  }

  @RepeatedTest(16)
  void aNodeThatStartsWithAWrongClockLearnsTheTime() {
    Host host = jump((int) seed / 2 % 4, jumpMs);
    host.crash();
    assertCompleteFor(world, 2000, FRESH_MS);
    world.start(host);
    assertCompleteFor(world, 20_000, FRESH_MS);
    assertThat(world.isBalanced()).isTrue();
  }

  @RepeatedTest(16)
  void votersThatStartWithWrongClocksLearnTheTimeFromOneThatKnowsIt() {
    Host first = jump(0, jumpMs);
    Host second = jump(1, seed % 4 < 2 ? jumpMs : 2 * jumpMs);
    first.crash();
    second.crash();
    world.start(first);
    world.start(second);
    assertCompleteFor(world, 20_000, FRESH_MS);
  }

  @RepeatedTest(16)
  void aClusterStartsWithOneWrongClock() {
    jump((int) seed / 2 % 4, jumpMs);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    assertCompleteFor(world, 20_000, FRESH_MS);
  }

  @RepeatedTest(4)
  void aClusterThatRestartsWithTwoFastClocksFollowsTheThird() {
    jump((int) seed % 3, 6 * HOUR_MS);
    jump((int) (seed + 1) % 3, 6 * HOUR_MS);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    assertCompleteFor(world, 20_000, FRESH_MS);
  }

  @RepeatedTest(4)
  void aSourceWithAWrongClockIsRedatedAndCounted() {
    world.addSource(50, jumpMs);
    world.scheduler.runFor(2000);
    assertThat(resultsWithin(world, 10_000))
        .hasSizeGreaterThan(8)
        .allMatch(published -> published.result().redatedEvents() > 0);
  }

  @RepeatedTest(8)
  void allClocksWrongForSecondsChangeNothingAndAreReported() {
    world.clocks.setError(jumpMs);
    assertCompleteFor(world, 3000, PROMPT_MS);
    assertThat(world.hosts)
        .allSatisfy(
            host -> assertThat(requireNonNull(Clocks.clockOf(host)).disagreement()).contains("5h"));
    world.clocks.setError(0);
    assertCompleteFor(world, 10_000, PROMPT_MS);
    assertThat(world.hosts)
        .allMatch(host -> requireNonNull(Clocks.clockOf(host)).disagreement() == null);
  }

  @RepeatedTest(8)
  void aRollingRestartWhileAllClocksAreWrongKeepsTheTime() {
    world.clocks.setError(jumpMs);
    for (Host host : world.hosts) {
      host.crash();
      world.start(host);
      assertCompleteFor(world, 5000, FRESH_MS);
    }
  }

  @RepeatedTest(8)
  void votersThatAllStartWithWrongClocksLearnTheTimeFromAnotherNode() {
    world.clocks.setError(jumpMs);
    world.hosts.subList(0, 3).forEach(Host::crash);
    world.hosts.forEach(world::start);
    assertCompleteFor(world, 20_000, 2 * FRESH_MS);
  }

  @RepeatedTest(8)
  void suspendedMachinesCatchUpWithOneThatRanOn() {
    world.hosts.stream().limit(1 + seed % 2).forEach(host -> world.clocks.suspend(host, 20_000));
    world.scheduler.runFor(21_000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 100);
  }

  @RepeatedTest(4)
  void votersThatStartDoNotLearnTheTimeFromANodeThatWasLongSuspended() {
    world.clocks.suspend(world.hosts.get(3), 20_000);
    world.scheduler.runFor(19_900);
    world.hosts.subList(0, 3).forEach(Host::crash);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(3000);
    assertThat(world.clocks.leadsMs()).hasSize(4).allMatch(ms -> Math.abs(ms) < 100);
  }

  @RepeatedTest(4)
  void votersThatWereAllSuspendedCatchUpWithANodeThatRanOn() {
    world.hosts.subList(0, 3).forEach(host -> world.clocks.suspend(host, 20_000));
    world.scheduler.runFor(20_000);
    ClusterClock ranOn = requireNonNull(Clocks.clockOf(world.hosts.get(3)));
    for (int step = 0; step < 20; step++) {
      world.scheduler.runFor(100);
      assertThat(ranOn.timeMs() - world.scheduler.timeOfDayMs()).isBetween(-100L, 100L);
    }
    assertThat(world.clocks.leadsMs()).hasSize(4).allMatch(ms -> Math.abs(ms) < 100);
  }

  /** With all nodes up, and with another voter down. */
  @RepeatedTest(16)
  void aJumpOfOneMachinesClockSourceMovesTheTimeByASecondAtMost() {
    if (seed > 8) {
      world.hosts.get((int) (seed + 1) % 4 % 3).crash();
      world.scheduler.runFor(5000);
    }
    jumpClockSource((int) seed % 4);
    world.scheduler.runFor(2000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 100);
    assertCompleteFor(world, 20_000, FRESH_MS);
  }

  @RepeatedTest(2)
  void aVoterWhoseClockSourceKeepsJumpingTakesNobodyWithItWhileAnotherIsDown() {
    world.model.allowLead(4000);
    world.hosts.get(2).crash();
    Host jumpy = world.hosts.get((int) seed % 2);
    world.cutFromPeers(jumpy, 4000);
    for (int jumps = 0; jumps < 4; jumps++) {
      jumpy.commonErrorMs += 60_000;
      requireNonNull(jumpy.life).jump(60_000);
      world.scheduler.runFor(600);
    }
    world.scheduler.runFor(5000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 100);
  }

  @RepeatedTest(4)
  void aNodeThatReachesNoVoterLeavesOutAJumpOfItsClockSource() {
    world.cutFromPeers(world.hosts.get((int) seed % 4), 20_000);
    jumpClockSource((int) seed % 4);
    world.scheduler.runFor(15_000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> -100 < ms && ms < 1100);
  }

  @RepeatedTest(4)
  void aPauseOfAllNodesCountsEvenWhileAllClocksAreWrong() {
    world.clocks.setError(jumpMs);
    world.hosts.forEach(host -> host.paused.lastFor(20_000));
    world.scheduler.runFor(20_500);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 100);
  }

  /** A sender that is refused may take longer to try again than the window waits. */
  @RepeatedTest(12)
  void aPauseOfAllNodesRedatesNothing() {
    world.scheduler.runFor(5000);
    world.hosts.forEach(host -> host.paused.lastFor(3000));
    assertThat(resultsWithin(world, 9000))
        .hasSizeGreaterThan(6)
        .allMatch(published -> published.result().redatedEvents() == 0);
  }

  /** Without the voters, the owner cannot tell that those windows are open. */
  @RepeatedTest(4)
  void anOwnerThatWakesDoesNotRedateEventsWhoseWindowsMayBeOpen() {
    world.hosts.forEach(host -> host.paused.lastFor(3000));
    world.hosts.forEach(host -> host.dropsRequests = ClockScenariosTest::asksTheTime);
    assertThat(resultsWithin(world, 15_000))
        .hasSizeGreaterThan(8)
        .allMatch(published -> published.result().redatedEvents() == 0);
  }

  /** No other refusal holds the window, and the sender pauses nearly as long as a client may. */
  @RepeatedTest(4)
  void anOwnerThatCannotTellTheTimeWaitsForTheOneBatchThatItRefused() {
    world.sources.forEach(source -> source.dropFor(HOUR_MS));
    world.scheduler.runFor(2000);
    world.hosts.forEach(host -> host.paused.lastFor(3000));
    world.hosts.forEach(host -> host.dropsRequests = ClockScenariosTest::asksTheTime);
    world.scheduler.runFor(6800 - world.scheduler.timeOfDayMs() % 1000);
    Source source = world.sources.get(0);
    source.dropFor(0);
    source.backOffFor(1650);
    long nowMs = world.scheduler.timeOfDayMs();
    source.send(
        LongStream.range(0, 64)
            .mapToObj(i -> new Event(nowMs - i % 2 * 900, "m" + i, "eu", 1))
            .toList());
    source.dropFor(HOUR_MS);

    assertThat(resultsWithin(world, 10_000))
        .anyMatch(published -> published.result().events() == 32)
        .allMatch(published -> published.result().redatedEvents() == 0);
  }

  @RepeatedTest(4)
  void aDeadVotersClockHasNoSay() {
    Host dead = world.hosts.get((int) seed % 3);
    dead.crash();
    world.scheduler.runFor(2000);
    assertThat(requireNonNull(Clocks.clockOf(world.hosts.get(3))).status().voters())
        .hasSize(2)
        .noneMatch(voter -> voter.node().equals(dead.id));
  }

  @RepeatedTest(4)
  void nodesStayTogetherWhileTheTimeSlewsToClocksThatMovedALittle() {
    long stepMs = Long.signum(jumpMs) * 600L;
    world.model.allowLead(stepMs);
    world.clocks.setError(stepMs);
    long beforeMs = world.clocks.leadsMs().max().orElseThrow();
    for (int second = 1; second <= 200; second++) {
      world.scheduler.runFor(1000);
      LongSummaryStatistics leads = world.clocks.leadsMs().summaryStatistics();
      assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(8);
      assertThat(Math.abs(leads.getMax() - beforeMs)).isLessThanOrEqualTo(10 + 5 * second);
    }
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms - stepMs) <= 60);
  }

  private static boolean asksTheTime(Object request) {
    return request.getClass().getSimpleName().equals("TimeQuery");
  }

  private void jumpClockSource(int index) {
    world.model.allowLead(1000);
    requireNonNull(jump(index, HOUR_MS).life).jump(HOUR_MS);
  }

  private Host jump(int index, long ms) {
    Host host = world.hosts.get(index);
    host.clockErrorMs = ms;
    host.wrongClock.lastFor(HOUR_MS);
    return host;
  }
}
