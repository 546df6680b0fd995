package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fault of the cluster holds up punctual senders, and their windows do not wait long enough. */
@Tag("slow")
class HeldUpSendersScenariosTest {
  private final Simulation world =
      new Simulation(new Scheduler(1, line -> {}), Plan.of(3, 2000, 8000));
  private final Fleet fleet = new Fleet(world);

  @BeforeEach
  void addPunctualSenders() {
    Seeds.silenceNodes();
    world.hosts.forEach(world::start);
    world.demandRecovery();
    for (int i = 0; i < 12; i++) {
      fleet.add(10 + 7L * i, true);
    }
    world.scheduler.runFor(10_000);
  }

  @Test
  @ExpectedToFail(
      value = "A window waits only 4.5 s for senders that stay with a node that is cut off",
      withExceptions = AssertionError.class)
  void aWindowWaitsForSendersThatTakeSixSecondsToLeaveAnIsolatedNode() {
    Host isolated = world.ownerOf(Context.RESULTS_LOG);
    Scenario.crashPauseOrCutOff(world, isolated, 2);
    fleet.senders.subList(0, 4).forEach(sender -> sender.source.strandAt(isolated, 6000));

    assertNothingIsRedated();
  }

  @Test
  @ExpectedToFail(
      value = "A group does not take hung disks for an outage",
      withExceptions = AssertionError.class)
  void aWindowWaitsForSendersThatWaitedForReceiptsWhileAllDisksHung() {
    for (StorageMachine machine : world.logs.machines) {
      machine.disk.syncMs = 3000;
      machine.disk.slow.lastFor(500);
    }
    // A client has only a few batches under way, and keeps the next until those are answered.
    world.scheduler.runFor(500);
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(0), 2800));

    assertNothingIsRedated();
  }

  private void assertNothingIsRedated() {
    assertThat(resultsWithin(world, 15_000))
        .isNotEmpty()
        .extracting(published -> published.result().redatedEvents())
        .containsOnly(0L);
  }
}
