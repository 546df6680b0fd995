package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The publisher reserves windows in the metadata before it publishes them. */
@Tag("slow")
class ReservationScenariosTest {
  @Test
  void withoutVotersResultsComeOnTimeForAMinuteAndThenWaitUntilTheyAreBack() {
    Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));
    world.metadata.down.lastFor(90_000);
    Scenario.assertCompleteFor(world, 60_000, Scenario.PROMPT_MS);
    world.scheduler.runFor(10_000);

    assertThat(Scenario.resultsWithin(world, 19_000)).isEmpty();
    assertThat(publishersWaits(world))
        .containsExactly(
            "results wait for the voters to reserve window " + (world.model.latest() + 1));

    world.scheduler.runFor(10_000);
    Scenario.assertCompleteFor(world, 5000, Scenario.FRESH_MS);
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
    assertThat(publishersWaits(world)).isEmpty();
  }

  @Test
  void resultsThatCameWithoutVotersAreNotPublishedAgainThoughTheTimeHasGoneBack() {
    Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));
    world.metadata.down.lastFor(100_000);
    world.scheduler.runFor(100_000);
    long lastPublished = world.model.latest();
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(host -> host.rememberedMs = null);
    world.clocks.setError(-100_000);

    assertThat(firstWindowAfterALossOfTheLog(world)).isEqualTo(lastPublished + 1);
    assertThat(world.clocks.leadsMs()).allMatch(ms -> ms < -90_000);
  }

  @Test
  void aWindowThatIsFarFromItsEndIsNotCalledLost() {
    Simulation world = Scenario.settled(1, Plan.of(3, 120_000, 8000));
    world.scheduler.runFor(Math.floorMod(5000 - world.scheduler.timeOfDayMs(), 120_000L));
    long open = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    world.hosts.forEach(Host::crash);

    assertThat(firstWindowAfterALossOfTheLog(world)).isEqualTo(open);
  }

  private static long firstWindowAfterALossOfTheLog(Simulation world) {
    world.logs.pastLoss.clear();
    world.hosts.forEach(world::start);
    world.await(
        "the log is taken", 60_000, () -> world.logs.pastLoss.containsKey(Context.RESULTS_LOG));
    return world.model.firstWindow
        + requireNonNull(world.logs.pastLoss.get(Context.RESULTS_LOG)).applyAsLong(0);
  }

  private static List<String> publishersWaits(Simulation world) {
    return requireNonNull(world.ownerOf(Context.RESULTS_LOG).core()).feed().waitingFor();
  }
}
