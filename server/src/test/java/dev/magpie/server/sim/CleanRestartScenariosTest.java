package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rolling restart of {@link FailureScenariosTest}, with many more seeds. */
@Tag("slow")
class CleanRestartScenariosTest {
  /** Few seeds fail, and they shift with the protocol. It stops at the first. */
  private static final int SEEDS = 1500;

  @Test
  @ExpectedToFail(
      value = "A window waits for a late retry, and for 500 ms after it",
      withExceptions = AssertionError.class)
  void noResultTakesOver1500MsWhileEveryNodeRestartsInTurn() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Simulation world = settled(seed, Plan.of(3 + seed % 3, 1000, 8000));
      for (Host host : world.hosts) {
        world.stop(host, () -> world.scheduler.after(1000, () -> world.start(host)));
        assertCompleteFor(world, 5000, 1500);
      }
    }
  }
}
