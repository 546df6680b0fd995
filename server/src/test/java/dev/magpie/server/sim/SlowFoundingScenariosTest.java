package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.sim.Model.Published;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new cluster whose logs open shortly before a window's end, and its first sender. */
class SlowFoundingScenariosTest {
  private static final long WINDOW_MS = 10_000;

  private final Simulation world;

  SlowFoundingScenariosTest() {
    Layout layout = new Layout(WINDOW_MS, 8, 2, 4);
    ClusterSettings settings =
        new ClusterSettings(
            layout, "auto", "auto", false, true, 500, 8000, 60_000, Scenario.HOUR_MS);
    Seeds.silenceNodes();
    world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    long untilEndMs = WINDOW_MS + Math.floorMod(-world.scheduler.timeOfDayMs(), WINDOW_MS);
    world.hosts.forEach(host -> host.noLogs.lastFor(untilEndMs - 1500));
    world.hosts.forEach(world::start);
    world.scheduler.runFor(untilEndMs);
  }

  /** The later ones begin just before their groups would close the first windows. */
  @ParameterizedTest
  @ValueSource(longs = {200, 1000, 1400})
  void aSenderThatBeginsAfterAWindowDoesNotMarkItAsCutShort(long afterEndMs) {
    world.scheduler.runFor(afterEndMs);
    beginSenderWhoseFirstBatchTakes(700);

    assertThat(resultsWithin(7000)).isNotEmpty().noneMatch(WindowResult::cutShort);
  }

  @Test
  void aFirstBatchThatStaysMissingMarksTheWindowsThatItMayBelongTo() {
    beginSenderWhoseFirstBatchTakes(8000);

    assertThat(resultsWithin(7000)).isNotEmpty().allMatch(WindowResult::cutShort);
  }

  private void beginSenderWhoseFirstBatchTakes(long ms) {
    Source source = new Source(world, "first", "session", 0);
    source.sendWatermarks(0);
    source.delayNextBatch(ms);
    source.send(50, 20);
    source.send(50, 20);
  }

  private List<WindowResult> resultsWithin(long ms) {
    return Scenario.resultsWithin(world, ms).stream().map(Published::result).toList();
  }
}
