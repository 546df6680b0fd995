package dev.magpie.client;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.SimulatedHost.Node;
import dev.magpie.client.SimulatedHost.State;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timing of batches, retries and moves, in simulated time. */
class SenderTest {
  private static Refusal unavailable() {
    return Refusal.unavailable("no owner");
  }

  /** A client that is given node a, of three, and an event every 10 ms. */
  private static final class World {
    final SimulatedHost host = new SimulatedHost();
    final Node a = host.node("a");
    final Node b = host.node("b");
    final Node c = host.node("c");
    final Outbox outbox;
    final List<Outcome> outcomes = new ArrayList<>();
    final List<SentBatch> settled = new ArrayList<>();
    final Sender sender;
    long recorded;

    World(long seed, long intervalMs) {
      this(seed, intervalMs, List.of("a"), null);
    }

    World(long seed, long intervalMs, List<String> urls, @Nullable String clusterId) {
      this(seed, intervalMs, urls, clusterId, 1 << 20);
    }

    World(long seed, long intervalMs, List<String> urls, @Nullable String clusterId, long buffer) {
      outbox = new Outbox(buffer);
      BatchListener listener =
          (batch, outcome) -> {
            outcomes.add(outcome);
            settled.add(batch);
          };
      Settings settings =
          new Settings("s", "stamped:x", urls, clusterId, true, intervalMs, 600, listener);
      sender = new Sender(settings, host, outbox, new SplittableRandom(seed));
      sender.advance();
    }

    World() {
      this(1, 100);
    }

    void record(String region) {
      record(host.nowMs(), region);
    }

    void record(long timeMs, String region) {
      if (outbox.add(host.nowMs(), timeMs, "m", region, recorded++, false)
          == Outbox.Admission.STRAGGLER) {
        sender.straggled();
      }
    }

    void load(long durationMs) {
      for (long ms = 0; ms < durationMs; ms += 10) {
        record("r");
        host.run(10);
      }
    }

    void refuseAll(Refusal refusal) {
      host.nodes.values().forEach(node -> node.refuse = batch -> refusal);
    }

    void heal() {
      for (Node node : host.nodes.values()) {
        node.state = State.UP;
        node.refuse = batch -> null;
      }
    }

    int batches() {
      return a.batches + b.batches + c.batches;
    }

    List<Event> storedEvents() {
      return host.stored.values().stream().flatMap(s -> s.batch().events().stream()).toList();
    }

    long longestWaitMs() {
      return host.stored.values().stream()
          .mapToLong(stored -> stored.atMs() - stored.batch().earliestMs())
          .max()
          .orElseThrow();
    }

    /** When the cluster first heard that the events before this time were all sent. */
    long doneAtMs(long timeMs) {
      return host.stored.values().stream()
          .filter(stored -> stored.batch().retryInfo().watermarkMs() >= timeMs)
          .findFirst()
          .orElseThrow()
          .atMs();
    }

    void assertWatermarksHoldFor(long endMs) {
      assertThat(host.stored.values())
          .filteredOn(stored -> stored.batch().earliestMs() < endMs)
          .allMatch(stored -> stored.atMs() <= doneAtMs(endMs));
    }

    void assertAllSavedOnce() {
      host.run(30_000);
      assertThat(storedEvents().stream().map(Event::latencyUs).sorted().toList())
          .isEqualTo(LongStream.range(0, recorded).boxed().toList());
      assertThat(sender.stats().saved()).isEqualTo(recorded);
      assertThat(sender.stats().bufferedBytes()).isZero();
      assertThat(host.openLinks()).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void anAddressThatHasPassedToAnotherClusterGetsNoEvents() {
    for (long seed = 0; seed < 20; seed++) {
      World world = new World(seed, 100);
      world.load(1_000);
      // The client was given a, and has learnt b and c from it.
      world.a.hint = "b";
      world.b.cluster = "theirs";
      world.load(5_000);
      world.host.kill("a");
      world.host.kill("c");
      world.load(5_000);
      world.a.cluster = "theirs";
      world.a.state = State.UP;
      int beforeItPassed = world.a.batches;
      world.load(5_000);

      world.heal();

      world.assertAllSavedOnce();
      assertThat(world.b.batches).isZero();
      assertThat(world.a.batches).isEqualTo(beforeItPassed);
    }
  }

  @Test
  void restoredFormerVotersGetNoEventsFromAClientThatHeardOfAHandoverOnItsLink() {
    for (long seed = 0; seed < 20; seed++) {
      World world = new World(seed, 100);
      world.load(1_000);
      world.host.raiseGeneration("a");
      world.load(1_000);
      world.host.kill("a");
      world.load(5_000);

      assertThat(world.b.connections + world.c.connections).isPositive();
      world.heal();

      world.assertAllSavedOnce();
      assertThat(world.b.batches + world.c.batches).isZero();
    }
  }

  @Test
  void aNodeThatLagsBehindAHandoverGetsTheEventsOnceItHasCaughtUp() {
    World world = new World();
    world.load(1_000);
    world.host.raiseGeneration("a");
    world.load(1_000);
    world.host.kill("a");
    world.load(2_000);

    world.host.raiseGeneration("b");

    world.assertAllSavedOnce();
    assertThat(world.b.batches).isPositive();
  }

  @Test
  void aHealthyClusterGetsTenBatchesASecondAndNoRetry() {
    World world = new World();
    world.a.roundTripMs = 80;
    // Past the extra cuts that follow the greeting and a window's end.
    world.host.run(100);
    world.load(9_000);
    world.assertAllSavedOnce();
    // And one without events for each of the three windows that have ended since.
    assertThat(world.a.batches - 3).isBetween(87, 92);
    assertThat(world.sender.stats().retries() + world.sender.stats().moves()).isZero();
    assertThat(world.host.stored.values())
        .allMatch(s -> s.batch().id().sequence() - s.batch().settledBelow() <= 1);
  }

  @Test
  void aSlowClusterGetsFewerBatchesButAWindowsLastEventsAtOnce() {
    World world = new World();
    world.host.nodes.values().forEach(node -> node.saveMs = 550);
    world.load(30_000);
    world.assertAllSavedOnce();
    assertThat(world.batches()).isBetween(90, 150);
    assertThat(world.host.stored.values())
        .filteredOn(stored -> stored.batch().size() > 0)
        .allMatch(
            stored -> stored.atMs() < (stored.batch().earliestMs() / 10_000 + 1) * 10_000 + 25);
  }

  @Test
  void aWindowsEndCutsABatch() {
    World world = new World(1, 3_600_000);
    world.load(25_000);
    assertThat(world.host.stored.values())
        .filteredOn(stored -> stored.atMs() > 9_000)
        .extracting(stored -> stored.atMs() / 25 * 25)
        .containsExactly(10_000L, 20_000L);
  }

  @Test
  void aFleetSpreadsItsBatchesOverTheIntervalAndEndsEachWindowTogether() {
    int[] byPhase = new int[5];
    for (int seed = 0; seed < 500; seed++) {
      World world = new World(seed, 500);
      world.load(12_000);
      List<Long> times = world.host.stored.values().stream().map(s -> s.atMs() - 1).toList();
      byPhase[(int) (times.get(5) % 500 / 100)]++;
      assertThat(times).filteredOn(ms -> ms >= 10_010 && ms <= 10_030).hasSize(1);
      for (int i = 3; i < times.size(); i++) {
        assertThat(times.get(i) - times.get(i - 1)).isBetween(50L, 550L);
      }
    }
    assertThat(IntStream.of(byPhase)).allMatch(clients -> clients > 70 && clients < 130);
  }

  @Test
  void aFleetFindsTheMomentBeforeTheBeatAndFindsItAgainWhenTheClocksPart() {
    int[] byBeat = new int[5];
    for (int seed = 0; seed < 200; seed++) {
      World world = new World(seed, 500);
      world.a.flushEveryMs = 50;
      for (long driftMs : new long[] {0, 37}) {
        world.host.clusterAheadMs += driftMs;
        world.load(29_000);
        long arrivalMs = lastArrivalMs(world) + world.host.clusterAheadMs;
        assertThat(Math.floorMod(-arrivalMs, 100)).as("ms before the beat").isBetween(0, 24);
        world.load(1000);
      }
      byBeat[(int) (lastArrivalMs(world) % 500 / 100)]++;
      List<Long> times = world.host.stored.values().stream().map(s -> s.atMs()).toList();
      for (int i = 1; i < times.size(); i++) {
        assertThat(times.get(i) - times.get(i - 1)).isLessThanOrEqualTo(550);
      }
    }
    assertThat(IntStream.of(byBeat)).allMatch(clients -> clients > 20 && clients < 60);
  }

  @ParameterizedTest
  @CsvSource({"2, 35, 20", "30, 15, 50"})
  void aFleetThatCannotGetPromptReceiptsStaysSpreadOutAndSendsHardlyMore(
      long roundTripMs, long saveMs, int mostAtOneMoment) {
    int[] byMoment = new int[10];
    long batches = 0;
    for (int seed = 0; seed < 100; seed++) {
      World world = new World(seed, 500);
      world.a.flushEveryMs = 50;
      world.a.roundTripMs = roundTripMs;
      world.a.saveMs = saveMs;
      world.load(59_000);
      byMoment[(int) (lastArrivalMs(world) % 100 / 10)]++;
      batches += world.host.stored.size();
    }

    assertThat(IntStream.of(byMoment)).allMatch(clients -> clients < mostAtOneMoment);
    assertThat(batches).isLessThan(100 * (118 + 6) * 102 / 100);
  }

  @Test
  void aLongerIntervalLeavesTheLastBatchOfAWindowSmallAndTheCloseQuiet() {
    long[] eventsByHalfSecond = new long[20];
    long batches = 0;
    for (int seed = 0; seed < 200; seed++) {
      World world = new World(seed, 500);
      world.a.wishedIntervalMs = 2000;
      world.sender.advance();
      while (world.host.nowMs() < 20_100) {
        world.record(world.host.nowMs(), "r");
        world.record(world.host.nowMs(), "r");
        world.host.run(1);
      }
      for (var stored : world.host.stored.values()) {
        if (stored.atMs() >= 20_000) {
          assertThat(stored.batch().earliestMs()).isGreaterThanOrEqualTo(19_450);
        } else if (stored.atMs() > 10_035) {
          assertThat(stored.atMs()).isGreaterThanOrEqualTo(11_000);
          assertThat(stored.atMs() - stored.batch().earliestMs()).isLessThan(3000);
          eventsByHalfSecond[(int) (stored.atMs() - 10_000) / 500] += stored.batch().size();
          batches++;
        }
      }
    }

    assertThat(batches).isLessThan(200 * 8);
    assertThat(Arrays.stream(eventsByHalfSecond).max().orElseThrow()).isLessThan(200 * 1700);
    assertThat(eventsByHalfSecond[18] + eventsByHalfSecond[19]).isLessThan(200 * 2600);
    assertThat(eventsByHalfSecond[16] + eventsByHalfSecond[17]).isLessThan(200 * 2200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2000, 4000})
  void aBatchTellsHowMuchLongerItsEventsMayHaveWaitedAtTheNodesWish(int wishedMs) {
    long mostBeyondMs = Long.MIN_VALUE;
    for (int seed = 0; seed < 50; seed++) {
      World world = new World(seed, 500);
      world.a.wishedIntervalMs = wishedMs;
      world.load(30_100);
      for (SentBatch batch : world.settled) {
        long waitedMs = batch.firstSentMs - batch.earliestMs();
        mostBeyondMs = Math.max(mostBeyondMs, waitedMs - batch.askedWaitMs());
      }
    }
    assertThat(mostBeyondMs).isBetween(400L, 550L);
  }

  @Test
  void aClientWithFewEventsKeepsALongerIntervalUntilTheWindowsEnd() {
    for (int seed = 0; seed < 50; seed++) {
      World world = new World(seed, 500);
      world.a.wishedIntervalMs = 2000;
      world.load(20_100);
      assertThat(world.host.stored.values())
          .filteredOn(stored -> stored.atMs() > 10_035 && stored.atMs() < 20_000)
          .hasSizeBetween(4, 5);
    }
  }

  @Test
  void aFleetThatIsAskedForALongerIntervalSendsOnlyInTheSecondHalfOfEachBeat() {
    for (int seed = 0; seed < 50; seed++) {
      World world = new World(seed, 500);
      world.a.wishedIntervalMs = 1000;
      world.load(9_000);
      assertThat(world.host.stored.values())
          .filteredOn(stored -> stored.atMs() > 2000)
          .hasSizeBetween(7, 8)
          .allMatch(stored -> stored.atMs() % 100 >= 60 && stored.atMs() % 100 <= 82);
    }
  }

  @Test
  void aWakeUpThatIsAMomentEarlyByTheWallClockCutsNoSecondBatchAtTheWindowsEnd() {
    for (int seed = 0; seed < 50; seed++) {
      Rhythm rhythm = new Rhythm(500, new SplittableRandom(seed));
      rhythm.learnWindow(10_000);
      long cutMs = rhythm.nextCutMs(10_000, 10_000);
      assertThat(cutMs).isBetween(10_010L, 10_030L);
      assertThat(rhythm.nextCutMs(cutMs, cutMs - 1) - cutMs).isGreaterThanOrEqualTo(50);
    }
  }

  private static long lastArrivalMs(World world) {
    return world.host.stored.values().stream().mapToLong(s -> s.atMs()).max().orElseThrow();
  }

  @Test
  void eventsThatAreRecordedAfterTheirWindowsEndDoNotWaitForTheInterval() {
    for (int lagMs = 40; lagMs <= 350; lagMs += 10) {
      World world = new World(lagMs, 5_000);
      world.host.run(9_000);
      while (world.host.nowMs() < 12_000) {
        world.record(world.host.nowMs() - lagMs, "r");
        world.host.run(1);
      }
      world.assertAllSavedOnce();
      long sentByMs = 10_015 + lagMs * 6L / 5;
      assertThat(world.host.stored.values())
          .hasSizeLessThan(18)
          .filteredOn(stored -> stored.batch().earliestMs() < 10_000)
          .allMatch(stored -> stored.atMs() <= sentByMs);
    }
  }

  @Test
  void eachWindowEndsWithAWatermarkEvenIfThereAreNoEvents() {
    World world = new World(1, 500);
    world.load(12_000);
    int told = world.outcomes.size();
    world.host.run(30_000);
    for (long endMs = 10_000; endMs <= 40_000; endMs += 10_000) {
      assertThat(world.doneAtMs(endMs) - endMs).isBetween(10L, 31L);
      world.assertWatermarksHoldFor(endMs);
    }
    assertThat(world.host.stored.values()).filteredOn(one -> one.batch().size() == 0).hasSize(3);
    assertThat(world.outcomes).hasSizeLessThanOrEqualTo(told + 1);
  }

  @Test
  void theWatermarkWaitsForAnApplicationThatRecordsOutOfOrder() {
    for (int lagMs = 20; lagMs <= 320; lagMs += 20) {
      World world = new World(lagMs, 500);
      while (world.host.nowMs() < 12_000) {
        world.record(world.host.nowMs() - lagMs, "r");
        world.record("r");
        world.host.run(1);
      }
      world.assertWatermarksHoldFor(10_000);
      assertThat(world.doneAtMs(10_000)).isLessThan(10_025 + lagMs * 6L / 5);
    }
  }

  @Test
  void theWatermarkWaitsForABusyApplicationThatIsHeldUp() {
    World world = new World(1, 500);
    for (long timeMs = 0; timeMs < 22_000; timeMs++) {
      world.host.run(timeMs == 9_960 ? 200 : Math.max(0, timeMs - world.host.nowMs()));
      world.record(timeMs, "r");
    }
    world.assertWatermarksHoldFor(10_000);
    assertThat(world.doneAtMs(20_000)).isLessThanOrEqualTo(20_031);
  }

  @Test
  void anEarlierHoldUpDoesNotDelayTheWatermarkOfAnApplicationThatRecordsInOrder() {
    World world = new World(1, 100);
    for (long timeMs = 0; timeMs < 12_000; timeMs++) {
      long lagMs = timeMs < 9_500 ? 300 : 0;
      world.host.run(Math.max(0, timeMs + lagMs + timeMs / 9_000 * lagMs - world.host.nowMs()));
      world.record(timeMs, "r");
    }
    world.assertWatermarksHoldFor(10_000);
    assertThat(world.doneAtMs(10_000)).isLessThan(10_150);
  }

  @Test
  void theWatermarkTrailsAnApplicationThatRecordsSecondsLate() {
    for (long everyMs : List.of(10L, 700L, 3_100L)) {
      for (long intervalMs : List.of(500L, 60_000L)) {
        World world = new World(everyMs, intervalMs);
        world.host.run(3_000);
        while (world.host.nowMs() < 45_000) {
          world.record(world.host.nowMs() - 2_500, "r");
          world.host.run(everyMs);
        }
        for (long endMs = 10_000; endMs <= 40_000; endMs += 10_000) {
          world.assertWatermarksHoldFor(endMs);
          assertThat(world.doneAtMs(endMs) - endMs).isBetween(2_500L, 2_750L);
        }
      }
    }
  }

  @Test
  void theWatermarkTrailsTheLateEventsAmongPunctualOnes() {
    World world = new World(1, 500);
    world.host.run(3_000);
    while (world.host.nowMs() < 45_000) {
      world.record(world.host.nowMs() - 2_500, "r");
      world.load(900);
    }
    LongStream.of(10_000, 20_000, 30_000, 40_000).forEach(world::assertWatermarksHoldFor);
  }

  @Test
  void theWatermarkTrailsAnApplicationThatRecordsSevenSecondsOfEventsAtATime() {
    World world = new World(1, 500);
    for (long timeMs = 0; timeMs < 49_000; timeMs += 100) {
      world.host.run(timeMs % 7_000 == 0 ? 7_000 : 0);
      world.record(timeMs, "r");
    }
    world.host.run(1_000);
    LongStream.of(10_000, 20_000, 30_000, 40_000).forEach(world::assertWatermarksHoldFor);
  }

  @Test
  void theWatermarkWaitsForTheEventsThatFellDueWhileTheProcessStoodStill() {
    World world = new World(1, 500);
    world.load(8_000);
    world.host.freeze(4_000);
    // The client's thread is the first to run again.
    world.host.run(20);
    LongStream.range(800, 1_202).forEach(tick -> world.record(10 * tick, "r"));
    world.load(1_000);
    world.assertWatermarksHoldFor(10_000);
  }

  @Test
  void theWatermarkDoesNotPassWhatTheApplicationSaysItHasRecorded() {
    World world = new World(1, 500);
    world.load(8_000);
    world.host.recordedUntilMs = 8_000;
    world.host.run(5_000);
    LongStream.range(800, 1_300).forEach(tick -> world.record(10 * tick, "r"));
    world.host.recordedUntilMs = 13_000;
    world.host.run(1_000);
    world.assertWatermarksHoldFor(10_000);
  }

  @Test
  void slowReceiptsDoNotPutOffTheCutThatBringsALateWatermark() {
    for (int seed = 0; seed < 50; seed++) {
      World world = new World(seed, 500);
      world.a.wishedIntervalMs = 2000;
      world.load(19_000);
      world.a.saveMs = 700;
      world.a.heldEveryMs = 100;
      world.host.recordedUntilMs = 19_990;
      world.load(1_500);
      world.host.recordedUntilMs = Long.MAX_VALUE;
      world.load(4_000);
      assertThat(world.doneAtMs(20_000)).isBetween(20_500L, 20_710L);
    }
  }

  @Test
  void oneVeryOldEventHoldsTheWatermarkBackForAMinuteAtMost() {
    World world = new World(1, 500);
    world.load(1_000);
    world.record(-86_400_000, "r");
    world.load(70_000);
    assertThat(world.doneAtMs(70_000)).isLessThanOrEqualTo(70_031);
  }

  @Test
  void droppedEventsLeaveAGapThatStaysOpenForAMinute() {
    World world = new World(1, 500, List.of("a"), null, 2_000);
    world.load(1_000);
    world.refuseAll(Refusal.overloaded("busy"));
    while (world.sender.stats().dropped() == 0) {
      world.load(10);
    }
    long firstDroppedMs = world.host.nowMs() - 10;
    world.load(20_000);
    world.heal();
    long healedMs = world.host.nowMs();
    world.load(70_000);

    long gap =
        LongStream.iterate(0, next -> next + 1)
            .filter(sequence -> !world.host.stored.containsKey(sequence))
            .findFirst()
            .orElseThrow();
    assertThat(world.host.stored).containsKey(gap + 1);
    for (SimulatedHost.Stored stored : world.host.stored.values()) {
      Batch batch = stored.batch();
      if (batch.id().sequence() < gap) {
        assertThat(batch.retryInfo().watermarkMs()).isLessThanOrEqualTo(firstDroppedMs);
      } else if (stored.atMs() < healedMs + Gaps.OPEN_MS) {
        assertThat(batch.settledBelow()).isLessThanOrEqualTo(gap);
      }
    }
    assertThat(world.host.stored.values()).anyMatch(one -> one.batch().settledBelow() > gap);
  }

  @Test
  void aBusyClientSendsMostOfAWindowsLastEventsBeforeItsEnd() {
    for (long seed = 0; seed < 30; seed++) {
      World world = new World(seed, 500);
      while (world.host.nowMs() < 11_000) {
        world.record("r");
        world.record("r");
        world.host.run(1);
      }
      assertThat(world.host.stored.values())
          .hasSizeLessThanOrEqualTo(26)
          .filteredOn(stored -> stored.atMs() > 10_000)
          .allMatch(stored -> stored.batch().earliestMs() >= 9_770);
    }
  }

  @Test
  void aBacklogsWatermarksAreTrueOfItsLaterBatches() {
    World world = new World(1, 500);
    world.load(1_000);
    world.refuseAll(Refusal.overloaded("busy"));
    while (world.host.nowMs() < 25_000) {
      world.record("r");
      world.record("r");
      world.host.run(1);
    }
    world.heal();
    world.assertAllSavedOnce();
    long markMs = Long.MIN_VALUE;
    for (SimulatedHost.Stored stored : world.host.stored.values()) {
      assertThat(stored.batch().earliestMs()).isGreaterThanOrEqualTo(markMs);
      markMs = stored.batch().retryInfo().watermarkMs();
    }
  }

  @Test
  void aClientThatClosesIsNotAwaitedAgain() {
    World world = new World(1, 500);
    world.load(1_000);
    world.host.run(1_000);
    world.outbox.close();
    world.sender.sendNow();
    assertThat(world.doneAtMs(Long.MAX_VALUE)).isEqualTo(2_001);
  }

  @Test
  void aPausedNodeIsLeftAndAHintBackToItIgnored() {
    World world = new World();
    world.b.hint = "a";
    world.c.hint = "a";
    world.load(1_000);
    world.a.state = State.PAUSED;
    world.load(4_000);
    assertThat(world.a.connections).isEqualTo(1);
    assertThat(world.longestWaitMs()).isBetween(600L, 720L);

    world.load(20_000);
    assertThat(world.sender.stats().moves()).isEqualTo(1);
    assertThat(world.longestWaitMs()).isLessThanOrEqualTo(720);
    world.heal();
    world.load(20_000);
    assertThat(world.sender.stats().moves()).isEqualTo(2);
    world.assertAllSavedOnce();
  }

  /** The others have to ask it too, so their receipts are no sooner. */
  @Test
  void anOwnerThatWasOnlySlowIsReturnedToWithTheNextHint() {
    World world = new World();
    world.b.hint = "a";
    world.c.hint = "a";
    world.load(1_000);
    world.host.nodes.values().forEach(node -> node.saveMs = 750);
    world.load(1_000);
    assertThat(world.sender.node()).get().isNotEqualTo("a");

    world.load(2_900);
    assertThat(world.sender.node()).contains("a");
    world.load(20_000);
    assertThat(world.sender.stats().moves()).isEqualTo(2);
  }

  @Test
  void anOwnerThatStallsNowAndThenIsNeverShunnedForLong() {
    World world = new World();
    world.b.hint = "a";
    world.c.hint = "a";
    for (int stall = 0; stall < 5; stall++) {
      world.load(10_000);
      assertThat(world.sender.node()).contains("a");
      world.a.state = State.PAUSED;
      world.load(1_000);
      assertThat(world.sender.node()).get().isNotEqualTo("a");
      world.a.state = State.UP;
    }
  }

  @Test
  void aClientThatSlowReceiptsMadePatientLeavesASilentNodeWhileItsWindowWaits() {
    World world = new World();
    world.a.saveMs = 3_500;
    world.b.state = State.DEAD;
    world.c.state = State.DEAD;
    world.load(18_000);
    world.heal();
    world.a.state = State.PAUSED;
    world.load(4_200);
    assertThat(world.sender.node()).isNotEqualTo(Optional.of("a"));
  }

  /** As behind a very slow link, where a client that kept moving would never hear an answer. */
  @Test
  void aClientGetsItsReceiptsWhereEachTakesTwelveSeconds() {
    World world = new World();
    for (long saveMs : List.of(3_000L, 6_000L, 12_000L)) {
      world.host.nodes.values().forEach(node -> node.saveMs = saveMs);
      world.load(30_000);
    }
    long saved = world.sender.stats().saved();
    world.load(60_000);
    assertThat(world.sender.stats().saved()).isGreaterThan(saved);
  }

  @Test
  void aClientGetsItsReceiptsWhenTheySuddenlyTakeTwelveSeconds() {
    World world = new World();
    world.load(1_000);
    world.host.nodes.values().forEach(node -> node.saveMs = 12_000);
    world.load(30_000);
    assertThat(world.sender.stats().saved()).isGreaterThan(world.recorded / 4);
  }

  /** A window waits 4.5 s for a sender, so no node may have more of that, however many failed. */
  @Test
  void aClientThatHasTimedOutAgainAndAgainStillLooksElsewhereWhileItsWindowWaits() {
    for (State others : List.of(State.DEAD, State.UP)) {
      World world = new World();
      world.host.nodes.values().forEach(node -> node.saveMs = 1_000);
      world.load(18_000);
      world.host.nodes.values().forEach(node -> node.saveMs = 3_600_000);
      world.b.state = others;
      world.c.state = others;
      for (int waits = 0; waits < 10; waits++) {
        int before = world.a.connections + world.b.connections + world.c.connections;
        world.load(waits == 0 ? 5_500 : 4_500);
        assertThat(world.a.connections + world.b.connections + world.c.connections)
            .isGreaterThan(before);
        assertThat(world.host.openLinks()).isLessThanOrEqualTo(4);
      }
    }
  }

  @Test
  void aClientThatIsToldItsClusterSendsNothingToAnotherThatGreetsFirst() {
    for (int seed = 0; seed < 10; seed++) {
      World world = new World(seed, 100, List.of("a", "b", "c"), "theirs");
      world.host.kill("c");
      world.load(1_000);
      world.c.cluster = "theirs";
      world.c.state = State.UP;
      world.load(1_000);
      world.assertAllSavedOnce();
      assertThat(world.a.batches + world.b.batches).isZero();
    }
  }

  @Test
  void noNewWatermarkOvertakesTheBatchesThatAreSentAgain() {
    for (long pausedMs = 4_000; pausedMs < 7_000; pausedMs += 200) {
      World world = new World();
      world.host.nodes.values().forEach(node -> node.saveMs = 300);
      world.load(pausedMs);
      world.host.nodes.values().forEach(node -> node.state = State.PAUSED);
      world.load(3_500);
      world.b.state = State.UP;
      world.c.state = State.UP;
      world.load(10_000);
      long lastEventMs =
          world.host.stored.values().stream()
              .filter(stored -> stored.batch().size() > 0 && stored.batch().earliestMs() < 10_000)
              .mapToLong(SimulatedHost.Stored::atMs)
              .max()
              .orElseThrow();
      assertThat(world.host.stored.values())
          .filteredOn(stored -> stored.batch().retryInfo().watermarkMs() >= 10_000)
          .isNotEmpty()
          .allMatch(stored -> stored.atMs() >= lastEventMs);
    }
  }

  /**
   * While one of its groups is down, each batch is refused, and yet the others save their parts.
   */
  @Test
  void newBatchesGoOutWhileOldOnesAreRefused() {
    World world = new World();
    world.load(1_000);
    List<Long> offeredMs = new ArrayList<>();
    for (Node node : world.host.nodes.values()) {
      node.refuse =
          batch -> {
            offeredMs.add(batch.latestMs());
            return unavailable();
          };
    }
    world.load(19_400);
    assertThat(offeredMs).anyMatch(timeMs -> timeMs >= 19_900);
  }

  @Test
  void aNodeThatAnswersAgainEndsTheSearchForAnother() {
    World world = new World();
    world.load(1_000);
    world.b.state = State.PAUSED;
    world.c.state = State.PAUSED;
    world.a.saveMs = 1_000;
    world.load(3_000);
    int connections = world.b.connections + world.c.connections;
    assertThat(connections).isPositive();
    world.load(60_000);
    assertThat(world.b.connections + world.c.connections).isEqualTo(connections);
    assertThat(world.sender.stats().moves()).isZero();
    world.assertAllSavedOnce();
  }

  @Test
  void aNodeThatIsSlowToGreetIsNotHungUpOn() {
    World world = new World();
    world.load(1_000);
    world.b.roundTripMs = 1_500;
    world.c.roundTripMs = 1_500;
    world.host.kill("a");
    world.load(3_500);
    assertThat(world.sender.stats().moves()).isOne();
  }

  @Test
  void aKilledNodeIsLeftAtOnce() {
    World world = new World();
    world.load(1_000);
    world.host.kill("a");
    world.load(1_000);
    world.assertAllSavedOnce();
    assertThat(world.longestWaitMs()).isLessThan(160);
  }

  @Test
  void eventsReachANewOwnerWithinItsGrace() {
    for (int seed = 0; seed < 300; seed++) {
      World world = new World(seed, 100);
      long roundTripMs = seed % 3 == 0 ? 80 : 2;
      world.host.nodes.values().forEach(node -> node.roundTripMs = roundTripMs);
      world.load(2_000);
      world.refuseAll(unavailable());
      world.a.state = State.PAUSED;
      if (seed % 2 == 0) {
        world.host.kill("a");
      }
      world.load(700 + seed * 2L);
      world.b.refuse = batch -> null;
      world.c.refuse = batch -> null;
      long beforeTakeover = world.recorded;
      world.load(500);
      assertThat(world.storedEvents())
          .as("seed %d", seed)
          .filteredOn(event -> event.latencyUs() < beforeTakeover)
          .hasSize((int) beforeTakeover);
    }
  }

  @Test
  void aNodeThatKeepsRefusingIsLeft() {
    World world = new World();
    world.a.refuse = batch -> unavailable();
    world.load(3_000);
    world.assertAllSavedOnce();
    assertThat(world.longestWaitMs()).isLessThan(750);
  }

  @Test
  void aLongOutageCausesNoStorm() {
    World world = new World();
    world.refuseAll(unavailable());
    world.load(60_000);
    assertThat(world.batches()).isLessThan(1_000);
    world.heal();
    world.assertAllSavedOnce();
  }

  @Test
  void anOverloadedNodeGetsLessAndIsNotLeft() {
    World world = new World();
    world.refuseAll(Refusal.overloaded("busy"));
    world.load(15_000);
    assertThat(world.batches()).isLessThan(50);
    assertThat(world.sender.stats().moves()).isZero();
    world.heal();
    world.assertAllSavedOnce();
  }

  @Test
  void theTimeoutAdaptsToASlowCluster() {
    World world = new World();
    world.host.nodes.values().forEach(node -> node.saveMs = 3_000);
    for (int i = 0; i < 50; i++) {
      world.record("r");
      world.host.run(4_000);
    }
    world.assertAllSavedOnce();
    assertThat(world.sender.stats().moves()).isLessThanOrEqualTo(3);
  }

  @Test
  void theClientsOwnPauseIsNotBlamedOnTheNode() {
    for (int offsetMs = 0; offsetMs < 100; offsetMs += 10) {
      World world = new World();
      world.a.saveMs = 250;
      world.load(1_000 + offsetMs);
      world.host.freeze(5_000);
      world.load(1_000);
      assertThat(world.b.connections + world.c.connections).isZero();
    }
  }

  @Test
  void hintsThatDisagreeDoNotMakeItFlap() {
    World world = new World();
    world.a.hint = "b";
    world.b.hint = "a";
    world.host.nodes.values().forEach(node -> node.saveMs = 250);
    world.load(10_000);
    world.host.run(1_000);
    assertThat(world.sender.stats().moves()).isBetween(1L, 6L);
    world.assertAllSavedOnce();
  }

  @Test
  void oneStuckBatchHoldsTheSequencesBack() {
    World world = new World(1, 10);
    world
        .host
        .nodes
        .values()
        .forEach(n -> n.refuse = b -> b.id().sequence() == 3 ? unavailable() : null);
    world.load(15_000);
    assertThat(world.host.stored).hasSize(3 + Sequences.MAX_UNSETTLED - 1);
    world.heal();
    world.assertAllSavedOnce();
  }

  @Test
  void aBadRegionLosesOnlyItsOwnEvents() {
    World world = new World();
    world.a.refuse = b -> b.regions().contains("bad") ? Refusal.invalid("region", "is new") : null;
    List.of("r", "bad", "q", "r", "bad").forEach(world::record);
    CompletableFuture<ClientStats> flushed = world.sender.whenSettled();
    world.sender.sendNow();
    world.host.run(1_000);
    assertThat(flushed).isCompletedWithValue(new ClientStats(3, 0, 0, 0, 0, 2, 0, 0, 0, 0));
    assertThat(world.storedEvents())
        .extracting(Event::latencyUs)
        .containsExactlyInAnyOrder(0L, 2L, 3L);
  }

  @Test
  void aBadRegionLosesOnlyItsOwnEventsAlsoInARetryThatTheNodeHasWithdrawn() {
    World world = new World();
    world.refuseAll(Refusal.overloaded("busy"));
    List.of("r", "bad", "q").forEach(world::record);
    world.host.run(1_000);
    Refusal withdrawn = new Refusal(Refusal.INVALID, Batch.WITHDRAWN_REGIONS, "'bad' is new");
    for (Node node : world.host.nodes.values()) {
      node.refuse = batch -> batch.regions().contains("bad") ? withdrawn : null;
    }
    world.host.run(10_000);
    assertThat(world.storedEvents()).extracting(Event::region).containsExactlyInAnyOrder("r", "q");
    assertThat(world.sender.stats().refused()).isOne();
  }

  @Test
  void aRetryThatFindsItsBatchWhollyWithdrawnIsSentAgainUnderANewSequence() {
    World world = new World();
    world.refuseAll(Refusal.overloaded("busy"));
    List.of("r", "q").forEach(world::record);
    world.host.run(1_000);
    Refusal withdrawn = new Refusal(Refusal.TOO_OLD, Batch.WITHDRAWN, "the batch was withdrawn");
    for (Node node : world.host.nodes.values()) {
      node.refuse = batch -> batch.size() == 2 ? withdrawn : null;
    }
    world.host.run(10_000);
    assertThat(world.storedEvents()).extracting(Event::region).containsExactlyInAnyOrder("r", "q");
    assertThat(world.sender.stats().lost()).isZero();
  }

  @Test
  void ofABatchThatIsSavedInPartOnlyTheWithdrawnEventsAreSentAgain() {
    World world = new World();
    PartialReceipt partial = new PartialReceipt(List.of(0, 2), new Receipt(1, List.of()));
    Refusal inPart = Refusal.conflict("the batch was withdrawn").with(partial);
    for (Node node : world.host.nodes.values()) {
      node.refuse = batch -> batch.size() == 3 ? inPart : null;
    }
    List.of("r", "saved", "q").forEach(world::record);
    world.host.run(10_000);
    assertThat(world.storedEvents()).extracting(Event::region).containsExactlyInAnyOrder("r", "q");
    assertThat(world.sender.stats().saved()).isEqualTo(3);
    assertThat(world.sender.stats().lost()).isZero();
  }

  @Test
  void aRefusedRetryIsNotSentAgainUnderANewSequence() {
    World world = new World();
    world.a.saveMs = 60_000;
    world.b.refuse = batch -> Refusal.invalid("region", "was retired meanwhile");
    world.c.refuse = world.b.refuse;
    List.of("r", "q").forEach(world::record);
    world.host.run(5_000);
    assertThat(world.outcomes).singleElement().isInstanceOf(Outcome.Unknown.class);
    assertThat(world.sender.stats().unknown()).isEqualTo(2);
  }

  /** The host demands that every try has the same bytes, and so the same stamp. */
  @Test
  void batchesAreStampedWithTheClustersTimeAndNotTheClients() {
    World world = new World();
    world.load(5_000);
    world.host.kill("a");
    world.load(5_000);

    assertThat(world.host.stored.values())
        .isNotEmpty()
        .allSatisfy(
            stored -> {
              assertThat(stored.batch().retryInfo().stamped()).isTrue();
              assertThat(stored.batch().retryInfo().madeMs() - world.host.clusterAheadMs)
                  .isBetween(stored.atMs() - 1_000, stored.atMs());
            });
  }

  /** The monotonic clock of a machine stands still while it is suspended. */
  @Test
  void aClientWhoseStampsAreRefusedLearnsTheTimeAgain() {
    World world = new World();
    world.load(1_000);
    world.host.clusterAheadMs += 86_400_000;
    Refusal tooOld = new Refusal(Refusal.TOO_OLD, Batch.STAMP, "too old");
    long forgottenBelowMs = world.host.clusterTimeMs() - 3_600_000;
    world
        .host
        .nodes
        .values()
        .forEach(
            node ->
                node.refuse =
                    batch -> batch.retryInfo().madeMs() < forgottenBelowMs ? tooOld : null);
    world.load(5_000);
    world.host.run(1_000);

    ClientStats stats = world.sender.stats();
    assertThat(stats.unknown()).isBetween(1L, 20L);
    assertThat(stats.saved() + stats.unknown()).isEqualTo(world.recorded);
  }

  @Test
  void aBatchThatIsTooLargeIsHalvedUntilItFits() {
    World world = new World();
    Refusal tooLarge = new Refusal(Refusal.TOO_LARGE, "events", "too large");
    world.a.refuse = batch -> batch.size() > 2 ? tooLarge : null;

    world.load(1000);

    world.assertAllSavedOnce();
    assertThat(world.outcomes).hasAtLeastOneElementOfType(Outcome.Split.class);
  }

  @Test
  void aBatchThatIsTooLargeIsCalledSettledOnlyAfterItsHalves() {
    World world = new World();
    Refusal tooLarge = new Refusal(Refusal.TOO_LARGE, "events", "too large");
    List<Long> settledBelow = new ArrayList<>();
    world.a.refuse =
        batch -> {
          settledBelow.add(batch.settledBelow());
          return batch.id().sequence() == 0 ? tooLarge : null;
        };

    world.record("r");
    world.record("r");
    world.host.run(300);

    assertThat(settledBelow).startsWith(0L, 0L, 0L).anyMatch(below -> below >= 3);
    world.assertAllSavedOnce();
  }

  @Test
  void aBatchThatIsRefusedForGoodIsCalledSettledAtOnce() {
    World world = new World();
    Refusal tooLarge = new Refusal(Refusal.TOO_LARGE, "events", "too large");
    world.a.refuse = batch -> batch.size() > 0 ? tooLarge : null;

    world.record("r");
    world.host.run(300);

    assertThat(world.host.stored.values()).anyMatch(stored -> stored.batch().settledBelow() == 1);
  }

  @Test
  void aBatchThatIsTooLargeIsHalvedEvenIfItWasFirstToldToWait() {
    World world = new World();
    Refusal tooLarge = new Refusal(Refusal.TOO_LARGE, "events", "too large");
    Set<Long> waited = new HashSet<>();
    world.a.refuse =
        batch ->
            batch.size() <= 2
                ? null
                : waited.add(batch.id().sequence()) ? Refusal.overloaded("busy") : tooLarge;

    world.load(1000);

    world.assertAllSavedOnce();
  }

  @Test
  void aHeldClientStaysAndSendsNothingTwiceHoweverLongItsReceiptsTake() {
    World world = new World();
    world.load(1000);
    world.a.heldEveryMs = 200;

    for (long saveMs = 5000; saveMs <= 30_000; saveMs += 5000) {
      world.a.saveMs = saveMs;
      world.load(10_000);
    }

    assertThat(world.b.connections + world.c.connections).isZero();
    assertThat(world.a.batches).isEqualTo(world.host.stored.size());
  }

  @Test
  void beingHeldDoesNotKeepAClientAtANodeThatFallsSilent() {
    World world = new World();
    world.load(1000);
    world.a.heldEveryMs = 200;
    world.a.saveMs = 20_000;
    world.load(15_000);
    assertThat(world.sender.node()).contains("a");

    world.a.state = State.PAUSED;
    // Its least timeout, and the time to connect.
    world.load(600 + 10);

    assertThat(world.sender.node()).get().isNotEqualTo("a");
  }

  @Test
  void slowReceiptsDoNotKeepAHeldClientAtANodeThatFallsSilent() {
    World world = new World();
    world.load(1000);
    world.a.heldEveryMs = 200;
    world.a.saveMs = 3000;
    world.load(15_000);
    assertThat(world.sender.node()).contains("a");

    world.a.state = State.PAUSED;
    world.load(600 + 10);

    assertThat(world.sender.node()).get().isNotEqualTo("a");
  }

  @Test
  void theNodeThatWouldTakeItsGroupOverIsTriedFirstButNotAlone() {
    for (int seed = 0; seed < 10; seed++) {
      World world = new World(seed, 100);
      world.load(1000);
      world.host.nameNext("a", "c");
      world.load(100);
      boolean nextIsDead = seed % 2 == 0;
      world.c.state = nextIsDead ? State.DEAD : State.UP;

      world.a.state = State.PAUSED;
      world.load(1000);

      assertThat(world.sender.node()).contains(nextIsDead ? "b" : "c");
    }
  }

  @Test
  void anIdleClientGoesToItsOwnerBeforeItsFirstBatch() {
    World world = new World();
    world.host.makeOwner("b");
    world.host.run(100);
    assertThat(world.sender.node()).contains("b");

    world.load(1000);
    world.assertAllSavedOnce();
    assertThat(world.a.batches).isZero();
    assertThat(world.host.questions).isEqualTo(1);
  }

  /** Its node owns its group, and c would take that over. */
  private static World atItsOwner(long seed) {
    World world = new World(seed, 100);
    world.host.makeOwner("a");
    world.load(1000);
    world.host.nameNext("a", "c");
    world.load(100);
    return world;
  }

  @Test
  void anOwnerThatIsOnlySlowIsNotLeftAndOneSpareLinkServesForAllItsSilences() {
    World world = atItsOwner(1);
    for (int stall = 0; stall < 5; stall++) {
      world.a.saveMs = 2000;
      world.load(2000);
      world.a.saveMs = 15;
      world.load(10_000);
    }

    assertThat(world.host.questions).isEqualTo(5);
    assertThat(world.c.connections).isOne();
    assertThat(world.sender.stats().retries() + world.sender.stats().moves()).isZero();
    world.assertAllSavedOnce();
    assertThat(world.host.openLinks()).isOne();
  }

  @Test
  void aSilentOwnersClientHasSentAllToItsSuccessorAMomentAfterTheClaim() {
    for (int seed = 0; seed < 40; seed++) {
      World world = atItsOwner(seed);
      String successor = seed % 2 == 0 ? "c" : "b";
      world.a.state = State.PAUSED;
      world.load(750 + 30L * seed);
      assertThat(world.b.batches + world.c.batches).isZero();

      world.host.makeOwner(successor);
      world.host.run(10);

      assertThat(world.sender.node()).contains(successor);
      assertThat(world.c.connections).isOne();
      assertThat(world.host.stored.keySet())
          .isEqualTo(LongStream.range(0, world.host.sent()).boxed().collect(toSet()));
      world.assertAllSavedOnce();
      assertThat(world.sender.stats().moves()).isOne();
    }
  }

  @Test
  void slowReceiptsDoNotDelayTheNewsOfASuccessorWhileAResultWaits() {
    World world = atItsOwner(1);
    world.load(SimulatedHost.WINDOW_MS - 4100);
    world.a.saveMs = 1500;
    world.load(3000 - 20);
    world.a.state = State.PAUSED;
    world.host.makeOwner("c");
    world.load(400);

    assertThat(world.sender.node()).contains("c");
    world.assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"0, c", "200, a"})
  void whileAResultWaitsItAsksSoonerUnlessItsNodeIsShortOfRoom(int wishedMs, String node) {
    World world = atItsOwner(1);
    world.a.wishedIntervalMs = wishedMs;
    world.load(SimulatedHost.WINDOW_MS - 1100 - 10);
    world.a.state = State.PAUSED;
    world.host.makeOwner("c");
    world.load(500);

    assertThat(world.sender.node()).contains(node);
  }

  @Test
  void theSilenceThatANodeShortOfRoomAnnouncesDoesNotPutItsFirstQuestionOff() {
    Patience patience = new Patience(400, new SplittableRandom(1));
    patience.learnCrowded(true);
    long withoutMs = patience.leastSilenceMs(false);

    patience.learnQuiet(150);
    assertThat(patience.leastSilenceMs(false)).isEqualTo(withoutMs);
    patience.learnQuiet(1000);
    assertThat(patience.leastSilenceMs(false)).isEqualTo(patience.leastSilenceMs(true));
  }

  @Test
  void aSuccessorThatWasTooBusyToGreetIsReachedThroughAnotherNode() {
    World world = atItsOwner(1);
    world.a.wishedIntervalMs = 200;
    world.load(1000);
    world.a.state = State.PAUSED;
    world.c.state = State.PAUSED;
    world.host.makeOwner("c");
    // The next cut, its least timeout, and the doubled one.
    world.load(200 + 600 + 1200 + 20);

    assertThat(world.sender.node()).contains("b");
    world.assertAllSavedOnce();
  }

  @Test
  void aClientThatAloneCannotReachItsOwnerGoesRoundItWhileItsWindowWaits() {
    for (int wishedMs : new int[] {0, 1000}) {
      World world = atItsOwner(1);
      world.a.wishedIntervalMs = wishedMs;
      world.load(1000);
      world.a.state = State.PAUSED;
      world.load(wishedMs == 0 ? 4 * 600 - 100 : 4000 - 100);
      assertThat(world.sender.node()).contains("a");
      world.load(wishedMs == 0 ? 210 : 1110);

      assertThat(world.sender.node()).contains("c");
      world.assertAllSavedOnce();
    }
  }

  @Test
  void aSilentNodeThatOnlyForwardsIsLeftForTheOwnerAtOnce() {
    World world = atItsOwner(1);
    world.host.makeOwner("b");
    world.a.state = State.PAUSED;
    world.load(720);

    assertThat(world.sender.node()).contains("b");
    assertThat(world.c.batches).isZero();
  }

  @Test
  void aSpareThatHasFallenSilentTooIsReplaced() {
    World world = atItsOwner(1);
    world.a.saveMs = 1000;
    world.load(1000);
    world.a.saveMs = 15;
    world.load(10_000);
    assertThat(world.host.openLinks()).isEqualTo(2);

    world.a.state = State.PAUSED;
    world.c.state = State.PAUSED;
    world.host.makeOwner("b");
    // Its least timeout, the doubled one, and the next cut.
    world.load(600 + 1200 + 120);

    assertThat(world.sender.node()).contains("b");
    assertThat(world.c.batches).isZero();
  }

  @Test
  void aSpareTakesOverFromAKilledNodeAndItsOldGreetingStillGivesTheClustersTime() {
    World world = atItsOwner(1);
    world.a.saveMs = 1000;
    world.load(1000);
    world.a.saveMs = 15;
    world.load(10_000);
    world.host.kill("a");
    world.load(1000);

    assertThat(world.sender.node()).contains("c");
    assertThat(world.c.connections).isOne();
    assertThat(world.host.stored.values())
        .allMatch(
            one -> one.atMs() + world.host.clusterAheadMs - one.batch().retryInfo().madeMs() < 200);
  }

  @Test
  void aNodeOfTheLastReleaseGetsNoQuestion() {
    World world = new World();
    world.host.nodes.values().forEach(node -> node.form = Batch.CODED_FORM - 1);
    world.host.makeOwner("a");
    world.load(1000);
    world.a.state = State.PAUSED;
    world.load(720);

    assertThat(world.host.questions).isZero();
    assertThat(world.sender.node()).get().isNotEqualTo("a");
  }

  @Test
  void aSilenceThatWasAnnouncedIsBorneUntilTheNodeIsPromptAgain() {
    World world = new World();
    world.a.quietMs = 1850;
    world.load(1000);
    world.a.saveMs = 2200;
    world.load(5000);
    assertThat(world.b.connections + world.c.connections).isZero();

    world.a.saveMs = 15;
    world.a.quietMs = 0;
    world.load(5000);
    world.a.state = State.PAUSED;
    world.load(720);
    assertThat(world.sender.node()).get().isNotEqualTo("a");
  }

  @Test
  void aSilentNodeIsLeftSoonerWhileAResultWaits() {
    assertThat(nodeAfterSilence(SimulatedHost.WINDOW_MS / 2, 15)).contains("a");
    assertThat(nodeAfterSilence(SimulatedHost.WINDOW_MS - 50, 15)).get().isNotEqualTo("a");
  }

  @Test
  void butNotIfItsReceiptsHaveLatelyBeenSlow() {
    assertThat(nodeAfterSilence(SimulatedHost.WINDOW_MS - 50, 250)).contains("a");
  }

  private static Optional<String> nodeAfterSilence(long intoWindowMs, long earlierSaveMs) {
    World world = new World();
    world.load(2 * SimulatedHost.WINDOW_MS);
    world.a.saveMs = earlierSaveMs;
    world.load(1000);
    world.a.saveMs = 15;
    world.load(1000);
    world.load(Math.floorMod(intoWindowMs - world.host.wallClockMs(), SimulatedHost.WINDOW_MS));
    world.a.state = State.PAUSED;
    world.load(500);
    return world.sender.node();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyEventIsSavedOnceThroughRandomFaults(boolean hasOwners) {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      World world = new World(seed, 100);
      List<String> urls = List.of("a", "b", "c");
      for (int step = 0; step < 30; step++) {
        String url = urls.get(random.nextInt(3));
        Node node = world.host.node(url);
        switch (random.nextInt(8)) {
          case 0 -> world.host.kill(url);
          case 1 -> node.state = State.PAUSED;
          case 2 -> node.refuse = batch -> random.nextBoolean() ? unavailable() : null;
          case 3 -> node.refuse = batch -> random.nextBoolean() ? Refusal.overloaded("") : null;
          case 4 -> node.saveMs = random.nextInt(2_000);
          case 5 -> node.hint = urls.get(random.nextInt(3));
          case 6 -> world.host.freeze(random.nextInt(2_000));
          default -> world.heal();
        }
        if (hasOwners && random.nextInt(4) == 0) {
          world.host.makeOwner(urls.get(random.nextInt(3)));
        }
        world.load(random.nextInt(1_500));
      }
      world.heal();
      world.assertAllSavedOnce();
    }
  }

  @Test
  void noBatchIsWrittenWhileTheLinkIsBackedUpSoEachStatesAllThatWaits() {
    World world = new World();
    world.load(1000);
    world.host.run(1000);
    int before = world.host.stored.size();
    world.a.backedUp = true;
    for (int i = 0; i < 30; i++) {
      LongStream.range(0, 1000).forEach(n -> world.record("r"));
      world.host.run(100);
    }
    world.a.backedUp = false;
    world.assertAllSavedOnce();

    assertThat(world.host.stored.values().stream().skip(before).limit(3))
        .extracting(stored -> stored.batch().retryInfo().backlog())
        .containsExactly(20_000, 10_000, 0);
  }
}
