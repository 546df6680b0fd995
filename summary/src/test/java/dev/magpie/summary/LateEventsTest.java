package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateEventsTest {
  private static final FoldSettings SETTINGS = FoldSettings.of(1, 1);
  private static final long WINDOW_MS = 3_600_000;
  private static final int HORIZON = 25;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void anyTreeOfFoldsSettlesEachWindowAsAnExactCountWould(long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    int windows = 200;
    long[] onTime = dice.longs(windows, 0, 400).toArray();
    long[] late = new long[windows];
    List<RangeSummary> parts = new ArrayList<>();
    for (int window = 0; window < windows; window++) {
      long[] own = dice.longs(dice.nextInt(4), window - HORIZON, window).toArray();
      LongStream.of(own).filter(one -> one >= 0).forEach(one -> late[(int) one]++);
      parts.add(windowWith(window, onTime[window], own));
    }

    LateEvents all = foldAtRandom(parts, dice).lateEvents();

    int settled = windows - HORIZON;
    List<Run> overOnePercent =
        LongStream.range(0, settled)
            .filter(w -> 100 * late[(int) w] > late[(int) w] + onTime[(int) w])
            .mapToObj(window -> new Run(window, window))
            .toList();
    assertThat(all.settledShort()).isNotEmpty().isEqualTo(RangeSummary.union(overOnePercent));
    assertThat(all.settled()).isEqualTo(LongStream.of(late).limit(settled).sum());
    for (int window = settled; window < windows; window++) {
      assertThat(all.late().within(window, window).total()).isEqualTo(late[window]);
      assertThat(all.onTime().within(window, window).total()).isEqualTo(onTime[window]);
    }
    assertThat(all.late().within(0, settled - 1).total()).isZero();
    assertThat(all.onTime().within(0, settled - 1).total()).isZero();
  }

  @Test
  void aWindowsRecordIsBoundedWhateverItsEventsTimesAndMerchants() {
    LateEvents.Recorder recorder = new LateEvents.Recorder(0, 10_000);
    for (int own = -100_000; own < 100_000; own++) {
      if (own != 0 && recorder.add(own)) {
        recorder.name(own, "m".repeat(120) + own);
      }
    }

    LateEvents record = recorder.summarize();
    assertThat(record.events()).isEqualTo(199_999);
    assertThat(record.late().total()).isEqualTo(8641);
    assertThat(record.tooLate()).isEqualTo(new LateEvents.Strays(91_359, -100_000, -8642));
    assertThat(record.early()).isEqualTo(new LateEvents.Strays(99_999, 1, 99_999));
    assertThat(record.heapBytes()).isLessThan(256 << 10);
    assertThat(recorder.heapBytes()).isLessThan(384 << 10);
  }

  @Test
  void windowsWithoutARecordKeepTheFormThatTheLastReleaseReads() {
    RangeSummary old = RangeSummary.fold(List.of(unrecorded(0, 0), unrecorded(1, 2)), SETTINGS);

    assertThat(old.toBytes()[1]).isEqualTo((byte) 2);
    assertThat(old.lateEvents().mayHide(-5, -1, 20)).isTrue();
    assertThat(unrecorded(0, 0).lateEvents().mayHide(-5, -1, 20)).isFalse();
  }

  @Test
  void aGroupThatHasRecordedNothingLeavesItsWindowUnrecorded() {
    assertThat(LateEvents.NONE.ofWindow(7, WINDOW_MS, 10, 1).firstUnrecorded()).isEqualTo(7);
    assertThat(LateEvents.NONE.ofWindow(7, WINDOW_MS, 10, 0).mayHide(0, 6, 30)).isFalse();
  }

  private static RangeSummary unrecorded(long window, long redated) {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    LongStream.range(0, 5).forEach(i -> shard.add("shop", "eu", 1000));
    return RangeSummary.of(shard.seal(window), redated);
  }

  private static RangeSummary windowWith(long window, long onTime, long[] ownWindows) {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    long events = onTime + ownWindows.length;
    LongStream.range(0, events).forEach(i -> shard.add("shop", "eu", 1000));
    LateEvents.Recorder late = new LateEvents.Recorder(window, WINDOW_MS);
    LongStream.of(ownWindows).forEach(late::add);
    return RangeSummary.of(shard.seal(window), ownWindows.length)
        .withLateEvents(late.summarize().ofWindow(window, WINDOW_MS, events, ownWindows.length));
  }

  private static RangeSummary foldAtRandom(List<RangeSummary> parts, SplittableRandom dice) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    int cut = dice.nextInt(1, parts.size());
    List<RangeSummary> halves =
        List.of(
            foldAtRandom(parts.subList(0, cut), dice),
            foldAtRandom(parts.subList(cut, parts.size()), dice));
    return RangeSummary.fromBytes(RangeSummary.fold(halves, SETTINGS).toBytes());
  }
}
