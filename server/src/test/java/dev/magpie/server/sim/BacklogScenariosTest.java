package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.sim.Model.Published;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A sender has an event each second, and works off a backlog in order, at three times that pace.
 */
@Tag("slow")
class BacklogScenariosTest {
  private long nextEventMs;
  private boolean sending = true;

  @ParameterizedTest
  @ValueSource(longs = {20_000, 300_000})
  void theBacklogOfAnOutageCountsInItsOwnWindowsOneAfterAnother(long outageMs) {
    Simulation world = clusterOfOneGroup();
    Source sender = new Source(world, "shop", "shop", 0);
    nextEventMs = sender.clockMs() / 1000 * 1000 + 1000;
    world.scheduler.every(333, () -> sendNext(sender));
    // Those pauses can exceed the grace, and a sender that is late by itself rightly marks windows.
    world.scheduler.every(50, () -> sendIfCaughtUp(sender));
    world.scheduler.runFor(30_000);

    sending = false;
    world.hosts.forEach(Host::crash);
    world.scheduler.runFor(outageMs);
    world.hosts.forEach(world::start);
    world.scheduler.after(2000, () -> sending = true);
    List<Published> results = resultsWithin(world, outageMs / 2 + 40_000);

    assertThat(results).extracting(one -> one.result().events()).containsOnly(10L);
    assertThat(results).allMatch(one -> one.result().complete() && !one.result().cutShort());
    assertThat(results.get(0).lateMs()).isLessThan(outageMs + 15_000);
    assertThat(results.get(results.size() - 1).lateMs()).isLessThan(Scenario.PROMPT_MS);
  }

  @Test
  @ExpectedToFail(
      value = "Overdue windows give way before their own batches have come",
      withExceptions = AssertionError.class)
  void aBacklogIsSoonSavedThoughEachWindowHasMemoryForFewOfItsBatches() {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(new Layout(2000, 8, 4, 4), "auto", "auto", 500, 3000, 60_000);
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, 600_000));
    world.hosts.forEach(host -> host.heap = new HeapShares(26 << 20));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Source source = new Fleet(world).add(100, false).source;
    world.scheduler.runFor(6000);

    assertALargeBacklogIsSoonSaved(world, source);
  }

  static void assertALargeBacklogIsSoonSaved(Simulation world, Source source) {
    long fromMs = source.clockMs();
    world.hosts.forEach(host -> host.paused.lastFor(20_000));
    world.scheduler.runFor(19_990);
    for (int batch = 0; batch < 40; batch++) {
      long timeMs = fromMs + batch * world.plan.layout().windowMs() / 4;
      source.send(
          IntStream.range(0, 800)
              .mapToObj(i -> new Event(timeMs, timeMs + "/".repeat(100) + i, "eu", i))
              .toList());
    }
    long sentMs = world.scheduler.nowMs();
    // Without the seals they would wait for as long as clients are given to try again.
    world.await("the backlog is saved", 2500, () -> source.isAnsweredUpTo(sentMs));
  }

  /** One event in each window is 12 s old, like a long request that is dated by its start. */
  @Test
  void aStragglerInEachWindowDoesNotCostItsSenderTheBacklog() {
    Simulation world = clusterOfOneGroup();
    Source sender = new Source(world, "shop", "shop", 0);
    nextEventMs = sender.clockMs() / 100 * 100;
    world.scheduler.every(
        25,
        () -> {
          if (sending && nextEventMs <= sender.clockMs()) {
            long ageMs = nextEventMs % 10_000 == 5000 ? 12_000 : 0;
            sender.sendWatermarks(sender.clockMs() - nextEventMs);
            sender.send(List.of(new Event(nextEventMs - ageMs, "m", "eu", 1)));
            nextEventMs += 100;
          }
        });
    world.scheduler.runFor(40_000);

    sending = false;
    world.hosts.forEach(host -> host.paused.lastFor(40_000));
    world.scheduler.after(41_000, () -> sending = true);

    assertThat(resultsWithin(world, 80_000))
        .hasSizeGreaterThan(6)
        .extracting(one -> one.result().events() - one.result().redatedEvents())
        .allMatch(own -> own >= 99);
  }

  private static Simulation clusterOfOneGroup() {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(10_000, 1, 1, 1), "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    return world;
  }

  private void sendIfCaughtUp(Source sender) {
    if (sender.clockMs() < nextEventMs + 1000) {
      sendNext(sender);
    }
  }

  private void sendNext(Source sender) {
    if (sending && nextEventMs <= sender.clockMs()) {
      sender.sendWatermarks(sender.clockMs() - nextEventMs);
      sender.send(List.of(new Event(nextEventMs, "m", "eu", 1)));
      nextEventMs += 1000;
    }
  }
}
