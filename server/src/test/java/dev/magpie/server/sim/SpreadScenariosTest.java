package dev.magpie.server.sim;

import static dev.magpie.server.sim.FailoverScenariosTest.runUntilIntoWindow;
import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.cluster.MachineRing;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Where the logs of forty machines go, and how often. Each has six or seven. */
@Tag("slow")
class SpreadScenariosTest {
  private static final long WINDOW_MS = 10_000;

  private final Simulation world = fortyMachines();

  @Test
  void theLogsOfTwoNeighboursThatFailInTurnAreSpreadAndComeBackWithoutDetours() {
    List<Host> ring = ringWithoutVoters();
    Host paused = ring.get(0);
    Host dead = ring.get(1);
    long claims = world.metadata.claims();

    int moved = world.logsServedBy(paused);
    runUntilIntoWindow(world, WINDOW_MS - 50);
    paused.paused.lastFor(5000);
    assertThatNoMachineHasMoreThan(8, WINDOW_MS);

    moved += world.logsServedBy(dead);
    dead.crash();
    assertThatNoMachineHasMoreThan(8, 3 * WINDOW_MS);
    assertThat(world.hosts).allMatch(host -> world.logsServedBy(host) <= 7);

    world.start(dead);
    world.await("all have their share", 6 * WINDOW_MS, world::isBalanced);
    assertThat(world.metadata.claims() - claims).as("moves").isLessThanOrEqualTo(5L * moved / 2);
  }

  private void assertThatNoMachineHasMoreThan(int logs, long forMs) {
    for (long ms = 0; ms < forMs; ms += 500) {
      assertCompleteFor(world, 500, FRESH_MS);
      assertThat(world.hosts)
          .filteredOn(host -> !host.paused.isOn())
          .map(world::logsServedBy)
          .allMatch(served -> served <= logs);
    }
  }

  private List<Host> ringWithoutVoters() {
    return new MachineRing(world.metadata.truth())
        .machines().stream()
            .map(machine -> machine.nodes().get(0).id())
            .flatMap(id -> world.hosts.stream().filter(host -> host.id.equals(id)))
            .filter(host -> host.index >= world.plan.voters())
            .toList();
  }

  private static Simulation fortyMachines() {
    Layout layout = new Layout(WINDOW_MS, 256, 256, 256);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 20_000);
    Plan plan = new Plan(40, 40, settings, 600_000).withAMachineEach();
    Simulation world = Scenario.settled(1, plan);
    world.readers.asksForReplays = false;
    world.sources.forEach(source -> source.retryWithin(200));
    world.await("all have their share", 6 * WINDOW_MS, world::isBalanced);
    return world;
  }
}
