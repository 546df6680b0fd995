package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationTest {
  /** The quick run's share. These seeds follow the two thousand, so the full run gains by them. */
  @Test
  void fortySeedsKeepEveryPromise() {
    Seeds seeds = Seeds.run(2000, 40, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.failures()).as("replay one with scripts/simulate SEED").isEmpty();
  }

  @Test
  @Tag("slow")
  void twoThousandSeedsKeepEveryPromiseAndReachEveryRarePath() {
    Seeds seeds = Seeds.run(0, 2000, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.failures()).as("replay one with scripts/simulate SEED").isEmpty();
    assertThat(Rare.values()).allMatch(path -> seeds.seedsReaching(path) > 0);
  }

  @Test
  @Tag("slow")
  void seedsWhoseReceiptsNeedAllThreeCopiesKeepEveryPromise() {
    Seeds seeds =
        Seeds.run(StoragePlan.ALL_THREE_FROM, 100, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.failures()).as("replay one with scripts/simulate SEED").isEmpty();
  }

  @Test
  @Tag("slow")
  void theSameSeedGivesTheSameRunAndAnotherSeedAnother() {
    Seeds.silenceNodes();
    Set<Long> traces = new HashSet<>();
    for (long seed = 0; seed < 30; seed++) {
      List<String> story = new ArrayList<>();
      List<String> again = new ArrayList<>();
      long trace = Simulation.run(seed, story::add).trace();
      assertThat(Simulation.run(seed, again::add).trace()).isEqualTo(trace);
      assertThat(again).isEqualTo(story);
      assertThat(traces.add(trace)).isTrue();
    }
  }

  /** Identity hashes, the order of immutable sets and secret hash keys differ between processes. */
  @Test
  @Tag("slow")
  void aSeedGivesTheSameRunInAnotherProcess() throws Exception {
    Seeds.silenceNodes();
    for (long seed = 1; seed <= 3; seed++) {
      Process process =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Seeds.class.getName(),
                  Long.toString(seed))
              .redirectErrorStream(true)
              .start();
      assertThat(process.inputReader().lines().toList())
          .contains("passed, with trace %x".formatted(Simulation.run(seed, line -> {}).trace()));
    }
  }
}
