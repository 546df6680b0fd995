package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clusters that are so large that nodes pass the roll call's question on. */
@Tag("slow")
class RollCallScenariosTest {
  private static final long GRACE_MS = 500;
  private static final long EARLY_MS = 150;

  @Test
  void sendersThatDiedWithARelayHoldAWindowForThreeSecondsAtMost() {
    assertDeadRelayHoldsNoWindowForLong(1);
  }

  /** Half of the questions to a dead node are lost, so in some runs many in a row are. */
  @Test
  void sendersThatDiedWithARelayHoldAWindowOnlyBrieflyThoughManyQuestionsInARowAreLost() {
    for (int seed = 2; seed <= 20; seed++) {
      assertDeadRelayHoldsNoWindowForLong(seed);
    }
  }

  private static void assertDeadRelayHoldsNoWindowForLong(int seed) {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(new Layout(2000, 8, 2, 4), "auto", "auto", GRACE_MS, 3000, 60_000);
    Simulation world =
        new Simulation(new Scheduler(seed, line -> {}), new Plan(9, 9, settings, 600_000));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 12; i++) {
      fleet.add(10 + 7L * i, true);
    }
    world.scheduler.runFor(6000);

    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), 0);
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);

    assertThat(resultsWithin(world, 8000))
        .extracting(Model.Published::lateMs)
        .isNotEmpty()
        .allMatch(lateMs -> lateMs <= GRACE_MS + 3000 + EARLY_MS);
  }
}
