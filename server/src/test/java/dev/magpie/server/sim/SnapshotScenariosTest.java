package dev.magpie.server.sim;

import static dev.magpie.server.sim.FailoverScenariosTest.runUntilIntoWindow;
import static dev.magpie.server.sim.FailoverScenariosTest.standby;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.crashPauseOrCutOff;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.group.state.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A snapshot spares a standby or an heir the replay, and nothing else depends on it. */
@Tag("slow")
class SnapshotScenariosTest {
  private static final long WINDOW_MS = 10_000;
  private static final String GROUP = Context.groupLog(1);

  /** Around the snapshots, and while they are held. */
  static IntStream millisecondsBeforeTheEnd() {
    return IntStream.concat(
        IntStream.iterate(4150, ms -> ms > 1400, ms -> ms - 190),
        IntStream.iterate(1400, ms -> ms > 0, ms -> ms - 70));
  }

  @ParameterizedTest
  @MethodSource("millisecondsBeforeTheEnd")
  void anOwnerMayFailAtAnyStep(int beforeMs) {
    ClusterSettings fewGroups =
        new ClusterSettings(new Layout(WINDOW_MS, 8, 2, 4), "auto", "auto", 500, 8000, 60_000);
    Simulation world = cluster(beforeMs, new Plan(5, 5, fewGroups, 600_000));
    runUntilIntoWindow(world, WINDOW_MS - beforeMs);
    crashPauseOrCutOff(world, world.ownerOf(GROUP), beforeMs % 3);
    assertCompleteFor(world, WINDOW_MS + 3000, 1000);
  }

  @Test
  void aStandbyReadsNothingOfMostOfAWindow() {
    Simulation world = cluster(1);
    Host standby = standby(world, GROUP, 0);
    // The last read of the window before may end in this one.
    runUntilIntoWindow(world, 200);
    int read = standby.entriesRead.count(GROUP);

    runUntilIntoWindow(world, WINDOW_MS - 2600);
    assertThat(standby.entriesRead.count(GROUP)).isEqualTo(read);
    runUntilIntoWindow(world, WINDOW_MS - 100);
    int followed = standby.entriesRead.count(GROUP) - read;
    assertThat(followed).isBetween(1, entriesWithin(2500));
    runUntilIntoWindow(world, WINDOW_MS - 10);
    assertThat(standby.entriesRead.count(GROUP) - read).isEqualTo(followed);
  }

  @Test
  void aStandbySaysHowMuchRoomItHasAndIsSentNoMore() {
    Simulation world = cluster(4);
    Host standby = standby(world, GROUP, 0);
    List<Snapshot.Query> asked = new ArrayList<>();
    standby.dropsRequests = request -> request instanceof Snapshot.Query query && !asked.add(query);
    world.await("it asks", 2 * WINDOW_MS, () -> !asked.isEmpty());
    assertThat(asked.get(0).roomBytes()).isBetween(1L, standby.heap.groups());
    runUntilIntoWindow(world, WINDOW_MS - 2000);

    Context context = requireNonNull(standby.core()).context();
    CompletableFuture<Snapshot> roomy =
        context.askOwner(GROUP, new Snapshot.Query(1, 1L << 30), 1000);
    CompletableFuture<Snapshot> cramped =
        context.askOwner(GROUP, new Snapshot.Query(1, 100L), 1000);
    world.await("both are answered", 1000, () -> roomy.isDone() && cramped.isDone());

    assertThat(roomy).isCompleted();
    assertThat(cramped).isCompletedExceptionally();
  }

  @Test
  void withoutASnapshotTheHeirReplaysTheWindow() {
    Simulation world = cluster(2);
    Host heir = standby(world, GROUP, 0);
    heir.dropsRequests = request -> request instanceof Snapshot.Query;
    runUntilIntoWindow(world, 0);
    int read = heir.entriesRead.count(GROUP);
    runUntilIntoWindow(world, WINDOW_MS - 10);
    assertThat(heir.entriesRead.count(GROUP)).isEqualTo(read);

    world.ownerOf(GROUP).crash();
    assertCompleteFor(world, 3000, 1000);
    assertThat(heir.entriesRead.count(GROUP) - read).isGreaterThan(entriesWithin(1300));
  }

  @Test
  void aPlannedMoveInMidWindowReplaysOnlyItsOwnMoments() {
    Simulation world = cluster(3);
    Host leaving = world.ownerOf(GROUP);
    runUntilIntoWindow(world, 7000);
    world.hosts.forEach(host -> host.entriesRead.clear());

    world.stop(leaving, () -> {});
    world.scheduler.runFor(1000);

    assertThat(world.ownerOf(GROUP)).isNotEqualTo(leaving);
    assertThat(world.ownerOf(GROUP).entriesRead.count(GROUP)).isLessThan(entriesWithin(500));
    assertCompleteFor(world, 4000, 1000);
  }

  /** At most one for each flush. */
  private static int entriesWithin(int ms) {
    return ms / 50;
  }

  private static Simulation cluster(long seed) {
    return cluster(seed, Plan.onOwnMachines(5, WINDOW_MS));
  }

  private static Simulation cluster(long seed, Plan plan) {
    Simulation world = settled(seed, plan);
    world.readers.asksForReplays = false;
    world.hosts.forEach(host -> host.workTakes(3, 5));
    world.sources.forEach(Source::endEachWindow);
    world.sources.forEach(source -> source.retryWithin(50));
    world.scheduler.runFor(2 * WINDOW_MS);
    return world;
  }
}
