package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All clocks are right. The last node that is up is a voter, which is paused and then crashes. */
@Tag("slow")
class PausedVoterScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.of(4, 1000, 8000));

  @Test
  void resultsAreOnTime90SecondsAfterAllHaveStartedAgain() {
    pauseTheLastVoter();
    assertResultsOnTimeAfterItsCrashAndAStartOfAll();
  }

  @Test
  void aNodeThatStartedBesideThePausedVoterDoesNotSetTheTimeBack() {
    pauseTheLastVoter();
    world.start(world.hosts.get(3));
    assertResultsOnTimeAfterItsCrashAndAStartOfAll();
  }

  private void pauseTheLastVoter() {
    List.of(1, 2, 3).forEach(index -> world.hosts.get(index).crash());
    world.hosts.get(0).paused.lastFor(20_000);
    world.scheduler.runFor(20_000);
  }

  private void assertResultsOnTimeAfterItsCrashAndAStartOfAll() {
    world.scheduler.runFor(2000);
    world.hosts.get(0).crash();
    world.hosts.forEach(world::start);
    world.scheduler.runFor(90_000);

    assertThat(world.clocks.leadsMs()).hasSize(4).allMatch(ms -> Math.abs(ms) < 200);
    Scenario.assertCompleteFor(world, 5000, Scenario.PROMPT_MS);
  }
}
