package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group stands still for 300 ms while its senders, which use no watermarks, go on. */
class ShortWaitScenariosTest {
  private static final long WINDOW_MS = 2000;

  /** With the grace for exporters, three windows have ended and are still open at any time. */
  @ParameterizedTest
  @CsvSource({"6000, 200, 0", "6000, 1600, 0", "500, 100, 1"})
  void aShortWaitMarksOnlyAWindowThatClosesBeforeItsSendersHaveMadeUpForIt(
      long graceMs, long afterAnEndMs, int marked) {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(WINDOW_MS, 1, 1, 1), "auto", "auto", graceMs, 14_000, 600_000);
    Scheduler dice = new Scheduler(1, line -> {});
    Simulation world = new Simulation(dice, new Plan(1, 1, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    new SteadySender(world, 0, new SteadySender.Habits(false, true, false, 100, false));
    dice.runFor(20_000 + Math.floorMod(afterAnEndMs - dice.timeOfDayMs(), WINDOW_MS));

    world.hosts.get(0).groupsHang.lastFor(300);

    List<Model.Published> results = Scenario.resultsWithin(world, 20_000);
    assertThat(results).hasSizeGreaterThan(8).allMatch(one -> one.result().redatedEvents() == 0);
    assertThat(results).filteredOn(one -> one.result().cutShort()).hasSize(marked);
  }
}
