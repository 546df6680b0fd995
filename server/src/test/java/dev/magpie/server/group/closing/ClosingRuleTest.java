package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.closing.ClosingRule.State;
import dev.magpie.server.group.senders.Awaited;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingRuleTest {
  private static final long WINDOW = 100;
  private static final Layout LAYOUT = new Layout(10_000, 4, 4, 4);
  private static final long END_MS = LAYOUT.endOf(WINDOW);
  private static final Awaited DONE = new Awaited(true, false, false, false, false, false, false);
  private static final Awaited HELD_UP = new Awaited(true, false, true, true, false, false, false);
  private static final Awaited ALWAYS_LATE =
      new Awaited(true, false, true, false, false, false, false);
  private static final Awaited UNMARKED =
      new Awaited(true, true, false, false, false, false, false);

  private final ClosingRule rule =
      new ClosingRule(new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000));

  @Test
  void aWindowPassesThroughItsStatesInOrder() {
    outage(-1000, 0);
    assertThat(new Long[] {-1L, 0L, 500L, 4500L})
        .extracting(ms -> rule.judge(WINDOW, HELD_UP, true, END_MS + ms).state())
        .containsExactly(State.values());
  }

  @Test
  void aNewOwnerWhoseSendersAreDoneWaitsOnlyUntilNodesCanHaveToldItOfNewOnes() {
    outage(-100, 250);
    assertThat(closeAt(DONE, 300, nowMs -> {})).isEqualTo(400);
  }

  @Test
  void thatTimeRunsWhileItFencesAndReplays() {
    rule.noteTakeover(WINDOW, END_MS - 100, OptionalLong.empty(), END_MS + 250, END_MS + 390);
    assertThat(rule.judge(WINDOW, DONE, true, END_MS + 390).closesMs()).isEqualTo(END_MS + 400);
  }

  @Test
  void aWindowHasWaitedInVainOnlyAtItsLimitAndIfNeitherTroubleNorAnOutageExplainsIt() {
    long beforeItsStartMs = LAYOUT.startOf(WINDOW) - 1000;
    rule.noteMove(beforeItsStartMs);
    assertThat(rule.hasWaitedInVain(WINDOW, HELD_UP, END_MS + 3499)).isFalse();
    assertThat(rule.hasWaitedInVain(WINDOW, HELD_UP, END_MS + 3500)).isTrue();
    assertThat(rule.hasWaitedInVain(WINDOW - 1, HELD_UP, END_MS + 3500)).isFalse();

    rule.noteOutage(beforeItsStartMs - 500, beforeItsStartMs);
    assertThat(rule.hasWaitedInVain(WINDOW, HELD_UP, END_MS + 3500)).isFalse();
  }

  @Test
  void aPunctualSenderIsGivenUpAtTheGraceIfThereHasBeenNoTrouble() {
    assertThat(closeAt(HELD_UP, 0, this::arrive)).isEqualTo(500);
  }

  @Test
  void aSenderThatIsAlwaysLateGetsOnlyTheGraceAfterATakeover() {
    outage(-100, 300);
    assertThat(closeAt(ALWAYS_LATE, 300, nowMs -> {})).isEqualTo(300 + 500);
  }

  /** Its senders get half of the outage, which leaves less than the usual time to publish. */
  @Test
  void aLateHeirKeepsThePromiseForAsLongAsItCan() {
    rule.setWaits(5000, 360_000, 8000);
    outage(5000, 8800);
    assertThat(closeAt(UNMARKED, 8800, nowMs -> {})).isEqualTo(8800 + 1900);
  }

  /** The last owner had held the window for 40 s, and was then silent for 200 ms. */
  @ParameterizedTest
  @CsvSource({"60000, 61000", "0, 41000"})
  void aNewOwnerAddsOnlyItsOwnOutageToWhatTheLastOneAllowed(long allowedMs, long closesMs) {
    rule.noteTakeover(
        WINDOW,
        END_MS + 40_000,
        OptionalLong.of(END_MS + allowedMs),
        END_MS + 40_200,
        END_MS + 40_200);
    assertThat(closeAt(HELD_UP, 40_200, this::arrive)).isEqualTo(closesMs);
  }

  /** A sender can cause these at will, by keeping the thread or the disks busy. */
  @ParameterizedTest
  @ValueSource(longs = {100, 600, 2000})
  void gapsHoldAWindowForThreeSecondsHoweverManyThereAre(long lengthMs) {
    LongConsumer gap = nowMs -> rule.noteGap(nowMs - lengthMs, nowMs);
    assertThat(closeAt(HELD_UP, -2000, gap.andThen(this::arrive))).isEqualTo(500 + 3000);
  }

  @Test
  void anOutageWhoseBacklogIsInDoesNotLetGapsHoldLaterWindows() {
    outage(-60_000, -30_000);
    LongConsumer gap = nowMs -> rule.noteGap(nowMs - 300, nowMs);
    LongConsumer misdated = nowMs -> rule.noteArrival(WINDOW, 0, nowMs);
    assertThat(closeAt(HELD_UP, -2000, gap.andThen(misdated))).isEqualTo(500 + 3000);
  }

  @Test
  void aLaterWindowWaitsWhileTheBacklogOfAnOutageArrives() {
    outage(-60_000, -30_000);
    LongConsumer backlog =
        nowMs -> {
          rule.noteGap(nowMs - 300, nowMs);
          if (nowMs <= END_MS + 20_000) {
            rule.noteArrival(WINDOW, END_MS - 50_000, nowMs);
          }
        };
    assertThat(closeAt(HELD_UP, -2000, backlog)).isEqualTo(20_000 + ClosingRule.PATIENCE_MS);
  }

  @Test
  void backpressureAloneHoldsAWindowForThreeSeconds() {
    LongConsumer held = rule::noteBackpressure;
    assertThat(closeAt(HELD_UP, 0, held.andThen(this::arrive))).isEqualTo(500 + 3000);
  }

  @Test
  void aBacklogThatWaitsForCreditAfterAFaultIsNotCutShort() {
    rule.noteMove(END_MS);
    LongConsumer backlog =
        nowMs -> {
          if (nowMs <= END_MS + 40_000) {
            rule.noteBackpressure(nowMs);
            arrive(nowMs);
          }
        };
    assertThat(closeAt(HELD_UP, 0, backlog)).isEqualTo(40_500);
  }

  @Test
  void aTrickleHoldsAWindowForAtMostFiveTimesTheOutage() {
    outage(-1000, 4000);
    assertThat(closeAt(HELD_UP, 4000, this::arrive)).isEqualTo(4000 + 4 * 5000);
  }

  @Test
  void outagesDoNotAddUp() {
    LongConsumer outage = nowMs -> rule.noteOutage(nowMs - 1000, nowMs);
    assertThat(closeAt(HELD_UP, -2500, outage.andThen(this::arrive))).isEqualTo(500 + 5 * 1000);
  }

  @Test
  void aSecondOutageRenewsTheWaitForTheNextTries() {
    outage(0, 2000);
    outage(2100, 22_000);
    assertThat(closeAt(HELD_UP, 22_000, nowMs -> {})).isEqualTo(22_000 + 4500);
  }

  @ParameterizedTest
  @CsvSource({"false, 3500", "true, 8000"})
  void troubleElsewhereHoldsAWindowUntilPartialAfterOnlyIfItIsAnOutage(boolean silent, long ms) {
    LongConsumer call =
        nowMs ->
            rule.noteRollCall(
                new RollCall.Findings(nowMs, nowMs, silent ? nowMs : 0, 0, 0, false, false));
    assertThat(closeAt(HELD_UP, 500, call)).isEqualTo(ms);
  }

  @ParameterizedTest
  @CsvSource({
    "20000, 1100, true",
    "20000, 2500, true",
    "20000, 1100, false",
    "20000, 2500, false",
    "2000, 1100, false"
  })
  void aBacklogThatIsPacedIsAwaitedToItsEnd(long outageMs, long gapMs, boolean watermarks) {
    outage(-outageMs / 2, outageMs / 2);
    long firstMs = outageMs / 2 + 100;
    long lastMs = firstMs + 2 * outageMs / gapMs * gapMs;
    LongConsumer backlog =
        nowMs -> {
          if (nowMs - END_MS <= lastMs && (nowMs - END_MS - firstMs) % gapMs == 0) {
            arrive(nowMs);
          }
        };
    assertThat(closeAt(watermarks ? HELD_UP : UNMARKED, firstMs, backlog))
        .isBetween(lastMs + 1, lastMs + 3000);
  }

  @Test
  void gapsDoNotEndTheTimeForCatchingUpWithAnOutage() {
    outage(-1000, 4000);
    assertThat(closeWithGapsFrom(9000)).isEqualTo(4000 + 4 * 5000);
  }

  @Test
  void gapsDoNotBringThatTimeBackOnceTheGroupHasCaughtUp() {
    outage(-55_000, -25_000);
    long closedMs = LAYOUT.endOf(WINDOW - 1) + 500;
    rule.noteGap(closedMs - 1100, closedMs - 1000);
    rule.noteClosed(WINDOW - 1, closedMs);
    assertThat(closeWithGapsFrom(-2000)).isEqualTo(500 + 3000);
  }

  @Test
  void aPromptCloseOfAWindowThatTheOutageReachedIntoEndsNoCatchingUp() {
    outage(-30_000, -15_000);
    rule.noteClosed(WINDOW - 1, LAYOUT.endOf(WINDOW - 1) + 500);
    assertThat(closeWithGapsFrom(-2000)).isEqualTo(4 * 15_000 - 15_000);
  }

  /** Batches pile up during a pause, and a group that wakes may first see that it refused some. */
  @Test
  void backpressureThatIsNoticedFirstDoesNotHideAnOutage() {
    rule.noteBackpressure(END_MS + 4000);
    outage(-1000, 4000);
    assertThat(rule.judge(WINDOW, ALWAYS_LATE, true, END_MS + 4000).closesMs())
        .isGreaterThanOrEqualTo(END_MS + 4000 + 2500);
    assertThat(closeWithGapsFrom(4100)).isEqualTo(4000 + 4 * 5000);
  }

  @Test
  void anOutageThatBeginsWhileTheWindowWaitsCountsInFull() {
    outage(0, 700);
    outage(2000, 7000);
    assertThat(closeWithGapsFrom(7100)).isEqualTo(500 + 5 * 5000);
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 1000})
  void laterPausesDoNotUseUpTheTimeForCatchingUpWhenNoBacklogComes(long lengthMs) {
    outage(-1000, 4000);
    long ms = 4000;
    while (rule.judge(WINDOW, ALWAYS_LATE, true, END_MS + ms).state() != State.CLOSED) {
      ms += 1500;
      outage(ms - lengthMs, ms);
    }
    assertThat(ms).isBetween(4000 + 2500L, 4000 + 4500L);
  }

  @Test
  void anOutageThatIsToldAgainAndAgainCountsOnce() {
    for (long ms = 500; ms <= 5000; ms += 100) {
      outage(0, ms);
      outage(0, ms);
    }
    assertThat(closeWithGapsFrom(5100)).isEqualTo(5 * 5000);
  }

  /** Short gaps and a backlog keep coming from this time on. */
  private long closeWithGapsFrom(long fromMs) {
    LongConsumer gap = nowMs -> rule.noteGap(nowMs - 100, nowMs);
    return closeAt(ALWAYS_LATE, fromMs, gap.andThen(this::arrive));
  }

  private void outage(long fromMs, long toMs) {
    rule.noteOutage(END_MS + fromMs, END_MS + toMs);
  }

  private void arrive(long nowMs) {
    rule.noteArrival(WINDOW, END_MS - 1, nowMs);
  }

  /** How long after its end the window closes, if this happens every 100 ms from then on. */
  private long closeAt(Awaited awaited, long fromMs, LongConsumer step) {
    for (long nowMs = END_MS + fromMs; ; nowMs += 100) {
      step.accept(nowMs);
      if (rule.judge(WINDOW, awaited, true, nowMs).state() == State.CLOSED) {
        return nowMs - END_MS;
      }
    }
  }
}
