package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scenarios that Magpie should pass, and does not yet. The journal has a file for each. */
class OpenFailoverBugsTest {
  @Test
  @ExpectedToFail(
      value = "the first stall on full processors looks like a failure",
      withExceptions = AssertionError.class)
  void onFullProcessorsAnOwnerKeepsItsLogsThroughItsFirstStall() {
    Simulation world = settled(1, Plan.of(3, 1000, 8000));
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(20_000);
    long claims = world.metadata.claims();
    world.hosts.get(0).paused.lastFor(700);
    world.scheduler.runFor(2000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @Test
  @ExpectedToFail(
      value = "a publisher that writes nothing else does not learn that its disks hang",
      withExceptions = AssertionError.class)
  void aPublisherWithoutGroupsGivesNoneUpWhileTwoOfThreeDisksHang() {
    // Three logs, so one for each node.
    Layout layout = new Layout(10_000, 4, 2, 2);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000);
    Simulation world = settled(1, new Plan(3, 3, settings, 600_000), StoragePlan.ON_EVERY_NODE);
    world.scheduler.runFor(Math.floorMod(5000 - world.scheduler.timeOfDayMs(), 10_000L));
    for (int group = 0; group < layout.groups(); group++) {
      SimulatedDisk disk = world.logs.nodeNamed(world.ownerOf(Context.groupLog(group)).id).disk;
      disk.syncMs = 45_000;
      disk.slow.lastFor(1000);
    }
    assertCompleteFor(world, 70_000, 60_000);
  }
}
