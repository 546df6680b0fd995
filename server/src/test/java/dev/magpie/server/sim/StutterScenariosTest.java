package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One owner stalls again and again, while the processors of all nodes are full, so that its
 * standbys bear it. Nothing shows that a window need not wait: senders have no watermarks, or late
 * ones.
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

  @RepeatedTest(1)
  void aHangAfterSuchStallsHoldsNoWindowForLong() {
    Host owner = ownerJustBeforeAWindowEnds();
    owner.groupsHang.lastFor(2500);
    world.scheduler.after(2800, () -> owner.groupsHang.lastFor(2500));
    world.scheduler.after(5600, () -> owner.groupsHang.lastFor(60_000));
    assertCompleteFor(world, 20_000, PROMISED_MS);
  }

  /** The owner fails at the last moment at which its stalls let it hold the window. */
  @RepeatedTest(1)
  void aLateHangHoldsNoWindowForLong() {
    addSenderThatIsNeverDone();
    Host owner = ownerJustBeforeAWindowEnds();
    world.scheduler.after(1400, () -> owner.groupsHang.lastFor(4300));
    world.scheduler.after(7700, () -> owner.groupsHang.lastFor(60_000));
    assertCompleteFor(world, 15_000, PROMISED_MS);
  }

  @RepeatedTest(1)
  void troubleThatResultsHaveGotOverDoesNotLiftTheBound() {
    Simulation brisk = settled(1, Plan.onOwnMachines(5, 1000));
    brisk.hosts.forEach(host -> host.busyPerLog = 0.33);
    brisk.hosts.forEach(host -> host.groupsHang.lastFor(1100));
    brisk.scheduler.runFor(4000);
    Host owner = brisk.ownerOf(Context.groupLog(0));
    owner.groupsHang.lastFor(4000);
    brisk.scheduler.after(5500, () -> owner.groupsHang.lastFor(60_000));
    assertCompleteFor(brisk, 15_000, PROMISED_MS);
  }

  @RepeatedTest(1)
  void aWindowThatAllHoldAfterACommonStallMovesNoLog() {
    ownerJustBeforeAWindowEnds();
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.groupsHang.lastFor(8000));
    assertCompleteFor(world, 15_000, 13_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** Without the voters no log moves, and after so long an outage the senders need their time. */
  @RepeatedTest(1)
  void afterTwoFaultsANewOwnerWaitsBeyondThePromisedTime() {
    addSenderThatIsNeverDone();
    Host owner = ownerJustBeforeAWindowEnds();
    world.metadata.down.lastFor(8000);
    owner.crash();
    assertThat(Scenario.resultsWithin(world, 11_500)).isEmpty();
    assertCompleteFor(world, 5000, 13_000);
  }

  @RepeatedTest(1)
  void aPublisherThatStallsInALongBacklogKeepsItsLog() {
    world.ownerOf(Context.RESULTS_LOG).workTakes(0, 20);
    long claims = world.metadata.claims();
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(3_000_000);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(16_000);
    world.ownerOf(Context.RESULTS_LOG).groupsHang.lastFor(1100);
    world.scheduler.runFor(3000);
    long minuteAgo = world.plan.layout().windowOf(world.scheduler.timeOfDayMs() - 60_000);
    assertThat(world.model.latest()).as("the backlog lasts").isLessThan(minuteAgo);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  private void addSenderThatIsNeverDone() {
    world.addSource(200, 0);
    world.sources.get(world.sources.size() - 1).sendWatermarks(20_000);
    world.scheduler.runFor(10_000);
  }

  private Host ownerJustBeforeAWindowEnds() {
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(1000 + Math.floorMod(8000 - world.scheduler.timeOfDayMs(), 10_000));
    return world.ownerOf(Context.groupLog(0));
  }
}
