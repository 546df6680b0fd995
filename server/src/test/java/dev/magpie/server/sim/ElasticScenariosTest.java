package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.failover.placement.Drains;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** What growing, shrinking and uneven load may cost: in moves of logs, and in results. */
@Tag("slow")
class ElasticScenariosTest {
  private static final int SEEDS = 10;
  private static final int SEEDS_IF_SLOW = 2;

  private final int seed;

  ElasticScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(SEEDS)
  void halvingAndDoublingMoveOnlyWhatTheyMustAndMakeNoWindowPartial() {
    Simulation world = settled(seed, Plan.of(8, 1000, 8000));
    List<Host> half = world.hosts.subList(4, 8);
    long claims = world.metadata.claims() + half.stream().mapToInt(world::logsServedBy).sum();
    half.forEach(host -> world.metadata.amend(old -> old.withDrainOf(host.id)));
    assertCompleteFor(world, 5000, FRESH_MS);
    assertThat(half).allMatch(host -> world.logsServedBy(host) == 0);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    half.forEach(Host::crash);
    assertCompleteFor(world, 10_000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    half.forEach(host -> world.metadata.amend(old -> old.withoutDrainOf(host.id)));
    half.forEach(world::start);
    assertCompleteFor(world, 10_000, FRESH_MS);
    assertThat(world.isBalanced()).isTrue();
    assertThat(world.metadata.claims()).isLessThanOrEqualTo(claims + half.size() + 1);
  }

  @RepeatedTest(SEEDS)
  void aDrainOutlivesACrashOfAnyNode() {
    Simulation world = settled(seed, Plan.of(5, 1000, 8000));
    Host drained = world.hosts.get(4);
    drain(drained);
    world.scheduler.runFor(world.scheduler.between(20, 1200));
    Host victim = world.hosts.get(seed % 5);
    victim.crash();
    assertCompleteFor(world, 3000, 2 * FRESH_MS);
    world.start(victim);
    assertCompleteFor(world, 15_000, 2 * FRESH_MS);
    assertThat(world.logsServedBy(drained)).isZero();
    assertThat(world.hosts.stream().mapToInt(world::logsServedBy).sum()).isEqualTo(9);
  }

  /** A removal is checked against a view, and the node may have claimed a log since. */
  @RepeatedTest(SEEDS_IF_SLOW)
  void logsWhoseOwnerWasRemovedFindAnother() {
    Simulation world = settled(seed, Plan.of(5, 1000, 8000));
    Host removed = world.hosts.get(4);
    assertThat(world.logsServedBy(removed)).isPositive();
    removed.crash();
    world.metadata.remove(removed);
    world.scheduler.runFor(15_000);
    assertCompleteFor(world, 3000, FRESH_MS);
  }

  @RepeatedTest(SEEDS)
  void ofDrainsThatAreTooManyTogetherOneIsRefused() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    List<CompletableFuture<?>> drains =
        world.hosts.stream().<CompletableFuture<?>>map(host -> drain(host)).toList();
    assertCompleteFor(world, 5000, FRESH_MS);
    assertThat(drains).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @RepeatedTest(SEEDS_IF_SLOW)
  void aHotSpotThatWandersMovesNothing() {
    Simulation world = settled(seed, new Plan(4, 4, rowsAsGroups(), 600_000));
    List<Source> sources = IntStream.range(0, 4).mapToObj(group -> sourceOf(world, group)).toList();
    world.scheduler.every(
        250, () -> sources.get((int) (world.scheduler.nowMs() / 15_000 % 4)).send(600, 20));
    long claims = world.metadata.claims();
    assertCompleteFor(world, 120_000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  private static CompletableFuture<?> drain(Host host) {
    return Drains.begin(requireNonNull(host.core()).context().directory(), host.id, 3);
  }

  private static ClusterSettings rowsAsGroups() {
    return new ClusterSettings(new Layout(1000, 12, 12, 12), "auto", "auto", 500, 8000, 10_000);
  }

  private static Source sourceOf(Simulation world, int group) {
    Layout layout = world.plan.layout();
    String name =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "hot-" + i)
            .filter(each -> layout.groupOf(layout.rowStartOf(each)) == group)
            .findFirst()
            .orElseThrow();
    return new Source(world, name, "s", 0);
  }
}
