package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks whose reserve does not hold a retention's worth of seals and results. */
@Tag("slow")
class SmallDiskScenariosTest {
  private static final long DISK_BYTES = 300_000;
  // The results of so long take nearly all the room above the reserve, and more with a trim's
  // delay.
  private static final long LONG_MS = 150_000;

  @ParameterizedTest
  @CsvSource({"1, 90000", "2, 90000", "1, 150000", "2, 150000"})
  void theClusterGoesOnByItselfOnceItsEventsHaveExpired(long seed, long retentionMs) {
    Simulation world = filledUp(seed, planOf(retentionMs));

    awaitNewEventsInAResult(world, 3 * retentionMs);

    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  /** Each expiry frees some room, and by then more results are overdue than it can take. */
  @Test
  void overdueResultsLeaveRoomForTheNextExpiry() {
    Simulation world = filledUp(1, planOf(LONG_MS));
    world.scheduler.runFor(3 * LONG_MS);
    long latest = world.model.latest();

    world.await("another result", LONG_MS, () -> world.model.latest() > latest);

    assertThat(world.logs.machines).allMatch(machine -> machine.disk.usedBytes() < DISK_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "every window has a result, none may expire early, and the disks cannot hold them",
      withExceptions = AssertionError.class)
  void resultsStayOnTimeOnDisksThatCannotHoldTheirRetention() {
    Simulation world = filledUp(1, planOf(HOUR_MS));

    long now = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    assertThat(world.model.latest()).isGreaterThan(now - 10);
  }

  /** Each log is one segment, and the nodes are restarted one by one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aShorterRetentionBringsItBack(long seed) {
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

  @Test
  void resultsAreSoonOnTimeOnceTheDisksHaveAmpleRoomAgain() {
    Simulation world = filledUp(1, planOf(HOUR_MS));
    world.scheduler.runFor(HOUR_MS / 3);

    world.logs.machines.forEach(machine -> machine.disk.limitTo(Long.MAX_VALUE));
    world.scheduler.runFor(80_000);

    Scenario.assertCompleteFor(world, 10_000, Scenario.FRESH_MS);
  }

  @Test
  void takeoversDoNotUseUpTheLastRoom() {
    Plan shorter = planOf(20_000);
    Simulation world = Scenario.settled(1, shorter, new StoragePlan(3, 1 << 28, HOUR_MS, HOUR_MS));
    world.hosts.forEach(host -> host.tell(planOf(Durations.FOREVER_MS)));
    RetentionScenariosTest.restartAll(world, 0);
    fillUp(world);

    restartOften(world, 30);
    long latest = world.model.latest();
    restartOften(world, 15);

    assertThat(world.model.latest()).isGreaterThan(latest);
    world.hosts.forEach(host -> host.tell(shorter));
    RetentionScenariosTest.restartAll(world, 0);
    awaitNewEventsInAResult(world, 600_000);
  }

  private static void restartOften(Simulation world, int times) {
    for (int restarts = 0; restarts < times; restarts++) {
      RetentionScenariosTest.restartAll(world, 0);
      world.scheduler.runFor(15_000);
    }
  }

  private static void awaitNewEventsInAResult(Simulation world, long limitMs) {
    long now = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    BooleanSupplier resumed =
        () -> world.model.latest() >= now && !world.model.savedIn(world.model.latest()).isEmpty();
    world.await("results have new events", limitMs, resumed);
    assertThat(resumed.getAsBoolean()).isTrue();
  }

  private static Simulation filledUp(long seed, Plan plan) {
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
    world.scheduler.runFor(60_000);
  }

  private static Plan planOf(long retentionMs) {
    Layout layout = new Layout(1000, 4, 2, 2);
    return new Plan(
        3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, retentionMs), retentionMs);
  }
}
