package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntervalsTest {
  private int connections = 10_000;
  private final Intervals intervals = new Intervals(() -> connections);
  private long nowMs;

  @Test
  void aPauseOrAWindowsCloseAsksForNothing() {
    for (int window = 0; window < 10; window++) {
      tick(1, 5000);
      tickFor(5000, 8);
      tick(3, 200);
      tickFor(5000, 8);
    }

    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void aLoopThatStaysBehindDoublesTheIntervalUpToALimit() {
    tick(2, 600);
    assertThat(intervals.askedMs()).isEqualTo(1000);

    tickFor(60_000, 600);
    assertThat(intervals.askedMs()).isEqualTo(4000);
  }

  @Test
  void fewSendersAreNotWhatHoldsItUp() {
    connections = 2000;
    tickFor(60_000, 600);
    assertThat(intervals.askedMs()).isZero();

    connections = 6000;
    tickFor(60_000, 600);
    assertThat(intervals.askedMs()).isEqualTo(2000);

    connections = 1200;
    tick(2, 600);
    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void aShorterIntervalIsTriedAgainAndMoreRarelyAfterEachFailure() {
    tick(2, 600);
    for (long holdMs = 30_000; holdMs <= 120_000; holdMs *= 2) {
      tickFor(holdMs - 1000, 0);
      assertThat(intervals.askedMs()).isEqualTo(1000);
      tickFor(2000, 0);
      assertThat(intervals.askedMs()).isZero();
      tick(2, 600);
    }
  }

  private void tickFor(long ms, long lateMs) {
    tick((int) (ms / (Ticker.TICK_MS + lateMs)), lateMs);
  }

  private void tick(int times, long lateMs) {
    for (int i = 0; i < times; i++) {
      nowMs += Ticker.TICK_MS + lateMs;
      intervals.noteTick(nowMs, lateMs);
    }
  }
}
