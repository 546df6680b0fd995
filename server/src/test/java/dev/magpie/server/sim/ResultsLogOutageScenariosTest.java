package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The results log is out of reach for a while, and is back before a partial result is due. */
class ResultsLogOutageScenariosTest {
  @Test
  void aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong() {
    assertPartialResultInTimeAfterOutage(5000, 2000);
  }

  @Test
  @ExpectedToFail(
      value = "After a long outage of the results log, groups get the whole wait again",
      withExceptions = AssertionError.class)
  void norDoesALongOneThatEndsBeforeTheDeadline() {
    assertPartialResultInTimeAfterOutage(1000, 6000);
  }

  @Test
  @ExpectedToFail(
      value = "Each short outage of the results log gives the groups another 2.5 s",
      withExceptions = AssertionError.class)
  void norDoShortOnesThatKeepComing() {
    Simulation world = settled(1, Plan.onOwnMachines(3, 10_000));
    world.scheduler.runFor(Math.floorMod(9000 - world.scheduler.timeOfDayMs(), 10_000L));
    world.metadata.down.lastFor(90_000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    world.hosts.get((publisher.index + 1) % 3).crash();
    world.scheduler.runFor(1000);
    for (long afterMs = 1000; afterMs < 20_000; afterMs += 2400) {
      world.scheduler.after(afterMs, () -> publisher.noLogs.lastFor(1200));
    }
    assertThat(resultsWithin(world, 8000 + 3000))
        .singleElement()
        .matches(published -> !published.result().complete());
  }

  /** The outage begins this long after the end of a window whose groups cannot be reached. */
  private void assertPartialResultInTimeAfterOutage(long fromMs, long lengthMs) {
    Simulation world = settled(1, Plan.onOwnMachines(3, 10_000));
    world.scheduler.runFor(Math.floorMod(9000 - world.scheduler.timeOfDayMs(), 10_000L));
    world.metadata.down.lastFor(30_000);
    world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3).crash();
    world.scheduler.runFor(1000 + fromMs);
    world.ownerOf(Context.RESULTS_LOG).noLogs.lastFor(lengthMs);
    assertThat(resultsWithin(world, 8000 + 3000 - fromMs))
        .singleElement()
        .matches(published -> !published.result().complete());
  }
}
