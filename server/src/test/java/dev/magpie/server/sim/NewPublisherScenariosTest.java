package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A publisher begins its term with windows that have ended already. */
@Tag("slow")
class NewPublisherScenariosTest {
  private static final long PARTIAL_AFTER_MS = 8000;

  private final Simulation world = settled(1, Plan.onOwnMachines(5, 10_000));

  @Test
  void aGroupThatNoNodeCanOpenIsGivenUpByTheDeadline() {
    runToTheEndOfAWindowThatLacksAGroup();
    assertPartialResultInTime(0);
  }

  @Test
  void aNewPublisherGivesItUpByItsOwnDeadline() {
    runToTheEndOfAWindowThatLacksAGroup();
    world.scheduler.after(6000, () -> world.stop(world.ownerOf(Context.RESULTS_LOG), () -> {}));
    assertPartialResultInTime(6000);
  }

  /** A simulated publisher works off some hundred windows a second, as real ones have. */
  @Test
  @ExpectedToFail(
      value = "Each window of an outage is gathered and folded by itself",
      withExceptions = AssertionError.class)
  void resultsAreOnTimeWithin90SecondsAfterAnOutageOfTenDays() {
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(240 * Scenario.HOUR_MS);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(90_000);
    long due = world.plan.layout().windowOf(world.scheduler.timeOfDayMs() - FRESH_MS) - 1;
    assertThat(world.model.latest()).isGreaterThanOrEqualTo(due);
  }

  private void runToTheEndOfAWindowThatLacksAGroup() {
    world.scheduler.runFor(Math.floorMod(9000 - world.scheduler.timeOfDayMs(), 10_000L));
    Host owner = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 5);
    String log =
        Context.logsOf(world.plan.layout()).stream()
            .filter(one -> world.ownerOf(one).equals(owner))
            .findFirst()
            .orElseThrow();
    world.hosts.forEach(host -> host.cannotOpen = log::equals);
    owner.crash();
    world.scheduler.runFor(1000);
  }

  private void assertPartialResultInTime(long publisherBeganMs) {
    assertThat(resultsWithin(world, 20_000))
        .first()
        .matches(published -> !published.result().complete())
        .matches(published -> published.lateMs() <= publisherBeganMs + PARTIAL_AFTER_MS + 3000);
  }
}
