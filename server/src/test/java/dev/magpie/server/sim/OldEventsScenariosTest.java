package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Senders without watermarks date their requests by the start, and one in 25 lasts up to 40 s.
 * After an outage those events look like a backlog that never ends.
 */
@Tag("slow")
class OldEventsScenariosTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(new Layout(10_000, 3, 3, 3), "auto", "auto", 500, 8000, 600_000);
  private static final long OUTAGE_MS = 15_000;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void resultsAreOnTimeWithin90SecondsOfAnOutageThoughLogsMoveMeanwhile(long seed, boolean crash) {
    Simulation world = started(seed);
    Scheduler dice = world.scheduler;
    world.hosts.forEach(Host::crash);
    dice.runFor(OUTAGE_MS);
    world.hosts.forEach(world::start);

    dice.runFor(35_000);
    for (Host host : world.hosts) {
      if (crash) {
        host.crash();
        dice.after(2000, () -> world.start(host));
      } else {
        world.stop(host, () -> dice.after(1000, () -> world.start(host)));
      }
      dice.runFor(5000);
    }
    dice.runFor(40_000);

    assertCompleteFor(world, 60_000, Scenario.FRESH_MS);
  }

  private static Simulation started(long seed) {
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(seed, line -> {}), new Plan(3, 3, SETTINGS, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    for (int i = 0; i < 9; i++) {
      Source source = new Source(world, "api-" + i, "s", 0);
      world.scheduler.every(
          200,
          () ->
              source.send(
                  IntStream.range(0, 25)
                      .mapToLong(k -> k == 0 ? world.scheduler.between(0, 40_000) : 0)
                      .mapToObj(ageMs -> new Event(source.clockMs() - ageMs, "m", "eu", 1))
                      .toList()));
    }
    world.scheduler.runFor(35_000);
    return world;
  }
}
