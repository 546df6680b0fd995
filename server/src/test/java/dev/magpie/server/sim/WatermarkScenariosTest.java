package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult.Sources;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.sim.Model.Published;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** When windows close: early if their senders are done, and late if the cluster held them up. */
@Execution(ExecutionMode.CONCURRENT)
class WatermarkScenariosTest {
  private static final int SEEDS = 6;
  private static final long WINDOW_MS = 2000;
  private static final long GRACE_MS = 500;
  private static final long EARLY_MS = 150;

  private final int seed;
  private final Simulation world;
  private final Fleet fleet;

  WatermarkScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
    // A source's batches go to one group, or with odd seeds to two.
    Layout layout = new Layout(WINDOW_MS, 8, seed % 2 == 0 ? 4 : 2, 4);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", GRACE_MS, 3000, 60_000);
    int nodes = 3 + seed % 3;
    Seeds.silenceNodes();
    world =
        new Simulation(new Scheduler(seed, line -> {}), new Plan(nodes, nodes, settings, 600_000));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    fleet = new Fleet(world);
  }

  private void addSenders(int count) {
    for (int i = 0; i < count; i++) {
      fleet.add(10 + 7L * i, true);
    }
    world.scheduler.runFor(3 * WINDOW_MS);
  }

  private void runUntilWindowEnd(long offsetMs) {
    world.scheduler.runFor(Math.floorMod(offsetMs - world.scheduler.timeOfDayMs(), WINDOW_MS));
  }

  private static void assertWhole(List<Published> results, long fromMs, long toMs) {
    assertThat(results)
        .isNotEmpty()
        .allSatisfy(
            published -> {
              assertThat(published.result().complete()).as("%s", published).isTrue();
              assertThat(published.lateMs()).as("%s", results).isBetween(fromMs, toMs);
              assertThat(published.result().redatedEvents()).as("%s", published).isZero();
            });
  }

  private static void assertSources(List<Published> results, long reporting, long behind) {
    assertThat(results)
        .extracting(one -> one.result().sources())
        .extracting(Sources::reporting, Sources::behind)
        .containsOnly(tuple(reporting, behind));
  }

  @RepeatedTest(SEEDS)
  void aWindowClosesAsSoonAsItsSendersAreDone() {
    addSenders(12);
    List<Published> results = resultsWithin(world, 10_000);
    assertWhole(results, 0, EARLY_MS);
    assertSources(results, 12, 0);
  }

  @RepeatedTest(SEEDS)
  void groupsWithoutSendersDoNotHoldUpASmallFleet() {
    addSenders(1);
    assertWhole(resultsWithin(world, 10_000), 0, EARLY_MS);
  }

  @RepeatedTest(SEEDS)
  void aClusterThatKnowsNoSenderGivesTheGraceToOneThatTurnsUp() {
    runUntilWindowEnd(300);
    Source source = new Source(world, "new", "s", 0);
    source.send(List.of(new Event(source.clockMs() - 400, "m", "eu", 1)));
    List<Published> results = resultsWithin(world, 1000);
    assertWhole(results, GRACE_MS - 50, GRACE_MS + EARLY_MS);
    assertSources(results, 1, 1);
  }

  @RepeatedTest(SEEDS)
  void aSenderWithoutWatermarksIsAwaitedForTheGraceWhileItIsLive() {
    Fleet.Sender old = fleet.add(400, false);
    old.stallMs = 300;
    addSenders(12);
    List<Published> results = resultsWithin(world, 10_000);
    assertWhole(results, GRACE_MS - 50, GRACE_MS + EARLY_MS);
    assertSources(results, 13, 1);
    old.dead = true;
    world.scheduler.runFor(3 * WINDOW_MS);
    assertWhole(resultsWithin(world, 6000), 0, EARLY_MS);
  }

  @RepeatedTest(SEEDS)
  void aLateSenderIsAwaitedButOnlyForTheGrace() {
    addSenders(12);
    fleet.senders.get(0).stallMs = 300;
    world.scheduler.runFor(WINDOW_MS);
    assertWhole(resultsWithin(world, 10_000), 250, 300 + EARLY_MS);

    fleet.senders.get(0).stallMs = 900;
    world.scheduler.runFor(2 * WINDOW_MS);
    List<Published> results = resultsWithin(world, 10_000);
    assertThat(results).allMatch(published -> published.lateMs() <= GRACE_MS + EARLY_MS);
    assertSources(results, 12, 1);
  }

  @RepeatedTest(SEEDS)
  void aLateSenderThatOwesNextToNothingIsAwaitedToo() {
    fleet.add(500, true).stallMs = 300;
    for (int i = 0; i < 24; i++) {
      fleet.add(2, true);
    }
    world.scheduler.runFor(3 * WINDOW_MS);
    assertWhole(resultsWithin(world, 6000), 250, 300 + EARLY_MS);
  }

  @RepeatedTest(3 * SEEDS)
  void throughOneFaultAtTheCloseNothingIsRedatedAndTheResultIsSoonOut() {
    addSenders(12);
    runUntilWindowEnd(world.scheduler.between(0, 400) - 350);
    Host host =
        world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + seed / 9) % world.hosts.size());
    Scenario.crashPauseOrCutOff(world, host, seed / 3 % 3);
    assertWhole(resultsWithin(world, 8000), 0, 1500);
  }

  /** A client that has lately seen slow receipts waits for seconds before it leaves its node. */
  @RepeatedTest(SEEDS)
  void aWindowWaitsForPunctualSendersThatAreSlowToLeaveAnIsolatedNode() {
    addSenders(12);
    runUntilWindowEnd(-1500);
    Host isolated = world.ownerOf(Context.RESULTS_LOG);
    Scenario.crashPauseOrCutOff(world, isolated, 2);
    for (int i = 0; i < 4; i++) {
      fleet.senders.get(i).source.strandAt(isolated, 2500 + 500L * i);
    }
    assertWhole(resultsWithin(world, 8000), 0, GRACE_MS + 3000);
  }

  @RepeatedTest(2)
  void sendersThatDiedWithANodeHoldAWindowForThreeSecondsAtMost() {
    addSenders(12);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), 0);
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);
    assertWhole(resultsWithin(world, 8000), 0, GRACE_MS + 3000 + EARLY_MS);
    assertWhole(resultsWithin(world, 4000), 0, GRACE_MS + EARLY_MS);
  }

  /** Nobody can tell them from senders that wait at that node. */
  @RepeatedTest(1)
  void sendersThatDiedAsANodeWasCutOffHoldAWindowForEightSecondsAtMost() {
    addSenders(12);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), 2);
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);
    assertWhole(resultsWithin(world, 13_000), 0, 8000 + EARLY_MS);
    assertWhole(resultsWithin(world, 8000), 0, GRACE_MS + 3000 + EARLY_MS);
    assertWhole(resultsWithin(world, 4000), 0, GRACE_MS + EARLY_MS);
  }

  @RepeatedTest(2)
  void sendersThatDiedAsANodeWasStoppedHoldAWindowForThreeSecondsAtMost() {
    addSenders(12);
    world.stop(world.ownerOf(Context.RESULTS_LOG), () -> {});
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);
    assertWhole(resultsWithin(world, 8000), 0, GRACE_MS + 3000 + EARLY_MS);
    assertWhole(resultsWithin(world, 4000), 0, GRACE_MS + EARLY_MS);
  }

  @RepeatedTest(2)
  void sendersThatDieInAHealthyClusterHoldAWindowOnlyForTheGrace() {
    addSenders(12);
    world.scheduler.runFor(6000);
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);
    assertWhole(resultsWithin(world, 8000), 0, GRACE_MS + EARLY_MS);
  }

  @RepeatedTest(SEEDS)
  void afterACrashOfAllEveryEventStillReachesItsOwnWindow() {
    addSenders(8);
    fleet.add(20, seed % 3 != 0);
    world.scheduler.runFor(WINDOW_MS + world.scheduler.between(0, WINDOW_MS));
    // As clients do, which pause for longer the longer an outage lasts.
    fleet.senders.forEach(sender -> sender.source.retryWithin(2000));
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(
        host ->
            world.scheduler.after(
                world.scheduler.between(12_000, 16_000), () -> world.start(host)));
    List<Published> results = resultsWithin(world, 30_000);
    assertWhole(results, 0, 25_000);
    assertThat(results.get(results.size() - 1).lateMs()).isLessThan(GRACE_MS + EARLY_MS);
  }

  @RepeatedTest(SEEDS)
  void sendersThatDiedInTheOutageAreNotAwaitedForLong() {
    addSenders(8);
    fleet.senders.subList(0, 4).forEach(sender -> sender.dead = true);
    world.hosts.forEach(host -> host.paused.lastFor(20_000));
    world.scheduler.runFor(26_000);
    assertThat(world.model.latest() + 2)
        .isGreaterThanOrEqualTo(world.plan.layout().windowOf(world.scheduler.timeOfDayMs()));
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  /** Every node starts again with this heap. */
  private void restartWithHeap(long bytes) {
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(host -> host.heap = new HeapShares(bytes));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    world.scheduler.runFor(10_000);
  }

  @RepeatedTest(2)
  void aWindowWaitsForEventsThatBackpressureHeldUp() {
    restartWithHeap(128 << 20);
    addSenders(32);
    // Otherwise a group that cannot keep up would move, and a takeover holds its windows too.
    world.metadata.down.lastFor(8000);
    runUntilWindowEnd(-200);
    world.hosts.forEach(host -> host.entryMs = 100);
    world.scheduler.after(2000, () -> world.hosts.forEach(host -> host.entryMs = 0));
    for (Fleet.Sender sender : fleet.senders) {
      Event event = new Event(sender.source.clockMs(), "m".repeat(128), "eu", 1);
      sender.source.send(Collections.nCopies(4000, event));
    }
    List<Published> results = resultsWithin(world, 8000);
    assertWhole(results, 0, 8000);
    assertThat(results.get(0).lateMs()).isGreaterThan(GRACE_MS + 2 * EARLY_MS);
  }

  @RepeatedTest(2)
  void overdueWindowsThatFillTheMemoryAreSealedSoThatSendersGoOn() {
    restartWithHeap(32 << 20);
    // Without watermarks, so that it is never done and its windows stay open.
    Source source = fleet.add(100, false).source;
    addSenders(4);
    BacklogScenariosTest.assertALargeBacklogIsSoonSaved(world, source);
  }

  /** It sends every 100 ms, with events that are dated so long before. */
  private void addTrickle(LongSupplier ageMs) {
    Source source = new Source(world, "trickle", "s", 0);
    source.retryWithin(200);
    world.scheduler.every(
        100,
        () -> {
          long timeMs = source.clockMs() - ageMs.getAsLong();
          source.send(
              IntStream.range(0, 8).mapToObj(i -> new Event(timeMs, "m" + i, "eu", 1)).toList());
        });
  }

  @RepeatedTest(SEEDS)
  void aSenderThatIsAlwaysLateExtendsNoWindowEvenAfterAnOutage() {
    addTrickle(() -> 3000);
    addSenders(8);
    assertThat(resultsWithin(world, 8000)).allMatch(one -> one.lateMs() <= GRACE_MS + EARLY_MS);
    runUntilWindowEnd(0);
    world.hosts.forEach(host -> host.paused.lastFor(400));
    assertThat(resultsWithin(world, 9000)).hasSize(5).allMatch(one -> one.lateMs() < 1300);
  }

  @RepeatedTest(SEEDS)
  void aSessionWithAMissingBatchIsAwaitedInEveryWindow() {
    addSenders(4);
    Source source = fleet.add(10, true).source;
    source.neverSaysWhatIsSettled();
    source.skip(1);
    world.scheduler.runFor(3 * WINDOW_MS);
    List<Published> results = resultsWithin(world, 6000);
    assertWhole(results, GRACE_MS - 50, GRACE_MS + EARLY_MS);
    assertSources(results, 5, 1);
  }

  @RepeatedTest(SEEDS)
  void aSenderThatPretendsToCatchUpExtendsAWindowOnlyInProportionToTheOutage() {
    AtomicLong ageMs = new AtomicLong();
    addTrickle(ageMs::get);
    addSenders(8);
    runUntilWindowEnd(0);
    ageMs.set(3000);
    world.hosts.forEach(host -> host.paused.lastFor(400));
    assertThat(resultsWithin(world, 9000)).hasSize(5).allMatch(one -> one.lateMs() < 3000);
  }

  @RepeatedTest(2)
  void threadsThatAreKeptBusyOnCrowdedProcessorsHoldAWindowForThreeSecondsAtMost() {
    List<Published> results = resultsAfterWorkDuring(host -> host.groupsHang.lastFor(2500));
    assertThat(results).isNotEmpty().allMatch(one -> one.lateMs() < GRACE_MS + 3000 + EARLY_MS);
  }

  @RepeatedTest(2)
  void aProcessThatIsStoppedInTheMiddleOfItsWorkWaitsForTheBacklog() {
    assertWhole(resultsAfterWorkDuring(host -> host.paused.lastFor(2500)), 0, 10_000);
  }

  /** The backlog of a punctual sender then arrives for four seconds. */
  private List<Published> resultsAfterWorkDuring(Consumer<Host> pause) {
    AtomicLong ageMs = new AtomicLong();
    addTrickle(ageMs::get);
    addSenders(8);
    world.scheduler.runFor(10_000);
    runUntilWindowEnd(-100);
    world.hosts.forEach(pause);
    world.hosts.forEach(host -> host.groupsWorkedMs += 300);
    for (long afterMs = 100; afterMs < 6500; afterMs += 100) {
      long age = afterMs;
      world.scheduler.after(afterMs, () -> ageMs.set(age));
    }
    world.scheduler.after(6500, () -> ageMs.set(0));
    return resultsWithin(world, 12_000);
  }

  @RepeatedTest(SEEDS)
  void aGroupThatWaitsForItsSendersIsNotMissing() {
    AtomicLong ageMs = new AtomicLong();
    addTrickle(ageMs::get);
    addSenders(8);
    runUntilWindowEnd(1000);
    world.hosts.forEach(host -> host.paused.lastFor(5000));
    // Its backlog comes in for longer than a silent group would be awaited.
    for (long afterMs = 5000; afterMs < 13_000; afterMs += 100) {
      long age = afterMs;
      world.scheduler.after(afterMs, () -> ageMs.set(age));
    }
    world.scheduler.after(13_000, () -> ageMs.set(0));
    List<Published> results = resultsWithin(world, 20_000);
    assertWhole(results, 0, 16_000);
    assertThat(results.get(0).lateMs()).isGreaterThan(11_000);
  }
}
