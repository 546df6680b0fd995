package dev.magpie.server.sim;

import static dev.magpie.server.sim.RetentionScenariosTest.RETENTION_MS;
import static dev.magpie.server.sim.RetentionScenariosTest.SERVED;
import static dev.magpie.server.sim.RetentionScenariosTest.statusesOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One machine's clock source runs fast, and with it both its elapsed time and its clock. */
@Tag("slow")
class ClockRateScenariosTest {
  private Simulation world = Scenario.settled(1, RetentionScenariosTest.plan(8000));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastClockSourceExpiresNothingEarly(boolean ofThePublisher) {
    runAtDoubleSpeed(world.ownerOf(ofThePublisher ? Context.RESULTS_LOG : Context.groupLog(0)));
    long window = world.model.latest();

    world.scheduler.runFor(RETENTION_MS - 3000);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> -100 < ms && ms < 500);

    world.scheduler.runFor(RETENTION_MS);
    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastClockSourceExpiresNothingEarlyWhileAVoterIsDown(boolean ofThePublisher) {
    Host fast = world.ownerOf(ofThePublisher ? Context.RESULTS_LOG : Context.groupLog(0));
    world.hosts.get(fast.index == 2 ? 1 : 2).crash();
    world.scheduler.runFor(5000);
    runAtDoubleSpeed(fast);
    world.model.allowLead(Scenario.HOUR_MS);
    long window = world.model.latest();

    world.scheduler.runFor(RETENTION_MS - 3000);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);

    world.scheduler.runFor(RETENTION_MS);
    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
  }

  @Test
  void aClockSourceThatJumpsAgainAndAgainGainsNothingInAll() {
    Life life = requireNonNull(world.hosts.get(1).life);
    // A single jump gains a second, until the next poll.
    world.model.allowLead(1200);
    world.scheduler.every(300, () -> life.jump(60_000));

    world.scheduler.runFor(30_000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 1200);
  }

  @Test
  void jumpsDoNotAddUpWhileNoPollCanCorrectThem() {
    Host host = world.hosts.get(1);
    Life life = requireNonNull(host.life);
    world.model.allowLead(1200);
    world.cutFromPeers(host, 5000);
    world.scheduler.every(300, () -> life.jump(60_000));

    world.scheduler.runFor(2000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> ms < 1200);
  }

  /** To both voters this is the same as if the other's clock source ran slow. */
  @Test
  @ExpectedToFail(
      value = "While a voter is down, the time follows the faster of the other two",
      withExceptions = AssertionError.class)
  void aFastClockSourceDoesNotMoveTheTimeWhileAVoterIsDown() {
    world.model.allowLead(Scenario.HOUR_MS);
    world.hosts.get(2).crash();
    runAtDoubleSpeed(world.hosts.get(1));

    world.scheduler.runFor(10_000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 2000);
  }

  /** It gains up to a second or so between two polls, and no more in all. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aFastClockSourceDoesNotMoveTheTimeIfAFourthMachineCanDecide(int fast) {
    loseAVoterAmongFourMachines(1);
    runAtDoubleSpeed(world.hosts.get(fast));

    world.scheduler.runFor(20_000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 2000);
  }

  /** Whether polls to the absent voter fail at once or late, and so their order, is by chance. */
  @ParameterizedTest
  @ValueSource(ints = {11, 20})
  void aFastClockSourceDoesNotMoveTheTimeWhenPollsEndOutOfOrder(int seed) {
    loseAVoterAmongFourMachines(seed);
    runAtDoubleSpeed(world.hosts.get(0));

    world.scheduler.runFor(20_000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aFourthMachineDoesNotHoldTheTimeBackWithAClockSourceThatRunsSlow(int right) {
    loseAVoterAmongFourMachines(1);
    // To the nodes this is the same as a slow clock source on the remaining machine.
    runAtExactlyDoubleSpeed(world.hosts.get(1), 10_000);
    runAtExactlyDoubleSpeed(world.hosts.get(right), 10_000);

    world.scheduler.runFor(10_000);

    assertThat(world.clocks.leadsMs()).allMatch(ms -> ms > 9000);

    // The slow machine lags by what the others gained since its last poll, but nothing is lost.
    world.scheduler.runFor(1000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> ms > 9900);
  }

  private void loseAVoterAmongFourMachines(long seed) {
    Plan three = RetentionScenariosTest.plan(8000);
    world = Scenario.settled(seed, new Plan(4, 4, three.settings(), RETENTION_MS));
    world.model.allowLead(Scenario.HOUR_MS);
    world.hosts.get(2).crash();
  }

  /** Without random pauses, so that two such machines keep the same time. */
  private void runAtExactlyDoubleSpeed(Host host, long forMs) {
    requireNonNull(host.life).jump(10);
    host.commonErrorMs += 10;
    if (forMs > 0) {
      world.scheduler.after(10, () -> runAtExactlyDoubleSpeed(host, forMs - 10));
    }
  }

  private void runAtDoubleSpeed(Host host) {
    // It gains this much at most between two polls.
    world.model.allowLead(500);
    Life life = requireNonNull(host.life);
    world.scheduler.every(
        10,
        () -> {
          life.jump(10);
          host.commonErrorMs += 10;
        });
  }
}
