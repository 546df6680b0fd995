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
}
