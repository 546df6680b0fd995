package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The voters' clocks would put the time ahead, and those of the senders are right. */
@Tag("slow")
class EarlyWindowScenariosTest {
  private static final long ERROR_MS = 60_000;

  @Test
  void aFourthMachineKeepsTwoFastVotersFromStartingTheTimeAhead() {
    Simulation world = restartedWithWrongClocks(4, List.of(0, 1), ERROR_MS);

    assertThat(world.clocks.leadsMs()).hasSize(4).allMatch(ms -> Math.abs(ms) < 1000);
  }

  @Test
  void aFourthMachineWithASlowClockDoesNotHoldTheStartBack() {
    Simulation world = restartedWithWrongClocks(4, List.of(3), -8000);

    assertThat(world.clocks.leadsMs()).hasSize(4).allMatch(ms -> Math.abs(ms) < 1000);
  }

  @Test
  void earlyWindowsAreMarkedAfterAStartWithFastClocksAndOnceThoseAreRight() {
    Simulation world = restartedWithWrongClocks(3, List.of(0, 1, 2), ERROR_MS);
    world.scheduler.runFor(70_000);
    assertEarlyWindowsAreMarked(world);

    world.clocks.setError(0);
    world.scheduler.runFor(10_000);
    assertEarlyWindowsAreMarked(world);
  }

  @Test
  void earlyWindowsStayMarkedForAsLongAsOneClockIsRight() {
    Simulation world = restartedWithWrongClocks(3, List.of(0, 1), ERROR_MS);

    world.scheduler.runFor(13 * 60_000);

    assertEarlyWindowsAreMarked(world);
  }

  @Test
  void emptyEarlyWindowsAreMarkedWhileOneClockIsRight() {
    Simulation world = idle();
    world.hosts.forEach(Host::crash);
    world.scheduler.runFor(10_000);
    world.hosts.subList(0, 2).forEach(host -> host.commonErrorMs = ERROR_MS);
    world.hosts.forEach(world::start);

    world.scheduler.runFor(180_000);

    assertEarlyWindowsAreMarked(world);
  }

  @Test
  void emptyEarlyWindowsAreMarkedInAClusterThatWasFoundedOnFastClocks() {
    for (int machines = 3; machines <= 5; machines++) {
      Simulation world = unstarted(machines);
      world.hosts.forEach(host -> host.commonErrorMs = ERROR_MS);
      world.hosts.get(0).commonErrorMs = 0;
      world.hosts.forEach(world::start);

      world.scheduler.runFor(180_000);

      assertEarlyWindowsAreMarked(world);
    }
  }

  @Test
  void oneSlowClockMarksNoEmptyWindowOfATimeThatHasRunSinceTheFounding() {
    Simulation world = idle();
    long before = world.model.latest();
    world.hosts.get(2).commonErrorMs = -ERROR_MS;

    world.scheduler.runFor(30_000);

    assertThat(world.model.published())
        .extracting(Model.Published::result)
        .filteredOn(result -> result.window() > before)
        .hasSizeGreaterThan(20)
        .noneMatch(result -> result.cutShort());
  }

  @Test
  void earlyWindowsAreMarkedAfterOneOfTwoClockSourcesRanFast() {
    Simulation world = settled(3);
    world.hosts.get(2).crash();
    Host fast = world.hosts.get(1);
    world.scheduler.every(
        10,
        () -> {
          requireNonNull(fast.life).jump(10);
          fast.commonErrorMs += 10;
        });

    world.scheduler.runFor(20_000);
    world.start(world.hosts.get(2));
    world.scheduler.runFor(80_000);

    assertEarlyWindowsAreMarked(world);
  }

  private static void assertEarlyWindowsAreMarked(Simulation world) {
    assertThat(world.model.published())
        .filteredOn(published -> published.lateMs() < -1000)
        .hasSizeGreaterThan(10)
        .filteredOn(published -> published.result().complete() && !published.result().cutShort())
        .extracting(Model.Published::lateMs)
        .isEmpty();
  }

  private static Simulation idle() {
    Simulation world = unstarted(3);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(60_000);
    return world;
  }

  private static Simulation unstarted(int machines) {
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(
            new Scheduler(1, line -> {}), Plan.of(machines, 1000, 8000), StoragePlan.DEDICATED);
    world.model.allowLead(Scenario.HOUR_MS);
    return world;
  }

  private static Simulation settled(int machines) {
    Simulation world = Scenario.settled(1, Plan.of(machines, 1000, 8000));
    world.model.allowLead(Scenario.HOUR_MS);
    return world;
  }

  private static Simulation restartedWithWrongClocks(
      int machines, List<Integer> wrong, long errorMs) {
    Simulation world = settled(machines);
    world.hosts.forEach(Host::crash);
    world.scheduler.runFor(10_000);
    wrong.forEach(index -> world.hosts.get(index).commonErrorMs = errorMs);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(10_000);
    return world;
  }
}
