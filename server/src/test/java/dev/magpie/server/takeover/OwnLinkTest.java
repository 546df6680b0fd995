package dev.magpie.server.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OwnLinkTest {
  private final OwnLink link = new OwnLink();
  private long nowMs;

  @Test
  void isPoorWhileEveryReplyIsLateAndSoonAfter() {
    pass(1_000, true, 700, 900);
    assertThat(link.isPoor(nowMs)).isTrue();
    pass(1_000, true, 1, 1);
    assertThat(link.isPoor(nowMs)).isFalse();
  }

  @Test
  void isNotBlamedForOneSlowNode() {
    pass(5_000, true, 1, 900);
    assertThat(link.isPoor(nowMs)).isFalse();
  }

  @Test
  void isNotBlamedForSilence() {
    pass(5_000, true);
    assertThat(link.isPoor(nowMs)).isFalse();
  }

  @Test
  void isNotBlamedForABusyProcessor() {
    pass(5_000, false, 700, 900);
    assertThat(link.isPoor(nowMs)).isFalse();
  }

  private void pass(long forMs, boolean telling, long... roundTripsMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += Standby.PING_MS) {
      for (long roundTripMs : roundTripsMs) {
        link.replied(nowMs, roundTripMs);
      }
      link.tick(nowMs, telling);
    }
  }
}
