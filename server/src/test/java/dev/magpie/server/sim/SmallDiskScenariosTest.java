package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** Disks whose reserve does not hold a retention's worth of seals and results. */
@Tag("slow")
class SmallDiskScenariosTest {
  private static final long DISK_BYTES = 300_000;

  private final long seed;

  SmallDiskScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(2)
  void theClusterGoesOnByItselfOnceItsEventsHaveExpired() {
    long retentionMs = 90_000;
    Simulation world = filledUp(planOf(retentionMs));

    awaitNewEventsInAResult(world, 3 * retentionMs);

    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  /** Each log is one segment, and the nodes are restarted one by one. */
  @RepeatedTest(2)
  void aShorterRetentionBringsItBack() {
    Plan shorter = planOf(20_000);
    Simulation world =
        Scenario.settled(seed, shorter, new StoragePlan(3, 1 << 28, HOUR_MS, HOUR_MS));
    world.hosts.forEach(host -> host.tell(planOf(Durations.FOREVER_MS)));
    RetentionScenariosTest.restartAll(world, 0);
    fillUp(world);

    for (Host host : world.hosts) {
      host.crash();
      host.tell(shorter);
      world.start(host);
      world.scheduler.runFor(5000);
    }

    awaitNewEventsInAResult(world, 300_000);
  }

  private static void awaitNewEventsInAResult(Simulation world, long limitMs) {
    long now = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    BooleanSupplier resumed =
        () ->
            LongStream.rangeClosed(now, world.model.latest())
                .anyMatch(window -> !world.model.savedIn(window).isEmpty());
    world.await("results have new events", limitMs, resumed);
    assertThat(resumed.getAsBoolean()).isTrue();
  }

  private Simulation filledUp(Plan plan) {
    Simulation world =
        Scenario.settled(
            seed, plan, new StoragePlan(3, 1 << 28, plan.resultsRetentionMs() / 4, HOUR_MS));
    fillUp(world);
    return world;
  }

  /** Runs until the reserve is spent, and for longer than the rest would last at the full pace. */
  private static void fillUp(Simulation world) {
    List<SimulatedDisk> disks = world.logs.machines.stream().map(machine -> machine.disk).toList();
    world.sources.forEach(source -> source.bufferAtMost(1));
    disks.forEach(disk -> disk.limitTo(DISK_BYTES));
    world.await(
        "the disks are spent", 600_000, () -> disks.stream().allMatch(SimulatedDisk::isSpent));
    assertThat(disks).allMatch(SimulatedDisk::isSpent);
    world.scheduler.runFor(45_000);
  }

  private static Plan planOf(long retentionMs) {
    Layout layout = new Layout(1000, 4, 2, 2);
    return new Plan(
        3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, retentionMs), retentionMs);
  }
}
