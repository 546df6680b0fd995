package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flat traffic, which leaves the first round in doubt. The model checks every answer. */
@Tag("slow")
class SecondRoundScenariosTest {
  private static final long WINDOW_MS = 4000;
  private static final long GRACE_MS = 500;

  /** With 20 owners, some relay for others. */
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void makesEveryLineExactAndCertain(int nodes) {
    Simulation world = cluster(1, nodes, true);
    Model.Published published = resultOf(world, flood(world));
    assertThat(published.result().fold().secondRound()).isTrue();
    assertThat(published.result().topMerchants())
        .allMatch(line -> line.certain() && line.lower() == line.upper());
    assertThat(published.lateMs()).isLessThanOrEqualTo(Scenario.PROMPT_MS);
  }

  @Test
  void isLeftOutIfTheTopIsCertainOrItIsSwitchedOff() {
    assertThat(Scenario.resultsWithin(cluster(1, 3, true), 3 * WINDOW_MS))
        .isNotEmpty()
        .noneMatch(published -> published.result().fold().secondRound());
    Simulation world = cluster(1, 3, false);
    WindowResult result = resultOf(world, flood(world)).result();
    assertThat(result.fold().secondRound()).isFalse();
    assertThat(result.topMerchants()).anyMatch(line -> !line.certain());
  }

  /** A node stops at each moment of the two rounds in turn. */
  @Test
  void isGivenUpInTimeIfAnOwnerStopsBetweenTheRounds() {
    int givenUp = 0;
    for (int afterSealMs = 0; afterSealMs <= 40; afterSealMs += 2) {
      Simulation world = cluster(afterSealMs, 3, true);
      long window = flood(world);
      Host victim =
          IntStream.range(0, 4)
              .mapToObj(group -> world.ownerOf(Context.groupLog(group)))
              .filter(host -> !host.equals(world.ownerOf(Context.RESULTS_LOG)))
              .findFirst()
              .orElseThrow();
      long stopMs = world.plan.layout().endOf(window) + GRACE_MS + afterSealMs;
      world.scheduler.runFor(stopMs - world.scheduler.timeOfDayMs());
      victim.paused.lastFor(10_000);

      Model.Published published = resultOf(world, window);
      assertThat(published.result().missingShards()).isEmpty();
      assertThat(published.lateMs()).isLessThanOrEqualTo(Scenario.FRESH_MS);
      // No takeover is as quick as this, so the first round had all its parts.
      if (published.lateMs() <= Scenario.PROMPT_MS && !published.result().fold().secondRound()) {
        givenUp++;
      } else if (published.lateMs() > Scenario.PROMPT_MS) {
        assertThat(published.result().fold().secondRound()).as("in a late window").isFalse();
      }
    }
    assertThat(givenUp).isPositive();
  }

  private static Simulation cluster(long seed, int nodes, boolean secondRound) {
    int shards = Math.max(4, nodes);
    Layout layout = new Layout(WINDOW_MS, shards, shards, shards);
    ClusterSettings settings =
        new ClusterSettings(
            layout, "auto", "auto", false, secondRound, GRACE_MS, 8000, 60_000, 60_000);
    return Scenario.settled(seed, new Plan(nodes, nodes, settings, 600_000));
  }

  /** Sends far more merchants than a shard ships, early in a window, and returns that. */
  private static long flood(Simulation world) {
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs()) + 1;
    world.scheduler.runFor(
        world.plan.layout().startOf(window) + 200 - world.scheduler.timeOfDayMs());
    world.floodEvenly(5000);
    return window;
  }

  private static Model.Published resultOf(Simulation world, long window) {
    world.await("the window is published", 20_000, () -> world.model.latest() >= window);
    return world.model.published().get((int) (window - world.model.firstWindow));
  }
}
