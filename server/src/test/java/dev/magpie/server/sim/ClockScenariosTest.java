package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The model itself objects to an early seal or trim; these add that no window is late. */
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
  void aSourceWithAWrongClockIsRedatedAndCounted() {
    world.addSource(50, jumpMs);
    world.scheduler.runFor(2000);
    assertThat(resultsWithin(world, 10_000))
        .hasSizeGreaterThan(8)
        .allMatch(published -> published.result().redatedEvents() > 0);
  }

  private Host jump(int index, long ms) {
    Host host = world.hosts.get(index);
    host.clockErrorMs = ms;
    host.wrongClock.lastFor(HOUR_MS);
    return host;
  }
}
