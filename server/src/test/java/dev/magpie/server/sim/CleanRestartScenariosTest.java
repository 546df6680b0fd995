package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;

import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The rolling restart of {@link FailureScenariosTest}, with many more seeds. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class CleanRestartScenariosTest {
  /** In 0.5.0 about one seed in 200 failed. */
  private static final int SEEDS = 1500;

  private static final int PARTS = 30;

  @RepeatedTest(PARTS)
  void noResultTakesOver1500MsWhileEveryNodeRestartsInTurn(RepetitionInfo part) {
    for (int seed = part.getCurrentRepetition(); seed <= SEEDS; seed += PARTS) {
      Simulation world = settled(seed, Plan.of(3 + seed % 3, 1000, 8000));
      for (Host host : world.hosts) {
        world.stop(host, () -> world.scheduler.after(1000, () -> world.start(host)));
        assertCompleteFor(world, 5000, 1500);
      }
    }
  }
}
