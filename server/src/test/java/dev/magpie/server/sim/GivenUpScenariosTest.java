package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.runtime.Retry;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers are told about windows whose entries an operator has given up. */
class GivenUpScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));

  @Test
  void theReplayOfLostEventsIsRefusedForGood() {
    long window = loseAllSoFarOf(Context.groupLog(0));

    CompletableFuture<Integer> status =
        requireNonNull(world.hosts.get(0).core())
            .replays()
            .open(0, window, window)
            .thenCompose(batches -> batches.get())
            .handle((value, failure) -> failure == null ? 200 : Retry.asRefusal(failure).status());
    world.await("the replay is answered", 10_000, status::isDone);

    assertThat(status.join()).isEqualTo(Refusal.EXPIRED);
  }

  @Test
  void aRollupDoesNotSayThatALostWindowHasAResult() {
    long window = loseAllSoFarOf(Context.RESULTS_LOG);
    // A new process has nothing in memory.
    Host reader = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3);
    reader.crash();
    world.start(reader);
    world.scheduler.runFor(10_000);

    CompletableFuture<Rollup> rollup =
        requireNonNull(reader.core())
            .rollups()
            .rollup(window, window)
            .thenApply(RangeReaders.as(Rollup.class));
    world.await("the rollup is made", 10_000, rollup::isDone);

    assertThat(rollup.join().missing().get(0).reason()).isEqualTo(Rollup.Missing.LOST);
  }

  /**
   * More windows are lost than the publisher gathers at once, and a backlog lies behind them. With
   * the slower reads, the other groups need longer than the deadline to make their parts again.
   */
  @Tag("slow")
  @ParameterizedTest
  @ValueSource(longs = {2, 10})
  void theWindowsBehindLostOnesLackNoGroup(long msPerEntry) {
    String log = Context.groupLog(0);
    world.hosts.forEach(host -> host.cannotOpen = Context.RESULTS_LOG::equals);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(15_000);
    long end = world.logs.checker.committedIn(log);
    long whole = world.plan.layout().windowOf(world.scheduler.timeOfDayMs()) + 2;
    world.scheduler.runFor(20_000);
    world.calls.mute();
    world.logs.givenUpBelow.put(log, end);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(host -> host.cannotOpen = any -> false);
    world.hosts.forEach(host -> host.workTakes(msPerEntry, 0));
    world.hosts.forEach(world::start);

    assertThat(Scenario.resultsWithin(world, 40_000))
        .extracting(Model.Published::result)
        .anyMatch(result -> !result.complete())
        .filteredOn(result -> result.window() >= whole)
        .hasSizeGreaterThan(30)
        .allMatch(WindowResult::complete);
  }

  /** Returns a window that is lost with it. Newer entries follow, which are not. */
  private long loseAllSoFarOf(String log) {
    world.scheduler.runFor(3000);
    long window = world.model.latest();
    long end = world.logs.checker.committedIn(log);
    world.calls.mute();
    world.scheduler.runFor(10_000);
    world.logs.givenUpBelow.put(log, end);
    return window;
  }
}
