package dev.magpie.server.sim;

import static dev.magpie.server.sim.FailoverScenariosTest.logsOf;
import static dev.magpie.server.sim.FailoverScenariosTest.runUntilIntoWindow;
import static dev.magpie.server.sim.FailoverScenariosTest.standby;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Whose delays make a standby patient with an owner. {@link FailoverRulesTest} shows that these
 * fail without the rules that they are about.
 */
class NoticeScenariosTest {
  private static final String GROUP = Context.groupLog(0);

  /** The timeout, a heartbeat and a claim. */
  private static final long PROMPT_MS = 600;

  private final int seed;

  NoticeScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(2)
  void aNodeThatWakesFromAPauseDelaysNoTakeoverOfAnother() {
    Simulation world = cluster(4);
    world.ownerOf(GROUP).paused.lastFor(1500);
    world.scheduler.runFor(3000);
    assertThatItsDeathIsNoticedPromptly(world, world.ownerOf(GROUP));
  }

  @RepeatedTest(2)
  void amongManyOneRoughMachineDelaysNoTakeoverOfAnother() {
    Simulation world = cluster(12);
    Host rough = standby(world, GROUP, 2);
    Host dead = world.ownerOf(GROUP);
    stallAtEachPhaseOfTheHeartbeats(world, rough);
    assertThatItsDeathIsNoticedPromptly(world, dead);
  }

  /** It has more logs than the mean, as an heir has, and so stands by for none. */
  @RepeatedTest(2)
  void amongManyARoughOwnerKeepsItsLogsThroughALongerStall() {
    Simulation world = cluster(12);
    Host rough = world.ownerOf(GROUP);
    for (String log : logsOf(world, standby(world, GROUP, 0))) {
      long epoch = world.metadata.truth().epochOf(log);
      requireNonNull(rough.core()).context().directory().claim(log, epoch);
    }
    world.scheduler.runFor(1000);
    long claims = world.metadata.claims();
    stallAtEachPhaseOfTheHeartbeats(world, rough);
    rough.paused.lastFor(600);
    world.scheduler.runFor(1500);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  private static void stallAtEachPhaseOfTheHeartbeats(Simulation world, Host host) {
    for (int stall = 0; stall < 4; stall++) {
      host.paused.lastFor(250);
      world.scheduler.runFor(625);
    }
  }

  private static void assertThatItsDeathIsNoticedPromptly(Simulation world, Host host) {
    assertThat(logsOf(world, host)).isNotEmpty();
    host.crash();
    world.scheduler.runFor(PROMPT_MS);
    assertThat(logsOf(world, host)).isEmpty();
  }

  /** Its start is forgotten, and no result is due or comes for some seconds. */
  private Simulation cluster(int nodes) {
    Simulation world = settled(seed, Plan.onOwnMachines(nodes, 10_000));
    world.scheduler.runFor(12_000);
    runUntilIntoWindow(world, 2000);
    return world;
  }
}
