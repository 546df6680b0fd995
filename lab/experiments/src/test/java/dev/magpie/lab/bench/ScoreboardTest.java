package dev.magpie.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.ResultFeed.Arrival;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Timings;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScoreboardTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final LoadPlan LOAD = new LoadPlan(1, Mix.REFERENCE, 0, Part.WHOLE);

  private final Scoreboard score = new Scoreboard(new Schedule(LAYOUT, 1, 2, 5));

  private static Arrival arrival(long window, long freshnessMs, Integer... missing) {
    WindowResult.Tree tree = new WindowResult.Tree("flat", 1);
    WindowResult result =
        new WindowResult(
            window,
            LAYOUT.startOf(window),
            LAYOUT.endOf(window),
            missing.length == 0 ? WindowResult.COMPLETE : WindowResult.PARTIAL,
            List.of(missing),
            false,
            1000,
            1,
            0,
            0,
            null,
            List.of(),
            0,
            List.of(),
            new WindowResult.Fold(tree, tree));
    return new Arrival(result, result.endMs() + freshnessMs);
  }

  private static Verdict verdict(String... violations) {
    return new Verdict(0, true, 1000, List.of(violations), 100, 0, 0);
  }

  @Test
  void timesAreRoundedUpToWholeWindows() {
    assertThat(Schedule.after(5_000, LAYOUT, new BenchPlan(LOAD, 10_000, 31_000)))
        .isEqualTo(new Schedule(LAYOUT, 1, 2, 5));
    assertThat(Schedule.after(5_000, LAYOUT, new BenchPlan(LOAD, 0, 1)))
        .isEqualTo(new Schedule(LAYOUT, 1, 1, 1));
  }

  @Test
  void theWarmUpIsCheckedButNotMeasured() {
    score.add(arrival(1, 5_000), verdict("events is 1, not 2"));
    score.add(arrival(2, 600), verdict());
    assertThat(score.freshness()).isEqualTo(new Timings(600, 600, 600));
    assertThat(score.problems()).containsExactly("window 1: events is 1, not 2");
  }

  @Test
  void partialUncheckedAndMissingWindowsAreMisses() {
    score.add(arrival(1, 600), verdict());
    score.add(arrival(2, 100, 7), verdict());
    score.add(arrival(3, 700), null);
    assertThat(score.windows()).isEqualTo(new BenchReport.Windows(2, 5, 2, 1, 2, 0, 1));
    assertThat(score.problems()).hasSize(2);
    assertThat(score.freshness().p50()).isEqualTo(700);
  }
}
