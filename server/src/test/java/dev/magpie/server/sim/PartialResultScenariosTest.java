package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Readiness;
import dev.magpie.server.result.fold.EndlessProgress;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** Which time counts towards the deadline at which the publisher gives a group up. */
@Tag("slow")
class PartialResultScenariosTest {
  private static final int SEEDS = 3;

  private final int seed;

  PartialResultScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(SEEDS)
  void noGroupIsGivenUpWhileTheResultsLogIsOutOfReach() {
    Simulation world = settled(seed, Plan.onOwnMachines(3, 10_000), StoragePlan.ON_EVERY_NODE);
    othersThanThePublisher(world).forEach(host -> host.paused.lastFor(21_000));
    assertCompleteFor(world, 45_000, 30_000);
  }

  /** Their bookies still answer probes. */
  @RepeatedTest(SEEDS)
  void noGroupIsGivenUpWhileTwoOfThreeDisksHang() {
    Simulation world = settled(seed, Plan.onOwnMachines(3, 10_000), StoragePlan.ON_EVERY_NODE);
    for (Host host : othersThanThePublisher(world)) {
      SimulatedDisk disk = world.logs.nodeNamed(host.id).disk;
      disk.syncMs = 45_000;
      disk.slow.lastFor(1000);
    }
    assertCompleteFor(world, 70_000, 60_000);
  }

  /** It writes nothing while it waits, so only a trial can show it that they hang. */
  @RepeatedTest(SEEDS)
  void aPublisherWithoutGroupsGivesNoneUpWhileTwoOfThreeDisksHang() {
    // Three logs, so one for each node.
    Layout layout = new Layout(10_000, 4, 2, 2);
    long partialAfterMs = seed == SEEDS ? 2000 : 8000;
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, partialAfterMs, 60_000);
    Simulation world = settled(seed, new Plan(3, 3, settings, 600_000), StoragePlan.ON_EVERY_NODE);
    world.scheduler.runFor(Math.floorMod(5000 - world.scheduler.timeOfDayMs(), 10_000L));
    for (int group = 0; group < layout.groups(); group++) {
      hang(world, world.ownerOf(Context.groupLog(group)).id, 1000);
    }
    assertCompleteFor(world, 70_000, 60_000);
  }

  @RepeatedTest(SEEDS)
  void hungDisksThatTheResultsLogCanLeaveDelayNoPartialResult() {
    Layout layout = new Layout(10_000, 4, 2, 2);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", false, true, 500, 8000, 1000, 60_000);
    Plan plan = new Plan(5, 5, settings, 600_000, Readiness.FOLLOW, 5);
    Simulation world = settled(seed, plan, StoragePlan.ON_EVERY_NODE);
    world.scheduler.runFor(Math.floorMod(5000 - world.scheduler.timeOfDayMs(), 10_000L));
    world.hosts.forEach(host -> EndlessProgress.plantIn(requireNonNull(host.life).handlers));
    String publisher = world.ownerOf(Context.RESULTS_LOG).id;
    requireNonNull(world.logs.checker.manifestOf(Context.RESULTS_LOG).open()).members().stream()
        .filter(node -> !node.equals(publisher))
        .limit(2)
        .forEach(node -> hang(world, node, 20_000));
    assertThat(resultsWithin(world, 5000 + 9000 + 1000)).hasSize(1);
  }

  /** Its members count as stuck by then, and only another trial can show that they work again. */
  @RepeatedTest(SEEDS)
  void disksThatHaveComeOutOfAHangDelayNoPartialResult() {
    Simulation world = withALogOnEachOfThreeNodes(8000);
    world.hosts.forEach(host -> EndlessProgress.plantIn(requireNonNull(host.life).handlers));
    for (Host host : othersThanThePublisher(world)) {
      SimulatedDisk disk = world.logs.nodeNamed(host.id).disk;
      disk.syncMs = 24_000;
      disk.slow.lastFor(1000);
    }
    // The rest of the hang, the deadline, the longest wait, and the 3 s that are promised.
    assertThat(resultsWithin(world, 25_000 + 8000 + 1000 + 3000)).isNotEmpty();
  }

  @RepeatedTest(SEEDS)
  void aMemberThatIsDownDoesNotPassItsTrial() {
    Simulation world = withALogOnEachOfThreeNodes(2000);
    List<Host> others = othersThanThePublisher(world);
    world.metadata.down.lastFor(15_000);
    others.get(0).paused.lastFor(15_000);
    hang(world, others.get(1).id, 1000);
    assertCompleteFor(world, 70_000, 60_000);
  }

  /** In the middle of a window. The longest wait is a second. */
  private Simulation withALogOnEachOfThreeNodes(long partialAfterMs) {
    Layout layout = new Layout(10_000, 4, 2, 2);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", false, true, 500, partialAfterMs, 1000, 60_000);
    Simulation world = settled(seed, new Plan(3, 3, settings, 600_000), StoragePlan.ON_EVERY_NODE);
    world.scheduler.runFor(Math.floorMod(5000 - world.scheduler.timeOfDayMs(), 10_000L));
    return world;
  }

  private static void hang(Simulation world, String node, long beginsWithinMs) {
    SimulatedDisk disk = world.logs.nodeNamed(node).disk;
    disk.syncMs = 45_000;
    disk.slow.lastFor(beginsWithinMs);
  }

  @RepeatedTest(SEEDS)
  void progressThatNeverEndsDelaysEachResultByNoMoreThanTheLongestWait() {
    long maxWaitMs = 10_000;
    Layout layout = new Layout(List.of(500L, 2000L, 5000L).get(seed - 1), 8, 2, 4);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", false, true, 500, 8000, maxWaitMs, 60_000);
    Simulation world = settled(seed, new Plan(3, 3, settings, 600_000));
    world.hosts.forEach(host -> EndlessProgress.plantIn(requireNonNull(host.life).handlers));

    assertThat(resultsWithin(world, 60_000))
        .hasSizeGreaterThanOrEqualTo((int) (40_000 / layout.windowMs()))
        .filteredOn(published -> !published.result().complete())
        .isNotEmpty()
        .allSatisfy(
            published ->
                assertThat(published.lateMs()).isBetween(7900 + maxWaitMs, 8300 + maxWaitMs));
  }

  /** Without the voters, nobody can take the logs of the node that dies. */
  @RepeatedTest(SEEDS)
  void aBacklogCountsInItsOwnWindowsAlthoughThoseWerePublishedWithoutItsGroup() {
    Seeds.silenceNodes();
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), Plan.onOwnMachines(5, 5000));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 8; i++) {
      fleet.add(50, true);
    }
    world.scheduler.runFor(15_000);
    world.metadata.down.lastFor(20_000);
    othersThanThePublisher(world).get(3).crash();

    List<Model.Published> results = resultsWithin(world, 40_000);
    assertThat(results).filteredOn(one -> !one.result().complete()).hasSizeGreaterThan(1);
    assertThat(results.get(results.size() - 1).result().complete()).isTrue();
    for (Model.Published one : results) {
      assertThat(world.model.savedIn(one.result().window()).stream().filter(Model.Saved::redated))
          .as("redated into %s", one)
          .isEmpty();
    }
  }

  private static List<Host> othersThanThePublisher(Simulation world) {
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    return world.hosts.stream().filter(host -> !host.equals(publisher)).toList();
  }
}
