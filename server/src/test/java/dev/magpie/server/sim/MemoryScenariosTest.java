package dev.magpie.server.sim;

import static dev.magpie.protocol.Durations.FOREVER_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.failover.takeover.LogState;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes with heaps of a few megabytes, and senders that try to fill them. */
@Tag("slow")
class MemoryScenariosTest {
  private static final int MB = 1 << 20;

  private final List<String> troubles = new ArrayList<>();
  private final List<Source> hostile = new ArrayList<>();
  private boolean flooding = true;

  static LongStream seeds() {
    return LongStream.range(0, 3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFloodIsRefusedAndANeighbourTakesOverWithoutWaiting(long seed) {
    Simulation world = cluster(seed, Plan.of(3, 2000, 8000), node -> 24 * MB);
    List<Source> ordinary = List.copyOf(world.sources);
    flood(world, 4);
    world.scheduler.runFor(5000);

    long beforeMs = world.scheduler.nowMs();
    world.scheduler.runFor(700);
    assertThat(hostile).noneMatch(source -> source.isAnsweredUpTo(beforeMs));
    assertThat(ordinary).allMatch(source -> source.isAnsweredUpTo(beforeMs));

    Host dead = world.hosts.get(2);
    dead.crash();
    Scenario.assertCompleteFor(world, 8000, Scenario.FRESH_MS);
    assertThat(troubles).noneMatch(trouble -> trouble.contains("memory"));
    world.start(dead);
    recover(world);
  }

  @Test
  void aLoanIsRecalledOnceTheGroupsNeedItsMemory() {
    Simulation world = cluster(0, Plan.of(3, 2000, 8000), node -> 120 * MB);
    Host host = world.hosts.get(0);
    Core core = requireNonNull(host.core());
    world.await("no reader has a loan", 5000, () -> core.loans().lentBytes() == 0);
    long allButLittle = host.heap.groupsAndLoans(true) - core.groups().reservedBytes() - 2 * MB;
    Loans.Loan loan = core.loans().line(allButLittle, Runnable::run).draw();
    CompletableFuture<Void> recalled = loan.whenRecalled();
    world.scheduler.runFor(3000);
    assertThat(recalled).isNotDone();
    assertThatThrownBy(
            () ->
                core.queries()
                    .ask(
                        core.feed().latest(),
                        core.feed().latest(),
                        EventFilter.ALL,
                        LatencyQuestion.USUAL))
        .matches(Loans::isShortage);

    flood(world, 4);
    world.scheduler.runFor(3000);

    assertThat(recalled).isCompletedExceptionally();
    loan.close();
    recover(world);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOwnerThatWaitsForMemoryHasNoBatchWithdrawnAsTooLarge(long seed) {
    Simulation world =
        cluster(seed, Plan.of(3, 10_000, FOREVER_MS), node -> node == 2 ? 400 * MB : 8 * MB);
    Host large = world.hosts.get(2);
    String name = sourceOwnedBy(world, large);
    fillAndCrash(world, large);
    world.scheduler.runFor(10_000);
    String waiting =
        world.hosts.subList(0, 2).stream()
            .flatMap(
                host -> requireNonNull(requireNonNull(host.core()).failover()).states().stream())
            .filter(state -> String.valueOf(state.trouble()).startsWith("waiting for memory"))
            .findFirst()
            .orElseThrow()
            .log();
    Layout layout = world.plan.layout();
    List<Event> events =
        newNames(world, 20, 4000, 4000).stream()
            .filter(
                event ->
                    Context.groupLog(layout.groupOf(layout.shardOf(name, event.merchant())))
                        .equals(waiting))
            .toList();
    BatchId id = new BatchId(name, "u", 0);
    world.model.send(id, events);

    // The small nodes have no room to take it in, and the large one does not own the log yet.
    world.start(large);
    while (large.core() == null) {
      world.scheduler.runFor(1);
    }
    int[] status = {0};
    for (int tries = 0; tries < 100 && status[0] != 200; tries++) {
      world.calls.ask(
          large,
          core -> core.ingest().save(Batch.of(id, events)),
          receipt -> status[0] = 200,
          refusal -> status[0] = refusal.status());
      world.scheduler.runFor(300);
      assertThat(status[0]).isNotIn(409, 413);
    }
    assertThat(status[0]).isEqualTo(200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLogThatIsTooLargeForTheNodesLeftWaitsAndSaysWhy(long seed) {
    Simulation world =
        cluster(seed, Plan.of(3, 10_000, FOREVER_MS), node -> node == 2 ? 400 * MB : 8 * MB);
    Host large = world.hosts.get(2);
    fillAndCrash(world, large);

    world.scheduler.runFor(30_000);
    assertThat(troubles).anyMatch(trouble -> trouble.startsWith("waiting for memory"));

    world.start(large);
    recover(world);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLogThatWasTooLargeIsServedAgainOnceItsWindowIsPublishedWithoutIt(long seed) {
    Simulation world =
        cluster(seed, Plan.of(3, 10_000, 8000), node -> node == 2 ? 400 * MB : 8 * MB);
    fillAndCrash(world, world.hosts.get(2));

    world.scheduler.runFor(70_000);

    assertThat(troubles).anyMatch(trouble -> trouble.startsWith("waiting for memory"));
    Scenario.assertCompleteFor(world, 20_000, Scenario.FRESH_MS);
  }

  @RepeatedTest(3)
  void aStandbyThatCannotHoldALogLeavesItToOneThatCan(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    Simulation world =
        cluster(seed, Plan.of(3, 10_000, 8000), node -> node == seed % 2 ? 8 * MB : 400 * MB);
    fillAndCrash(world, world.hosts.get(2));

    Scenario.assertCompleteFor(world, 15_000, Scenario.FRESH_MS);
    assertThat(troubles).noneMatch(trouble -> trouble.contains("memory"));
  }

  private void fillAndCrash(Simulation world, Host large) {
    String name = sourceOwnedBy(world, large);
    Source heavy = new Source(world, name, "t", 0);
    // What the large node has no room for goes on to the small ones.
    heavy.mayBeTooLarge();
    Layout layout = world.plan.layout();
    world.scheduler.runFor(10_000 - world.scheduler.timeOfDayMs() % 10_000 + 1000);
    for (int i = 0; i < 12; i++) {
      // A part for a small node's group would have the whole batch refused.
      heavy.send(
          newNames(world, i, 4000, 4000).stream()
              .filter(
                  event -> {
                    int group = layout.groupOf(layout.shardOf(name, event.merchant()));
                    return world.ownerOf(Context.groupLog(group)).equals(large);
                  })
              .toList());
    }
    world.scheduler.runFor(1000);
    large.crash();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLastNodeOfFiveTakesAllLogsInTurn(long seed) {
    Simulation world = cluster(seed, Plan.of(5, 20_000, FOREVER_MS), node -> 16 * MB);
    // Early in a window, so that no seal sets memory free before the logs are claimed.
    world.scheduler.runFor(21_000 - world.scheduler.timeOfDayMs() % 20_000);
    flood(world, 12);
    world.scheduler.runFor(3000);

    flooding = false;
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    world.hosts.stream().skip(1).forEach(Host::crash);
    world.await("the windows are published", 120_000, () -> world.model.latest() > window);

    assertThat(troubles).anyMatch(trouble -> trouble.startsWith("waiting for memory"));
    world.hosts.forEach(world::start);
    recover(world);
  }

  /** Parts pile up, are evicted and made again, and none of that may make a window partial. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aBacklogOfLargePartsIsPublishedComplete(long seed) {
    Simulation world = cluster(seed, Plan.of(3, 1000, 8000), node -> 24 * MB);
    flood(world, 4);

    world.scheduler.runFor(2000);

    world.hosts.forEach(host -> host.noDirectory.lastFor(12_000));
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    publisher.crash();
    world.scheduler.runFor(12_000);
    world.start(publisher);

    recover(world);
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  /** Each group has regions of its own, as if the list had been replaced for each. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aResultOfAnySizeIsPublishedThoughThePublisherCrashes(long seed) {
    Simulation world = cluster(seed, Plan.of(3, 10_000, 8000), node -> 100 * MB);
    world.scheduler.runFor(10_000 - world.scheduler.timeOfDayMs() % 10_000 + 1000);
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    Source source = new Source(world, "odd", "t", 0);
    world.sources.add(source);
    for (int batch = 0; batch < 8; batch++) {
      int first = 1000 * batch;
      source.send(
          IntStream.range(first, first + 1000)
              .mapToObj(i -> "\u0001".repeat(122) + "%06d".formatted(i))
              .map(
                  region ->
                      new Event(world.scheduler.timeOfDayMs(), "m" + region.hashCode(), region, 1))
              .toList());
    }
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    int[] chunks = {0};
    world.logs.checker.onSecondCopy =
        (log, writer) -> {
          if (log.equals(Context.OVERFLOW_LOG) && ++chunks[0] == 2 + 3 * seed) {
            publisher.crash();
          }
        };

    world.await("the large window is published", 30_000, () -> world.model.latest() >= window);
    assertThat(publisher.life).isNull();
    world.start(publisher);
    recover(world);

    byte[] json = world.model.published().get((int) (window - world.model.firstWindow)).json();
    assertThat(json.length).isGreaterThan(7 * MB);
    for (Host host : world.hosts) {
      var read = requireNonNull(host.core()).feed().read(window, window + 1);
      world.await("it is read", 5000, read::isDone);
      assertThat(read.join().get(0)).isEqualTo(json);
    }
  }

  @Test
  void aSummaryThatIsTooLargeForAnEntryIsInRollupsThoughThePublisherCrashes() {
    Simulation world = cluster(0, Plan.of(3, 10_000, 8000), node -> 2000 * MB);
    world.scheduler.runFor(11_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    long window = world.plan.layout().windowOf(nowMs);
    Source source = new Source(world, "wide", "t", 0);
    world.sources.add(source);
    // A summary names each region that has failures twice.
    List<Event> events =
        IntStream.range(0, 12_000)
            .mapToObj(i -> new Event(nowMs, "m" + i, "%0128d".formatted(i), 1, true))
            .toList();
    Lists.partition(events, 1000).forEach(source::send);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    int[] chunks = {0};
    world.logs.checker.onSecondCopy =
        (log, writer) -> {
          if (log.equals("summaries-chunks") && ++chunks[0] == 2) {
            publisher.crash();
          }
        };

    world.await("the large window is published", 30_000, () -> world.model.latest() >= window);
    world.start(publisher);
    recover(world);

    var result = world.model.published().get((int) (window - world.model.firstWindow)).result();
    assertThat(result.events()).isGreaterThanOrEqualTo(events.size());
    for (Host host : world.hosts) {
      var read =
          requireNonNull(host.core()).rollups().rollup(window, window, LatencyQuestion.USUAL);
      world.await("it is read", 5000, read::isDone);
      assertThat(Json.read(read.join().json(), Rollup.class).events()).isEqualTo(result.events());
    }
    assertThat(chunks[0]).isGreaterThan(4);
  }

  @Test
  void aSmallPublisherStoresALargeSummaryAndEveryNodeAnswersFromIt() {
    Simulation world =
        cluster(0, Plan.of(4, 10_000, 8000), node -> node == 3 ? 2000 * MB : 380 * MB);
    Host large = world.hosts.get(3);
    large.crash();
    world.scheduler.runFor(21_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    long window = world.plan.layout().windowOf(nowMs);
    Source source = new Source(world, "wide", "t", 0);
    world.sources.add(source);
    List<Event> events =
        IntStream.range(0, 16_000)
            .mapToObj(i -> new Event(nowMs, "m" + i, "%0128d".formatted(i), 1, true))
            .toList();
    Lists.partition(events, 1000).forEach(source::send);
    int[] chunks = {0};
    world.logs.checker.onSecondCopy =
        (log, writer) -> chunks[0] += log.equals("summaries-chunks") ? 1 : 0;
    world.await("the large window is published", 30_000, () -> world.model.latest() >= window);
    assertThat(chunks[0]).isGreaterThan(4);

    world.start(large);
    recover(world);
    var result = world.model.published().get((int) (window - world.model.firstWindow)).result();
    assertThat(result.events()).isGreaterThanOrEqualTo(events.size());
    for (Host host : world.hosts) {
      var read =
          requireNonNull(host.core()).rollups().rollup(window, window, LatencyQuestion.USUAL);
      world.await("it is read", 5000, read::isDone);
      assertThat(Json.read(read.join().json(), Rollup.class).events()).isEqualTo(result.events());
    }
  }

  /** Up to 1,024 latencies a region are kept exactly, and these take five bytes each. */
  @Test
  void aPartThatIsLargerThanASliceArrivesWhole() {
    Layout layout = new Layout(10_000, 1, 1, 1);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = cluster(0, plan, node -> 500 * MB);
    world.scheduler.runFor(11_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    Source source = new Source(world, "wide", "t", 0);
    world.sources.add(source);
    SplittableRandom dice = new SplittableRandom(0);
    List<String> regions = IntStream.range(0, 4000).mapToObj(i -> "r" + i).toList();
    for (int batch = 0; batch < 36; batch++) {
      source.send(
          IntStream.range(0, 48_000)
              .mapToObj(i -> new Event(nowMs, "m", regions.get(i % 4000), dice.nextLong(1L << 40)))
              .toList());
      world.scheduler.runFor(200);
    }

    long window = layout.windowOf(nowMs);
    world.await("it is published", 10_000, () -> world.model.latest() >= window);
    WindowResult result =
        world.model.published().get((int) (window - world.model.firstWindow)).result();
    assertThat(result.complete()).isTrue();
    assertThat(result.fold().rootBytes()).isGreaterThan(8 * MB);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLargePartGoesRoundACutLink(long seed) {
    Simulation world = withLargeParts(seed);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    Host owner = world.hosts.get((publisher.index + 1) % 3);

    world.network.link(publisher, owner).cut.lastFor(30_000);
    world.network.link(owner, publisher).cut.lastFor(30_000);

    Scenario.assertCompleteFor(world, 20_000, Scenario.FRESH_MS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLargePartIsNotAwaitedFromANodeThatHasLostItsLog(long seed) {
    Simulation world = withLargeParts(seed);
    Host owner = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3);

    requireNonNull(owner.life)
        .handlers
        .replaceAll(
            (type, handler) ->
                request -> {
                  if (!request.toString().contains("large=true")) {
                    return handler.apply(request);
                  }
                  owner.crash();
                  return new CompletableFuture<>();
                });

    Scenario.assertCompleteFor(world, 20_000, Scenario.FRESH_MS);
    assertThat(owner.life).isNull();
  }

  /** In the open window, no group's part fits an ordinary reply. Each node has a group. */
  private Simulation withLargeParts(long seed) {
    Layout layout = new Layout(10_000, 3, 1, 3);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = cluster(seed, plan, node -> 120 * MB);
    world.scheduler.runFor(11_000 - world.scheduler.timeOfDayMs() % 10_000);
    Source source = new Source(world, "wide", "t", 0);
    for (int batch = 0; batch < 6; batch++) {
      long nowMs = world.scheduler.timeOfDayMs();
      source.send(
          IntStream.range(8000 * batch, 8000 * (batch + 1))
              .mapToObj(i -> new Event(nowMs, "m" + i % 97, "%0128d".formatted(i / 12), 1L << 32))
              .toList());
      world.scheduler.runFor(300);
    }
    assertThat(source.isAnsweredUpTo(world.scheduler.nowMs())).isTrue();
    return world;
  }

  private Simulation cluster(long seed, Plan plan, IntFunction<Integer> heapBytes) {
    Seeds.silenceNodes();
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), plan);
    for (Host host : world.hosts) {
      host.heap = new HeapShares(heapBytes.apply(host.index));
      world.start(host);
    }
    for (int i = 0; i < 4; i++) {
      world.addSource(200, 0);
    }
    world.demandRecovery();
    world.scheduler.every(20, () -> world.hosts.forEach(this::watch));
    return world;
  }

  private void watch(Host host) {
    Core core = host.core();
    if (core != null) {
      assertThat(core.groups().reservedBytes()).isLessThanOrEqualTo(host.heap.groups());
      core.ownedLogs().stream()
          .map(LogState::trouble)
          .filter(Objects::nonNull)
          .forEach(troubles::add);
    }
  }

  private void flood(Simulation world, int sources) {
    for (int i = 0; i < sources; i++) {
      Source source = new Source(world, "flood-" + i, "t", 0);
      source.bufferAtMost(20);
      hostile.add(source);
      world.sources.add(source);
      world.scheduler.every(
          50,
          () -> {
            if (flooding) {
              source.send(newNames(world, world.scheduler.nowMs(), 150, 99));
            }
          });
    }
  }

  private static List<Event> newNames(Simulation world, long batch, int events, int regions) {
    String prefix = "%0100d".formatted(batch);
    return IntStream.range(0, events)
        .mapToObj(
            i -> new Event(world.scheduler.timeOfDayMs(), prefix + i, "r" + i % regions, 1L << 32))
        .toList();
  }

  /** One that reaches at least one of the host's groups. */
  private static String sourceOwnedBy(Simulation world, Host host) {
    var layout = world.plan.layout();
    for (int i = 0; ; i++) {
      int row = layout.rowStartOf("heavy-" + i);
      if (IntStream.range(row, row + layout.columns())
          .anyMatch(s -> world.ownerOf(Context.groupLog(layout.groupOf(s))).equals(host))) {
        return "heavy-" + i;
      }
    }
  }

  /** What was refused gets in, a little in each window. */
  private void recover(Simulation world) {
    flooding = false;
    long nowMs = world.scheduler.nowMs();
    world.await(
        "the flood is saved",
        600_000,
        () -> hostile.stream().allMatch(source -> source.isAnsweredUpTo(nowMs)));
    world.demandRecovery();
  }
}
