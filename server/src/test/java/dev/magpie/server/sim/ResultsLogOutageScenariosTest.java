package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The results log is out of reach for a while. */
@Tag("slow")
class ResultsLogOutageScenariosTest {
  @Test
  void aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong() {
    assertPartialResultInTimeAfterOutage(5000, 2000, 0);
  }

  @Test
  void aLongOutagePutsAPartialResultOffByNoMoreThanItsLength() {
    assertPartialResultInTimeAfterOutage(1000, 6000, 6000);
  }

  @Test
  void shortOutagesPutAPartialResultOffByNoMoreThanTheirSum() {
    assertPartialResultInTimeDespite(publisher -> publisher.noLogs.lastFor(1200), 4 * 1200);
  }

  @Test
  void pausesOfThePublisherPutAPartialResultOffByNoMoreThanTheirSum() {
    assertPartialResultInTimeDespite(publisher -> publisher.paused.lastFor(1200), 6 * 1200);
  }

  /** The outage covers the deadline of one window, and ends 2 s before that of the next. */
  @Test
  void theWaitForAnEarlierWindowCountsForTheNextToo() {
    Simulation world = atTheEndOfAWindowThatLacksGroups();
    world.ownerOf(Context.RESULTS_LOG).noLogs.lastFor(16_000);
    assertThat(resultsWithin(world, 16_000 + 2500)).isEmpty();
    assertThat(resultsWithin(world, 8000 + 1000 - 2500)).hasSize(2);
  }

  /** No deadline can be kept, and the next is far off. */
  @Test
  void afterALongOutageGroupsGetAsMuchTimeAsThePromiseLeaves() {
    Simulation world = atTheEndOfAWindowThatLacksGroups();
    world.ownerOf(Context.RESULTS_LOG).noLogs.lastFor(12_000);
    assertThat(resultsWithin(world, 12_000 + 7500)).isEmpty();
    assertThat(resultsWithin(world, 1500)).hasSize(2);
  }

  /** The groups of one node, or of all, need five seconds longer than the results log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void groupsThatReturnLaterFromTheSameOutageAreNotGivenUp(int lateNodes) {
    Simulation world = settled(1, Plan.onOwnMachines(3, 1000));
    int publisher = world.ownerOf(Context.RESULTS_LOG).index;
    world.metadata.down.lastFor(29_000);
    world.hosts.forEach(host -> host.noLogs.lastFor(24_000));
    for (int i = 1; i <= lateNodes; i++) {
      world.hosts.get((publisher + i) % 3).groupsHang.lastFor(29_000);
    }
    assertCompleteFor(world, 45_000, 35_000);
  }

  private static Simulation atTheEndOfAWindowThatLacksGroups() {
    Simulation world = settled(1, Plan.onOwnMachines(3, 10_000));
    world.scheduler.runFor(Math.floorMod(9000 - world.scheduler.timeOfDayMs(), 10_000L));
    world.metadata.down.lastFor(90_000);
    world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3).crash();
    world.scheduler.runFor(1000);
    return world;
  }

  private void assertPartialResultInTimeDespite(Consumer<Host> recurringFault, long excusedMs) {
    Simulation world = atTheEndOfAWindowThatLacksGroups();
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    for (long afterMs = 1000; afterMs < 20_000; afterMs += 2400) {
      world.scheduler.after(afterMs, () -> recurringFault.accept(publisher));
    }
    assertThat(resultsWithin(world, 8000 + 3000 + excusedMs))
        .singleElement()
        .matches(published -> !published.result().complete());
  }

  /** The outage begins this long after the end of a window whose groups cannot be reached. */
  private void assertPartialResultInTimeAfterOutage(long fromMs, long lengthMs, long excusedMs) {
    Simulation world = settled(1, Plan.onOwnMachines(3, 10_000));
    world.scheduler.runFor(Math.floorMod(9000 - world.scheduler.timeOfDayMs(), 10_000L));
    world.metadata.down.lastFor(30_000);
    world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3).crash();
    world.scheduler.runFor(1000 + fromMs);
    world.ownerOf(Context.RESULTS_LOG).noLogs.lastFor(lengthMs);
    assertThat(resultsWithin(world, 8000 + 3000 + excusedMs - fromMs))
        .singleElement()
        .matches(published -> !published.result().complete());
  }
}
