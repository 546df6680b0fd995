package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The suspensions that the cluster cannot tell from wrong clocks. */
@Tag("slow")
class SuspensionScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));

  /** To a node this is the same as one bad time server, which must not move the time. */
  @Test
  @ExpectedToFail(
      value = "The time is behind for five minutes after all machines were suspended",
      withExceptions = AssertionError.class)
  void theTimeIsRightWithin90SecondsAfterAllMachinesWereSuspended() {
    world.scheduler.leap(20_000);
    world.scheduler.runFor(90_000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 200);
  }

  /** A term of the guarantees: to voters that all start, fast clocks look like a long outage. */
  @Test
  void votersThatAllStartWithFastClocksAreAheadByNoMoreThanThoseAndReturnWithThem() {
    world.model.allowLead(Scenario.HOUR_MS);
    world.hosts.forEach(Host::crash);
    world.clocks.setError(60_000);
    world.hosts.forEach(world::start);

    world.scheduler.runFor(25_000);
    // The results are still catching up, so they alone would hide a greater lead.
    assertThat(world.clocks.leadsMs()).isNotEmpty().allMatch(ms -> ms < 60_200);
    assertThat(world.model.latest())
        .isLessThan(world.plan.layout().windowOf(world.scheduler.timeOfDayMs() + 60_000));

    // The clocks must agree for five minutes. At half speed, the time then loses one in two more.
    world.clocks.setError(0);
    world.scheduler.runFor(8 * 60_000);
    long now = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    assertThat(world.model.latest()).isBetween(now - 3, now - 1);
  }

  /** To a node this is the same as a third voter whose clock source has run fast. */
  @Test
  @ExpectedToFail(
      value = "The time goes back to two suspended voters whose clocks stood still too",
      withExceptions = AssertionError.class)
  void theTimeDoesNotGoBackToMostVotersWhoseClocksStoodStillWithThem() {
    for (Host host : world.hosts.subList(0, 2)) {
      world.clocks.suspend(host, 20_000);
      host.commonErrorMs = -20_000;
    }
    world.scheduler.runFor(25_000);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> Math.abs(ms) < 200);
  }
}
