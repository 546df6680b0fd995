package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;

import dev.magpie.server.Context;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One owner stalls again and again, while the processors of all nodes are full, so that its
 * standbys bear it. No sender has watermarks, so nothing shows that a window need not wait.
 */
@Tag("slow")
class StutterScenariosTest {
  private static final long PROMISED_MS = 11_000;

  private final Simulation world = settled(1, Plan.onOwnMachines(5, 10_000));

  @ParameterizedTest
  @ValueSource(longs = {2500, 4000})
  void stallsThatCostNoLogHoldNoWindowForLong(long stallMs) {
    Host owner = ownerJustBeforeAWindowEnds();
    for (long atMs = 0; atMs < 20_000; atMs += stallMs + 300) {
      world.scheduler.after(atMs, () -> owner.groupsHang.lastFor(stallMs));
    }
    assertCompleteFor(world, 20_000, PROMISED_MS);
  }

  @Test
  @ExpectedToFail(
      value = "a new owner takes the overdue window for a long outage, and waits once more",
      withExceptions = AssertionError.class)
  void aHangAfterSuchStallsHoldsNoWindowForLong() {
    Host owner = ownerJustBeforeAWindowEnds();
    owner.groupsHang.lastFor(2500);
    world.scheduler.after(2800, () -> owner.groupsHang.lastFor(2500));
    world.scheduler.after(5600, () -> owner.groupsHang.lastFor(60_000));
    assertCompleteFor(world, 20_000, PROMISED_MS);
  }

  private Host ownerJustBeforeAWindowEnds() {
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(1000 + Math.floorMod(8000 - world.scheduler.timeOfDayMs(), 10_000));
    return world.ownerOf(Context.groupLog(0));
  }
}
