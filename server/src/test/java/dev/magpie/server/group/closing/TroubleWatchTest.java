package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.senders.Awaited;
import dev.magpie.server.group.state.GroupState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All of this happens in window 1, which ends at 20 s. */
class TroubleWatchTest {
  private static final long DUE_MS = 20_500;
  private static final long NO_OFFER_MS = Long.MAX_VALUE / 2;
  private static final Awaited HELD_UP = new Awaited(true, false, true, true, false, false, false);

  private final Layout layout = Layout.of(10_000, 16, 16);
  private final ClusterSettings settings =
      new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000);
  private final ClosingRule rule = new ClosingRule(settings);
  private final Interruptions interruptions = new Interruptions(layout, 0);
  private final GroupState state;
  private final TroubleWatch watch;
  private long timeMs = 10_100;
  private long elapsedMs;
  private long workedMs;

  @SuppressWarnings("NullAway")
  TroubleWatchTest() {
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> timeMs,
            Runnable::run,
            new HeapShares(2L << 30));
    Loop loop =
        new Loop() {
          @Override
          public long nowMs() {
            return elapsedMs;
          }

          @Override
          public long workedMs() {
            return workedMs;
          }

          @Override
          public void schedule(long delayMs, Runnable task) {}

          @Override
          public void execute(Runnable task) {}
        };
    state = new GroupState(context, 0, 0);
    RollCall rollCall = new RollCall(context, loop, List::of);
    watch = new TroubleWatch(context, loop, state, rule, interruptions, rollCall);
  }

  @Test
  void aThreadThatComesRoundOnTimeHoldsNoWindow() {
    tickFor(9900);
    assertThat(closesMs()).isEqualTo(DUE_MS);
    assertThat(isCutShort()).isFalse();
  }

  @Test
  void aLongPauseHoldsTheWindowAndMarksIt() {
    tickFor(5900);
    pass(4000);
    watch.lookForPause();
    assertThat(closesMs()).isEqualTo(24_500);
    assertThat(isCutShort()).isTrue();
  }

  @Test
  void aPauseSpentWorkingHoldsTheWindowOnlyForAsLongAsASenderMay() {
    tickFor(5900);
    pass(4000);
    workedMs += 4000;
    watch.lookForPause();
    assertThat(closesMs()).isEqualTo(DUE_MS + 3000);
  }

  @ParameterizedTest
  @CsvSource({"9000, 100", "100, 9000"})
  void aJumpOfOneClockIsNoPause(long timeStepMs, long elapsedStepMs) {
    tickFor(9900 - timeStepMs);
    timeMs += timeStepMs;
    elapsedMs += elapsedStepMs;
    watch.lookForPause();
    assertThat(closesMs()).isEqualTo(DUE_MS);
  }

  @ParameterizedTest
  @CsvSource({"400, false, false", "500, true, false", "4100, true, true"})
  void aStallThatNoSenderAwaitsCountsOnlyOnceItIsAHang(long ms, boolean stalled, boolean counts) {
    tickFor(9900);
    watch.lookForStall(elapsedMs - ms);
    assertThat(watch.hasStalled()).isEqualTo(stalled);
    assertThat(closesMs() > DUE_MS).isEqualTo(counts);
    assertThat(isCutShort()).isEqualTo(counts);
  }

  @Test
  void theThreadsOwnPauseIsNoStallOfTheLog() {
    pass(5000);
    watch.lookForPause();
    watch.lookForStall(0);
    assertThat(watch.hasStalled()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, true, true", "3, true, false", "40, false, false"})
  void backpressureHoldsTheWindowOnlyIfItMeetsSeveralPunctualSources(
      int sources, boolean punctual, boolean held) {
    List<BatchId> ids =
        IntStream.range(0, sources).mapToObj(i -> new BatchId("api-" + i, "s", 0)).toList();
    for (BatchId id : ids) {
      Batch batch = Batch.of(id, List.of(new Event(9000, "m", "r", 1)));
      state.sessions().add(batch, state.openWindows());
    }
    if (punctual) {
      state.sealBelow(1, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    }
    tickFor(9900);
    watch.lookForBackpressure(new ArrayDeque<>(ids));
    assertThat(closesMs() > DUE_MS).isEqualTo(held);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void aLateTakeoverHoldsTheWindowButMarksItOnlyIfTheLogHadBegun(boolean newLog, boolean marked) {
    pass(9000);
    watch.noteTakeover(newLog, 0, NO_OFFER_MS, 0);
    assertThat(closesMs()).isGreaterThan(DUE_MS);
    assertThat(isCutShort()).isEqualTo(marked);
  }

  @Test
  void aQuietLogThatMovesByThePlanHasHadAnOutageOnlySinceTheOffer() {
    pass(9600);
    state.sealBelow(1, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    pass(400);
    watch.noteTakeover(false, 50, 70, 0);
    assertThat(rule.caughtUpMs()).isEqualTo(timeMs - 70 + ClosingRule.CATCH_UP * 70);
  }

  private void pass(long ms) {
    timeMs += ms;
    elapsedMs += ms;
  }

  private void tickFor(long ms) {
    for (long left = ms; left > 0; left -= TroubleWatch.TICK_MS) {
      pass(TroubleWatch.TICK_MS);
      watch.lookForPause();
    }
  }

  private long closesMs() {
    return rule.judge(1, HELD_UP, true, timeMs).closesMs();
  }

  private boolean isCutShort() {
    return interruptions.hadOutageIn(1);
  }
}
