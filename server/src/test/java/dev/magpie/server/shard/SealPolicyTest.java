package dev.magpie.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.session.Awaited;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SealPolicyTest {
  private static final long WINDOW = 100;
  private static final Layout LAYOUT = new Layout(10_000, 4, 4, 4);
  private static final long END_MS = LAYOUT.endOf(WINDOW);
  private static final Awaited LATE = new Awaited(true, false, true, false, false, 1);

  private final SealPolicy policy =
      new SealPolicy(
          new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000),
          WINDOW,
          END_MS - 9000,
          END_MS - 9000);

  /** A sender can cause these at will, by filling its own share or keeping the thread busy. */
  @ParameterizedTest
  @ValueSource(longs = {100, 300, 600})
  void shortOutagesHoldAWindowOnlyForOneMoreTryHoweverManyThereAre(long lengthMs) {
    assertThat(waitWithOutagesOf(lengthMs, END_MS - 2000)).isBetween(3000L, 3500 + lengthMs);
  }

  @Test
  void shortOutagesDoNotEndTheTimeForCatchingUpWithALongOne() {
    policy.noteOutage(END_MS - 1000, END_MS + 4000);
    assertThat(waitWithOutagesOf(100, END_MS + 9000)).isEqualTo(4000 + 4 * 5000);
  }

  /** By its length alone, senders could be catching up with it for two minutes. */
  @Test
  void shortOutagesDoNotStretchThatTimeBeyondTheLongestWait() {
    SealPolicy restarted = restartedAfter(30_000, END_MS - 52_000);
    assertThat(waitWithOutagesOf(restarted, 100, END_MS - 2000)).isEqualTo(60_000 - 52_000);
  }

  @Test
  void norDoTheyBringItBackOnceTheGroupHasCaughtUp() {
    SealPolicy restarted = restartedAfter(30_000, END_MS - 25_000);
    long sealedMs = LAYOUT.endOf(WINDOW - 1) + 500;
    restarted.noteOutage(sealedMs - 1100, sealedMs - 1000);
    restarted.noteSeal(WINDOW - 1, sealedMs);
    assertThat(waitWithOutagesOf(restarted, 100, END_MS - 2000)).isEqualTo(500 + 3000);
  }

  @Test
  void aPromptSealOfAWindowThatTheOutageReachedIntoEndsNoCatchingUp() {
    SealPolicy restarted = restartedAfter(30_000, END_MS - 15_000);
    restarted.noteSeal(WINDOW - 1, LAYOUT.endOf(WINDOW - 1) + 500);
    assertThat(waitWithOutagesOf(restarted, 100, END_MS - 2000)).isEqualTo(60_000 - 15_000);
  }

  /** Batches pile up during a pause, and a group that wakes may first see that it refused some. */
  @Test
  void refusalsThatAreNoticedFirstDoNotHideAPause() {
    policy.noteRefusals(END_MS + 3900, END_MS + 4000);
    policy.noteOutage(END_MS - 1000, END_MS + 4000);
    assertThat(policy.sealAtMs(WINDOW, LATE, true)).isGreaterThanOrEqualTo(END_MS + 4000 + 2500);
    assertThat(waitWithOutagesOf(100, END_MS + 4100)).isEqualTo(4000 + 4 * 5000);
  }

  @Test
  void longOutagesDoNotAddUp() {
    assertThat(waitWithOutagesOf(1000, END_MS - 2500)).isEqualTo(500 + 5 * 1000);
  }

  /** The second pause is one that no standby would bear. */
  @Test
  void aMuchLongerPauseStillRenewsTheWaitForTheNextTries() {
    policy.noteOutage(END_MS, END_MS + 2000);
    policy.noteOutage(END_MS + 2100, END_MS + 22_000);
    assertThat(policy.sealAtMs(WINDOW, LATE, true)).isEqualTo(END_MS + 22_000 + 4500);
  }

  @Test
  void aLongOutageThatBeginsWhileTheWindowWaitsCountsInFull() {
    policy.noteOutage(END_MS, END_MS + 700);
    policy.noteOutage(END_MS + 2000, END_MS + 7000);
    assertThat(waitWithOutagesOf(100, END_MS + 7100)).isEqualTo(500 + 5 * 5000);
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 1000})
  void laterPausesDoNotUseUpTheTimeForCatchingUpWhenNoBacklogComes(long lengthMs) {
    policy.noteOutage(END_MS - 1000, END_MS + 4000);
    long nowMs = END_MS + 4000;
    while (policy.sealAtMs(WINDOW, LATE, true) > nowMs) {
      nowMs += 1500;
      policy.notePause(nowMs - lengthMs, nowMs, 0);
    }
    assertThat(nowMs - END_MS).isBetween(4000 + 2500L, 4000 + 4500L);
  }

  @Test
  void aThreadThatASenderKeepsBusyForLongEarnsNoLongerWait() {
    policy.notePause(END_MS + 200, END_MS + 2200, 600);
    assertThat(waitWithOutagesOf(100, END_MS + 2300)).isEqualTo(500 + 3000);
  }

  @Test
  void aThreadThatIsBusyAfterAFailoverCountsAsAnOutage() {
    policy.noteFailover(END_MS);
    policy.notePause(END_MS + 200, END_MS + 2200, 600);
    assertThat(waitWithOutagesOf(100, END_MS + 2300)).isEqualTo(2200 + 4 * 2000);
  }

  @Test
  void aThreadThatWasStoppedCountsAsAnOutage() {
    policy.notePause(END_MS + 200, END_MS + 2200, 50);
    assertThat(waitWithOutagesOf(100, END_MS + 2300)).isEqualTo(2200 + 4 * 2000);
  }

  @Test
  void aThreadThatASenderKeepsBusyOnCrowdedProcessorsEarnsNoLongerWait() {
    policy.notePause(END_MS + 200, END_MS + 2200, 300);
    assertThat(waitWithOutagesOf(100, END_MS + 2300)).isEqualTo(500 + 3000);
  }

  @Test
  void aNewOwnerGivesSendersAsLongToLeaveTheFailedNodeAsTheOtherGroupsDo() {
    ClusterSettings settings = new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);
    SealPolicy takenOver = new SealPolicy(settings, WINDOW, END_MS - 300, END_MS + 100);
    policy.noteFailover(END_MS + 100);
    assertThat(takenOver.sealAtMs(WINDOW, LATE, true))
        .isEqualTo(policy.sealAtMs(WINDOW, LATE, true))
        .isEqualTo(END_MS + 100 + 400 + 500);
  }

  @Test
  void aPunctualSenderIsGivenUpAtTheGraceIfAllNodesAreWell() {
    assertThat(waitForAPunctualSender(false, false)).isEqualTo(500);
  }

  @Test
  void batchesThatNodesKeepHoldingEarnAPunctualSenderThreeSecondsAtMost() {
    assertThat(waitForAPunctualSender(true, false)).isEqualTo(500 + 3000);
  }

  @Test
  void aNodeThatStaysSilentLeavesTimeForTheResult() {
    assertThat(waitForAPunctualSender(true, true)).isEqualTo(8000);
  }

  @Test
  void aStallThatIsToldAgainAndAgainCountsOnce() {
    for (long ms = 500; ms <= 5000; ms += 100) {
      policy.noteStall(END_MS, END_MS + ms);
      policy.noteStall(END_MS, END_MS + ms);
    }
    assertThat(waitWithOutagesOf(100, END_MS + 5100)).isEqualTo(5 * 5000);
  }

  /** While the cluster answers slowly, the pacer lets a busy source through only this often. */
  @ParameterizedTest
  @CsvSource({"1100, true", "2500, true", "1100, false", "2500, false"})
  void aBacklogThatIsPacedIsAwaitedToItsEnd(long gapMs, boolean watermarks) {
    Awaited behind = new Awaited(true, !watermarks, watermarks, watermarks, false, 1);
    policy.noteOutage(END_MS - 5000, END_MS + 15_000);
    for (long nowMs = END_MS + 15_000 + gapMs; nowMs < END_MS + 40_000; nowMs += gapMs) {
      assertThat(policy.sealAtMs(WINDOW, behind, true)).isGreaterThan(nowMs);
      policy.noteCatchingUp(WINDOW, WINDOW, nowMs);
    }
    assertThat(policy.sealAtMs(WINDOW, behind, true)).isLessThanOrEqualTo(END_MS + 43_000);
  }

  /** All of it comes within four times the outage. */
  @Test
  @ExpectedToFail(
      value =
          "Without watermarks, a gap of half a second ends a backlog that is only a little late",
      withExceptions = AssertionError.class)
  void soIsOneWithoutWatermarksAfterAShortOutage() {
    Awaited unmarked = new Awaited(true, true, false, false, false, 1);
    policy.noteOutage(END_MS - 1000, END_MS + 1000);
    for (long nowMs = END_MS + 1100; nowMs < END_MS + 6000; nowMs += 1100) {
      assertThat(policy.sealAtMs(WINDOW, unmarked, true)).isGreaterThan(nowMs);
      policy.noteCatchingUp(WINDOW, WINDOW, nowMs);
    }
  }

  private static SealPolicy restartedAfter(long outageMs, long resumedMs) {
    ClusterSettings settings = new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);
    long crashMs = resumedMs - outageMs;
    return new SealPolicy(settings, LAYOUT.windowOf(crashMs), crashMs, resumedMs);
  }

  /** From the window's end to its seal, if the sender never comes. */
  private long waitForAPunctualSender(boolean batchesAreHeld, boolean aNodeIsSilent) {
    for (long nowMs = END_MS + 500; ; nowMs += 100) {
      RollCall.Findings findings =
          new RollCall.Findings(
              nowMs, batchesAreHeld ? nowMs : 0, aNodeIsSilent ? nowMs : 0, 0, List.of());
      policy.noteHeldUp(WINDOW, findings, nowMs);
      if (policy.sealAtMs(WINDOW, new Awaited(true, false, true, true, false, 1), true) <= nowMs) {
        return nowMs - END_MS;
      }
    }
  }

  /** From the window's end to its seal, while a backlog keeps arriving. */
  private long waitWithOutagesOf(long lengthMs, long fromMs) {
    return waitWithOutagesOf(policy, lengthMs, fromMs);
  }

  private static long waitWithOutagesOf(SealPolicy policy, long lengthMs, long fromMs) {
    for (long nowMs = fromMs; ; nowMs += lengthMs) {
      policy.noteOutage(nowMs - lengthMs, nowMs);
      policy.noteCatchingUp(WINDOW, WINDOW, nowMs);
      if (policy.sealAtMs(WINDOW, LATE, true) <= nowMs) {
        return nowMs - END_MS;
      }
    }
  }
}
