package dev.magpie.server.group.senders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which windows a live session's watermarks and numbers affirm. */
class SenderProgressTest {
  private final GroupOfSenders group = new GroupOfSenders();

  @Test
  void aWatermarkAffirmsAWindowOnlyOnceItHasReachedTheEnd() {
    group.send(0, 0, 9990);
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 999L));
    group.send(1, 9990, 10_000);
    assertThat(group.unaffirmed()).isEmpty();
  }

  @Test
  void aMissingBatchLeavesItsWindowUnaffirmedHoweverLittleTimeItSpans() {
    group.send(0, 0, 5000);
    group.send(2, 5000, 10_000);

    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 1000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 22})
  void aLaterWindowsMissingBatchNeitherMarksNorHoldsAWindow(int lateAfter) {
    for (int i = 0; i < 25; i++) {
      if (i != 5 && i != 15) {
        sendSecond(i);
      }
      if (i == lateAfter) {
        group.reload();
        group.save(group.batchOf(5, 5000, 6000).withWatermark(group.timeOf(6000)), i * 1000L);
      }
    }

    assertThat(unaffirmedOf(2)).containsExactly(false, true);
    assertThat(group.memory.senders().laggardsAt(group.window)).isEmpty();
  }

  @Test
  void aFirstWatermarkEndsNoWindowWhileAnEarlierBatchIsMissing() {
    group.save(group.batchOf(0, 10_010, 10_100), 10_100);
    group.send(2, 10_200, 10_300);
    assertThat(group.memory.senders().awaited(group.window).late()).isTrue();

    group.save(group.batchOf(1, 9990, 10_200), 10_400);
    assertThat(group.memory.senders().awaited(group.window).late()).isFalse();
  }

  @Test
  void aWindowBetweenTwoMissingBatchesIsAffirmed() {
    IntStream.range(0, 30).filter(i -> i != 5 && i != 25).forEach(this::sendSecond);

    assertThat(unaffirmedOf(3)).containsExactly(true, false, true);
  }

  /** The client's buffer was full from 15 s to 32 s. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnusedNumberLeavesTheTimeOfDroppedEventsUnaffirmedEvenOnceItIsSettled(boolean settled) {
    group.send(0, 0, 15_000);
    group.send(2, 32_000, 33_000);
    BatchBuilder events = new BatchBuilder();
    group.eventsOf(33_000, 50_000).forEach(events::add);
    Batch last = Batch.parse(events.toBytes(new BatchId("api", "s", 3), settled ? 3 : 1));
    group.save(last.withWatermark(Long.MAX_VALUE), 50_000);
    group.reload();

    assertThat(unaffirmedOf(6)).containsExactly(false, true, true, true, false, false);
    assertThat(group.memory.senders().awaited(group.window + 4).late()).isEqualTo(!settled);
  }

  @Test
  void whatASenderWithAFastClockDropsLeavesTheNextWindowUnaffirmedToo() {
    group.save(group.batchOf(0, 0, 8000).withWatermark(group.timeOf(8000)), 4000);
    group.save(group.batchOf(2, 12_000, 13_000).withWatermark(group.timeOf(13_000)), 9000);
    group.save(group.batchOf(3, 13_000, 30_000).withWatermark(group.timeOf(30_000)), 26_000);

    assertThat(unaffirmedOf(3)).containsExactly(true, true, false);
  }

  @Test
  void aLargeSenderIsFollowedThoughSmallOnesHaveFilledTheGroup() {
    IntStream.range(0, 1000).forEach(i -> saveSmall(i, 0));
    group.send(0, 0, 15_000);
    group.send(2, 19_000, 19_500);
    group.send(3, 19_500, 30_000);

    assertThat(group.memory.senders().unaffirmed(group.window + 1)).containsOnlyKeys("api");
    assertThat(group.memory.senders().unaffirmed(group.window + 2)).isEmpty();
  }

  @Test
  void aSenderForWhoseProgressThereIsNoRoomAffirmsNothing() {
    for (int round = 0; round < 3; round++) {
      IntStream.range(500 * round, 500 * round + 500).forEach(i -> saveSmall(i, 0));
      IntStream.range(0, 3).forEach(unused -> group.seal());
    }
    IntStream.range(0, 1500).forEach(i -> saveSmall(i, 1));
    long before = group.unaffirmed().values().stream().mapToLong(events -> events).sum();
    group.send(0, 0, 10_000);

    assertThat(group.unaffirmed().values().stream().mapToLong(events -> events).sum())
        .isGreaterThanOrEqualTo(before + 1000);
  }

  @Test
  void lightSendersGiveWayToNewSessionsAndThenAffirmNothing() {
    group.send(0, 0, 10_000);
    IntStream.range(0, 1500).forEach(i -> saveSmall(i, 0));

    assertThat(group.memory.heapBytes()).isLessThanOrEqualTo(GroupOfSenders.BUDGET_BYTES);
    assertThat(group.unaffirmed()).isNotEmpty().doesNotContainKey("api");
    assertThat(group.unaffirmed().values().stream().mapToLong(events -> events).sum())
        .isEqualTo(group.memory.senders().laggardsAt(group.window).size());
  }

  private void saveSmall(int number, long sequence) {
    Batch small = Batch.of(new BatchId("small-" + number, "s", sequence), group.eventsOf(0, 10));
    group.save(small.withWatermark(group.timeOf(30_000)), 10);
  }

  @Test
  void aCheckpointOfFormat10KeepsAMissingBatch() {
    group.send(0, 0, 15_000);
    group.send(2, 22_000, 29_000);
    group.loadFormat10(
"""
050000060000010080080200036170690173000003be8fe404000200349d40c7000202f168850001
d40f9811010002001401""");
    group.send(3, 29_000, 40_000);
    assertThat(unaffirmedOf(4)).containsExactly(false, true, true, false);

    group.save(group.batchOf(1, 15_000, 22_000), 40_000);
    assertThat(unaffirmedOf(4)).containsOnly(false);
  }

  /** Its watermarks follow its clock, while it records late from its very first window on. */
  @ParameterizedTest
  @ValueSource(longs = {300, 2000, 12_000})
  void eventsThatUndercutTheSessionsOwnWatermarkAreUnaffirmed(long lagMs) {
    for (int i = 0; i < 10; i++) {
      Batch batch = group.batchOf(i, i * 1000L - lagMs, (i + 1) * 1000L - lagMs);
      group.save(batch.withWatermark(group.timeOf((i + 1) * 1000L)), (i + 1) * 1000L);
    }
    group.reload();

    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 9 * Math.min(100, lagMs / 10)));
    group.seal();
    group.send(10, 0, 10_000);
    assertThat(group.unaffirmed()).isEmpty();
  }

  @Test
  void aBacklogAddsToTheWeightOfASessionThatIsBehindAndOfNoOther() {
    group.save(group.batchOf(0, 0, 100).withWatermark(group.timeOf(100)).withBacklog(5000), 9000);
    group.reload();
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 5010L));
    group.seal();
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 5010L));

    group.send(1, 0, 10_000);
    assertThat(group.unaffirmed()).isEmpty();
    group.seal();
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 1000L));
  }

  /** While the cluster takes spans, a window is open for six seconds of the next. */
  @ParameterizedTest
  @CsvSource({"5000, 6210", "0, 1300"})
  void aBacklogThatIsStatedBeforeThePreviousWindowHasClosedCountsUnlessItIsTakenBack(
      int lastStated, long unaffirmed) {
    group.send(0, 0, 10_000);
    Batch surge = group.batchOf(1, 10_000, 12_000).withWatermark(group.timeOf(12_000));
    group.save(surge.withBacklog(5000), 13_000);
    Batch last = group.batchOf(2, 12_000, lastStated > 0 ? 12_100 : 13_000);
    group.save(last.withWatermark(last.latestMs()).withBacklog(lastStated), 14_000);
    group.reload();
    assertThat(group.unaffirmed()).isEmpty();

    group.seal();
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", unaffirmed));

    group.send(3, 3000, 10_000);
    group.seal();
    assertThat(group.unaffirmed().get("api")).isLessThanOrEqualTo(1300);
  }

  @Test
  void withoutWatermarksAGapTouchesTheWindowsOfTheBatchesAroundIt() {
    group.save(group.batchOf(0, 11_000, 12_000), 12_000);
    group.save(group.batchOf(2, 21_000, 22_000), 22_000);
    group.reload();
    assertThat(unaffirmedOf(4)).containsExactly(false, true, true, false);

    group.save(group.batchOf(1, 12_000, 21_000), 23_000);
    assertThat(unaffirmedOf(4)).containsOnly(false);
  }

  @Test
  void withoutWatermarksAsManyEventsAreUnaffirmedAsHaveJustComeLate() {
    group.save(group.batchOf(0, -3000, 1000), 1000);
    group.reload();
    group.save(group.batchOf(1, 1000, 9000), 9000);
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 300L));

    group.seal();
    group.save(group.batchOf(2, 0, 1000), 1000);
    assertThat(group.unaffirmed()).isEmpty();
  }

  @Test
  void oneStragglerCountsAsOneEvent() {
    group.send(0, 0, 5000);
    List<Event> events = new ArrayList<>(group.eventsOf(5000, 10_000));
    events.addAll(group.eventsOf(-30_000, -29_990));
    Batch batch = Batch.of(new BatchId("api", "s", 1), events);
    group.save(batch.withWatermark(group.timeOf(10_000)), 10_000);

    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 1L));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void batchesInAnyOrderAffirmOnlyCompleteWindowsAndAllThatAreFarFromAMissingOne(long seed) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, 80).boxed().toList());
    Collections.shuffle(order, new Random(seed));
    Set<Integer> sent = new HashSet<>();
    for (int i : order) {
      Batch batch = group.batchOf(i, i * 1000L, (i + 1) * 1000L);
      group.save(batch.withWatermark(group.timeOf((i + 1) * 1000L)), 80_000);
      sent.add(i);
      group.reload();
      List<Boolean> unaffirmed = unaffirmedOf(8);
      for (int window = 0; window < 8; window++) {
        boolean complete = IntStream.range(10 * window, 10 * window + 10).allMatch(sent::contains);
        assertThat(unaffirmed.get(window) || complete).isTrue();
        boolean withNeighbours =
            IntStream.rangeClosed(Math.max(0, 10 * window - 2), Math.min(79, 10 * window + 10))
                .allMatch(sent::contains);
        assertThat(unaffirmed.get(window) && withNeighbours).isFalse();
      }
    }
  }

  @Test
  void gapsAreChargedUntilTheyAreFilled() {
    group.send(0, 0, 1000);
    group.send(1, 1000, 2000);
    long without = group.memory.heapBytes();
    group.send(3, 3000, 4000);
    assertThat(group.memory.heapBytes()).isEqualTo(without + Gap.BYTES);
    group.send(2, 2000, 3000);
    assertThat(group.memory.heapBytes()).isEqualTo(without);
  }

  @Test
  void aSessionThatHasJustSurgedWeighsWhatItHasSentOfLate() {
    for (int i = 0; i < 3; i++) {
      sendEvents(i, 1000, 10_000);
      group.seal();
    }
    sendEvents(3, 900, 9000);
    sendEvents(4, 3000, 9500);

    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 3900L));
  }

  /** Otherwise it would be under 1% when a fault keeps its next burst away. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSessionKeepsTheWeightOfItsBurstThroughQuietWindows(int quietEvents) {
    for (int i = 0; i < 4; i++) {
      sendEvents(i, i == 0 ? 1000 : quietEvents, 10_000);
      group.seal();
    }

    assertThat(group.unaffirmed().get("api")).isBetween(500L, 1000L);
  }

  @Test
  void aSessionWithManyStragglersWeighsWhatItHasGrownTo() {
    for (int i = 0; i < 6; i++) {
      long ms = i < 3 ? 100 : 2000;
      group.save(group.batchOf(2L * i, -20_000, -20_000 + ms / 4), 9000);
      group.save(group.batchOf(2L * i + 1, 0, ms).withWatermark(group.timeOf(10_000)), 10_000);
      group.seal();
    }

    assertThat(group.unaffirmed().get("api")).isGreaterThanOrEqualTo(200);
  }

  @Test
  void aSessionThatIsCutOffAgainJustAfterItsBacklogIsUnaffirmedInEveryShortWindow() {
    long sequence = 0;
    long behindMs = 0;
    for (int i = 0; i < 20; i++) {
      if (i < 4 || i == 11) {
        group.send(sequence++, -behindMs, 10_000);
        behindMs = 0;
      } else {
        behindMs += 10_000;
      }
      group.faultAt(9000);

      assertThat(group.unaffirmed().containsKey("api")).as("window %s", i).isEqualTo(behindMs > 0);
      group.seal();
    }
  }

  @Test
  void aRefusedBatchThatAnotherNodeHasSavedMarksNothingWhileItsSessionGoesOn() {
    BatchId refused = new BatchId("api", "s", 0);
    long refusedMs = group.timeOf(5000);
    for (int i = 0; i < 12; i++) {
      group.send(i, 0, 10_000);
      group.memory.senders().noteRefused(refused, true, 2, refusedMs);

      assertThat(group.unaffirmed()).as("window %s", i).isEmpty();
      group.seal();
    }
  }

  /** The events lie just before the watermark. */
  private void sendEvents(long sequence, int count, long watermarkMs) {
    Event event = new Event(group.timeOf(watermarkMs - 1), "m", "eu", 1);
    Batch batch = Batch.of(new BatchId("api", "s", sequence), Collections.nCopies(count, event));
    group.save(batch.withWatermark(group.timeOf(watermarkMs)), watermarkMs);
  }

  private void sendSecond(int second) {
    group.send(second, second * 1000L, (second + 1) * 1000L);
  }

  private List<Boolean> unaffirmedOf(int windows) {
    return IntStream.range(0, windows)
        .mapToObj(i -> !group.memory.senders().unaffirmed(group.window + i).isEmpty())
        .toList();
  }
}
