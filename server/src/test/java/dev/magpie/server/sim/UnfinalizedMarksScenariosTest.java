package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs move while senders are missing, before an upgrade is finalized. */
@Tag("slow")
class UnfinalizedMarksScenariosTest {
  private static final long WINDOW_MS = 10_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void theNextOwnersMarkWindowsOnlyUntilTheSendersAreBack(long windowsBefore) {
    judge(new Layout(WINDOW_MS, 8, 4, 4), windowsBefore);
  }

  @Test
  void theNextOwnersMarkWindowsOnlyUntilSendersWithSeveralGroupsAreBack() {
    judge(new Layout(WINDOW_MS, 8, 2, 4), 1);
  }

  private static void judge(Layout layout, long windowsBefore) {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Scheduler scheduler = new Scheduler(1, line -> {});
    Simulation world = new Simulation(scheduler, new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(host -> host.format = Version.PREVIOUS_FORMAT);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 4; i++) {
      fleet.add(100, true);
    }
    scheduler.runFor(3 * WINDOW_MS + Math.floorMod(-4000 - scheduler.timeOfDayMs(), WINDOW_MS));
    Host node = world.hosts.get(1);
    fleet.senders.forEach(sender -> sender.source.strandAt(node, (windowsBefore + 2) * WINDOW_MS));
    node.crash();
    world.start(node);
    scheduler.runFor(windowsBefore * WINDOW_MS);
    for (Host host : world.hosts) {
      host.crash();
      world.start(host);
      scheduler.runFor(2500);
    }

    assertThat(resultsWithin(world, WINDOW_MS))
        .isNotEmpty()
        .allMatch(one -> one.result().cutShort());
    scheduler.runFor(2 * WINDOW_MS);
    assertThat(resultsWithin(world, 2 * WINDOW_MS))
        .isNotEmpty()
        .noneMatch(one -> one.result().cutShort());
  }
}
