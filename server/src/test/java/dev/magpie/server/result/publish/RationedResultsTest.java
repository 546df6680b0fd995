package dev.magpie.server.result.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.retention.Ration;
import org.junit.jupiter.api.Test;

/** The pauses between results, with windows of a second. */
class RationedResultsTest {
  private final SteppedLoop loop = new SteppedLoop();
  private boolean spent = true;
  private final Ration ration =
      new Ration(loop, loop::nowMs, 1000, () -> spent, () -> 3_600_000, Ration.Spell.NONE);

  @Test
  void anEmptyResultIsFollowedByAQuarterOfTheTimeThatTheDisksHaveBeenSpent() {
    takeAfter100Seconds();

    assertThat(secondsUntilTheNext()).isEqualTo(25);
  }

  @Test
  void aResultWithEventsIsFollowedByThreeQuarters() {
    takeAfter100Seconds();
    ration.noteLargeEntry();

    assertThat(secondsUntilTheNext()).isEqualTo(75);
  }

  @Test
  void roomEndsTheLongerPauseAtOnce() {
    takeAfter100Seconds();
    ration.noteLargeEntry();
    spent = false;

    assertThat(secondsUntilTheNext()).isZero();
  }

  private void takeAfter100Seconds() {
    assertThat(ration.take()).isTrue();
    waitFor(100_000);
    assertThat(ration.take()).isTrue();
  }

  private int secondsUntilTheNext() {
    int seconds = 0;
    for (; !ration.take(); seconds++) {
      waitFor(1000);
    }
    return seconds;
  }

  private void waitFor(long ms) {
    loop.schedule(ms, () -> {});
    loop.runUntil(loop.nowMs() + ms);
  }
}
