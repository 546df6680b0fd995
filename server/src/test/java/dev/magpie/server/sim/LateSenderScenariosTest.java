package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sender counts as punctual, although its events come late from some time on, or always. */
@Tag("slow")
class LateSenderScenariosTest {
  private final AtomicLong lateMs = new AtomicLong();

  @Test
  void itsEventsPassForABacklogOnlyWhileSendersMayBeCatchingUp() {
    Simulation world = settled(1, Plan.of(3, 500, 8000));
    addPunctualSender(world);
    world.hosts.forEach(host -> host.paused.lastFor(5000));
    lateMs.set(1000);
    long wokeMs = world.scheduler.timeOfDayMs() + 5000;

    assertThat(resultsWithin(world, 5000 + 8000))
        .anyMatch(one -> one.result().startMs() > wokeMs && one.lateMs() > 1000);
    assertThat(resultsWithin(world, 4 * 5000 - 6000))
        .extracting(Model.Published::lateMs)
        .allMatch(ms -> ms < 500 + 3000);
    assertCompleteFor(world, 5000, PROMPT_MS);
  }

  /** The pauses are those of busy processors. They begin while the sender may be catching up. */
  @Test
  void shortPausesDoNotKeepResultsLateFor90SecondsAfterACrashOfAll() {
    Simulation world = settled(1, Plan.of(3, 1000, 8000));
    addPunctualSender(world);
    world.hosts.forEach(Host::crash);
    lateMs.set(8000);
    world.scheduler.runFor(30_000);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(40_000);
    world.scheduler.every(1000, () -> world.hosts.forEach(host -> host.groupsHang.lastFor(400)));
    world.scheduler.runFor(40_000);

    // Short pauses may hold a window for 3 s, and its seal, fold and append may each meet one.
    assertCompleteFor(world, 15_000, PROMPT_MS + 3000 + 3 * 400);
  }

  /** On busy processors, the nodes use 40 of the 90 seconds before they serve. */
  @Test
  void resultsAreOnTime90SecondsAfterASlowRestartOfAll() {
    Simulation world = settled(1, Plan.of(3, 1000, 8000));
    addPunctualSender(world);
    world.hosts.forEach(Host::crash);
    lateMs.set(8000);
    world.scheduler.runFor(40_000);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(50_000);

    assertCompleteFor(world, 5000, FRESH_MS);
  }

  @Test
  void aSenderThatHasAlwaysBeenLateHoldsNoWindowAfterAnOutage() {
    assertASlowClockDelaysNoResultIfItsSenderBeginsAfter(-5000);
  }

  @Test
  void aLateSenderThatBeganWhileWindowsWaitedHoldsNoneAfterTheNextOutage() {
    assertASlowClockDelaysNoResultIfItsSenderBeginsAfter(0);
  }

  /**
   * The sender begins this long after the first of two pauses has ended. That pause varies, so that
   * the wait after it ends at every point of a window.
   */
  private static void assertASlowClockDelaysNoResultIfItsSenderBeginsAfter(long ms) {
    for (long pauseMs : List.of(3000L, 3100L, 3200L, 3300L, 3400L, 3500L, 3600L)) {
      Simulation world = settled(1, Plan.of(3, 1000, 8000));
      world.scheduler.runFor(Math.floorMod(-world.scheduler.timeOfDayMs(), 1000));
      Source slow = new Source(world, "slow", "slow", -2000);
      slow.sendWatermarks(100);
      world.scheduler.after(
          10_000 + pauseMs + ms, () -> world.scheduler.every(100, () -> slow.send(8, 20)));
      world.scheduler.runFor(10_000);
      world.hosts.forEach(host -> host.paused.lastFor(pauseMs));
      world.scheduler.runFor(pauseMs + 3000);
      world.hosts.forEach(host -> host.paused.lastFor(5000));
      world.scheduler.runFor(5000 + 10_000);

      assertCompleteFor(world, 5000, 1500);
    }
  }

  private void addPunctualSender(Simulation world) {
    Source sender = new Source(world, "late", "late", 0);
    world.scheduler.every(
        100, () -> sender.send(List.of(new Event(sender.clockMs() - lateMs.get(), "m", "eu", 1))));
    world.scheduler.runFor(3000);
  }
}
