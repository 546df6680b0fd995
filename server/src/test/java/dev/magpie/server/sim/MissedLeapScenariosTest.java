package dev.magpie.server.sim;

import static dev.magpie.server.time.ClusterClock.MAX_LEAP_WINDOWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two voters leap without the third, and then both crash and start again. */
@Tag("slow")
class MissedLeapScenariosTest {
  private static final long LEAP_MS = 60_000;

  private final Simulation world = Scenario.settled(1, RetentionScenariosTest.plan(8000));
  private final Host absent = world.hosts.get(2);

  @Test
  void aVoterThatWasDownDuringALeapDoesNotTakeTheTimeBack() {
    absent.crash();
    leapAndRestartTheOthers();
    world.start(absent);

    assertTheLeapIsKept();
  }

  @Test
  @ExpectedToFail(
      value = "Voters that start take the time of one that has missed their leap",
      withExceptions = AssertionError.class)
  void norDoesOneThatWasCutOff() {
    world.cutFromPeers(absent, 12_000);
    leapAndRestartTheOthers();

    assertTheLeapIsKept();
  }

  /** Takes 12 s. */
  private void leapAndRestartTheOthers() {
    List<Host> others = world.hosts.subList(0, 2);
    world.model.allowLead(LEAP_MS);
    world.clocks.setError(LEAP_MS);
    world.scheduler.runFor(2000);
    var leapt = requireNonNull(Clocks.clockOf(others.get(0))).leap(MAX_LEAP_WINDOWS);
    world.scheduler.runFor(10_000);
    // It throws no AssertionError, so a leap that failed cannot pass for the known bug.
    requireNonNull(leapt.getNow(null));
    others.forEach(Host::crash);
    others.forEach(world::start);
  }

  private void assertTheLeapIsKept() {
    world.scheduler.runFor(20_000);
    assertThat(world.clocks.leadsMs()).hasSize(3).allMatch(ms -> ms > LEAP_MS - 5000);
  }
}
