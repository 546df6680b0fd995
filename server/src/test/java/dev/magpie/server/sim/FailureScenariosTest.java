package dev.magpie.server.sim;

import static dev.magpie.protocol.Durations.FOREVER_MS;
import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Single faults, and what they may cost: in freshness, in completeness and in moves of logs. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class FailureScenariosTest {
  private static final int SEEDS = 20;

  /** One for each size of cluster, where a seed takes over a second. */
  private static final int SEEDS_IF_SLOW = 3;

  private final int seed;
  private final int nodes;

  FailureScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
    nodes = 3 + seed % 3;
  }

  @RepeatedTest(SEEDS_IF_SLOW)
  void withoutFaultsNoLogMovesAndEveryResultIsPrompt() {
    Simulation world = settled(seed, Plan.of(nodes, 10_000, 8000));
    long claims = world.metadata.claims();
    assertCompleteFor(world, 1_000_000, PROMPT_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void oneMachineThatDiesPausesOrIsCutOffDelaysNoResultBeyondThreeSeconds() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    Host host = victim(world);
    Scenario.crashPauseOrCutOff(world, host, seed / 3 % 3);
    assertCompleteFor(world, 10_000, FRESH_MS);
    world.start(host);
    assertCompleteFor(world, 20_000, FRESH_MS);
    assertThat(world.isBalanced()).isTrue();
  }

  @RepeatedTest(SEEDS)
  void nodesWithoutShardsAreWitnessesToo() {
    Plan small = Plan.of(3, 1000, 8000);
    Simulation world = settled(seed, new Plan(8, 2, small.settings(), small.resultsRetentionMs()));
    world.hosts.get(seed % 2).crash();
    assertCompleteFor(world, 10_000, FRESH_MS);
  }

  @RepeatedTest(SEEDS)
  void aNodeThatComesBackFromIsolationSeizesNothing() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    Host host = victim(world);
    world.cutFromPeers(host, 10_300);
    host.noDirectory.lastFor(10_000);
    world.scheduler.runFor(9000);
    long claims = world.metadata.claims();
    world.scheduler.runFor(1300);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void oneBadLinkMovesNoLogAndStallsNoWindow() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    Host other = world.hosts.get((publisher.index + 1) % nodes);
    Network.Link link =
        seed % 2 == 0 ? world.network.link(publisher, other) : world.network.link(other, publisher);
    link.loss = List.of(1.0, 0.3, 0.0).get(seed / 3 % 3);
    link.delayMs = link.loss == 0 ? 5000 : 3;
    link.poor.lastFor(70_000);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 60_000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    CompletableFuture<Long> latest = requireNonNull(other.core()).feed().confirmedLatest();
    world.scheduler.runFor(FRESH_MS);
    assertThat(latest).isCompleted();
  }

  @RepeatedTest(SEEDS)
  void aNodeThatReachesOnlyTheStoresDoesNotFightForLogs() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    Host host = victim(world);
    long claims = world.metadata.claims() + world.logsServedBy(host);
    world.cutFromPeers(host, 60_000);
    assertCompleteFor(world, 60_000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS_IF_SLOW)
  void standbysMakeThePartsOfAnOwnerThatSealsButCannotFold() {
    Simulation world = settled(seed, Plan.of(nodes, 10_000, 8000));
    long claims = world.metadata.claims();
    world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % nodes).computeHangs = true;
    assertCompleteFor(world, 60_000, 1500);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void aSlowNodeGivesUpItsLogsAndSeldomTriesAgain() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    world.addSource(5, 0);
    Host host = victim(world);
    host.logDelayMs = 1500;
    host.cpuDelayMs = 200;
    (seed % 2 == 0 ? host.slowLogs : host.slowCpu).lastFor(130_000);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 8000, 6000);
    assertThat(world.logsServedBy(host)).isZero();
    List<Model.Published> results = resultsWithin(world, 120_000);
    assertThat(results).allMatch(published -> published.result().complete());
    assertThat(results.stream().filter(published -> published.lateMs() > FRESH_MS).count())
        .isLessThan(12);
    assertThat(world.metadata.claims() - claims).isLessThan(40);
  }

  @RepeatedTest(SEEDS_IF_SLOW)
  void aNodeWhoseLogsAreSlowTakesNoneBack() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    Host host = victim(world);
    host.logDelayMs = 1500;
    host.slowLogs.lastFor(130_000);
    world.scheduler.runFor(20_000);
    assertThat(world.logsServedBy(host)).isZero();

    long claims = world.metadata.claims();
    world.scheduler.runFor(100_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void unreachableShardsAreListedByTheDeadline() {
    long windowMs = List.of(200L, 1000L, 10_000L).get(seed / 3 % 3);
    Simulation world = settled(seed, Plan.of(nodes, windowMs, 8000));
    List<Integer> shards = strandShards(world, 60_000);
    world.scheduler.runFor(20_000);
    assertThat(resultsWithin(world, 39_000))
        .hasSizeGreaterThanOrEqualTo((int) (30_000 / windowMs))
        .allSatisfy(
            published -> {
              assertThat(published.result().missingShards()).isEqualTo(shards);
              assertThat(published.lateMs()).isBetween(7900L, 8300L);
            });
    world.scheduler.runFor(1000);
    world.demandRecovery();
  }

  @RepeatedTest(SEEDS_IF_SLOW)
  void withPartialAfterNeverUnreachableShardsDelayTheResult() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, FOREVER_MS));
    strandShards(world, 60_000);
    world.scheduler.runFor(1000);
    assertThat(resultsWithin(world, 59_000)).isEmpty();
    world.demandRecovery();
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  @RepeatedTest(SEEDS)
  void aRestartAfterHoursDoesNotTurnTheBacklogPartial() {
    Simulation world = settled(seed, Plan.of(nodes, 10_000, 8000));
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(3 * Scenario.HOUR_MS);
    world.hosts.forEach(
        host -> world.scheduler.after(world.scheduler.between(0, 5000), () -> world.start(host)));
    world.scheduler.runFor(5001);
    world.demandRecovery();
    assertThat(world.model.published())
        .hasSizeGreaterThan(1080)
        .allMatch(published -> published.result().complete());
  }

  @RepeatedTest(SEEDS)
  void inABacklogOnlyTheUnreachableShardsAreMissing() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    // Minutes of unanswered batches take long to simulate, and this is a backlog of windows.
    world.sources.forEach(source -> source.bufferAtMost(60));
    // The voters stay, since results would wait for them after a minute.
    List<Integer> shards = strandShards(world, world.metadata.refusesClaims, 160_000);
    world.scheduler.runFor(1000);
    world.hosts.forEach(host -> host.paused.lastFor(100_000));
    world.scheduler.runFor(104_000);
    // The others have delivered all that the publisher asked for, and now take a moment for more.
    world.hosts.forEach(
        host -> {
          Network.Link link = world.network.link(world.ownerOf(Context.RESULTS_LOG), host);
          link.delayMs = 100;
          link.poor.lastFor(60_000);
        });
    assertThat(resultsWithin(world, 30_000))
        .hasSizeGreaterThan(100)
        .allSatisfy(published -> assertThat(published.result().missingShards()).isEqualTo(shards));
  }

  @RepeatedTest(SEEDS)
  void aCleanRestartOfEveryNodeInTurnHardlyDelaysAResult() {
    Simulation world = settled(seed, Plan.of(nodes, 1000, 8000));
    for (Host host : world.hosts) {
      world.stop(host, () -> world.scheduler.after(1000, () -> world.start(host)));
      assertCompleteFor(world, 5000, 1500);
    }
    assertThat(world.isBalanced()).isTrue();
  }

  @RepeatedTest(SEEDS)
  void moreOwnersThanOneNodeMayAskSurviveADeath() {
    Simulation world = settled(seed, Plan.of(24, 1000, 8000));
    assertCompleteFor(world, 5000, 1200);
    world.hosts.get(seed).crash();
    assertCompleteFor(world, 10_000, FRESH_MS);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatWasReplacedDoesNotDenyThatABatchIsSaved() {
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), Plan.of(3, 3_600_000, 8000));
    world.hosts.forEach(world::start);
    world.scheduler.runFor(8000);
    Layout layout = world.plan.layout();
    Host old = world.ownerOf(Context.groupLog(layout.groupOf(layout.shardOf("api", "shop"))));
    world.cutFromPeers(old, 60_000);
    old.noDirectory.lastFor(60_000);
    world.scheduler.runFor(2000);

    BatchId id = new BatchId("api", "session", 0);
    List<Event> events =
        List.of(new Event(world.scheduler.timeOfDayMs(), "shop", Regions.RETIRING, 1));
    world.model.send(id, events);
    Host other = world.hosts.get((old.index + 1) % 3);
    CompletableFuture<Receipt> first =
        requireNonNull(other.core()).ingest().save(Batch.of(id, events));
    world.scheduler.runFor(1000);
    assertThat(first).isCompleted();

    world.regions.retired.lastFor(60_000);
    CompletableFuture<Boolean> undecided =
        requireNonNull(old.core())
            .ingest()
            .save(Batch.of(id, events))
            .handle((receipt, failure) -> failure instanceof Refusal why && why.retryable());
    world.scheduler.runFor(5000);
    assertThat(undecided).isCompletedWithValue(true);
  }

  /** The publisher every other time. */
  private Host victim(Simulation world) {
    return world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + seed / 2 % 2) % nodes);
  }

  /** Cuts off an owner while no other node can claim its logs, and returns its shards. */
  private List<Integer> strandShards(Simulation world, long ms) {
    return strandShards(world, world.metadata.down, ms);
  }

  private List<Integer> strandShards(Simulation world, Spell noClaims, long ms) {
    Host host = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % nodes);
    noClaims.lastFor(ms);
    world.cutFromPeers(host, ms);
    Layout layout = world.plan.layout();
    List<Integer> shards =
        IntStream.range(0, layout.shards())
            .filter(shard -> world.ownerOf(Context.groupLog(layout.groupOf(shard))).equals(host))
            .boxed()
            .toList();
    assertThat(shards).isNotEmpty();
    return shards;
  }
}
