package dev.magpie.server.contracts.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickScheduleTest {
  @Test
  void tasksThatEndAtDifferentMomentsRunTogetherAgain() {
    assertThat(TickSchedule.nextAfter(400, 100)).isEqualTo(500);
    assertThat(TickSchedule.nextAfter(449, 100)).isEqualTo(500);
    assertThat(TickSchedule.nextAfter(253, 250)).isEqualTo(500);
  }

  @Test
  void aLateTaskSkipsATickInsteadOfRunningTwiceInARow() {
    assertThat(TickSchedule.nextAfter(499, 100)).isEqualTo(600);
  }
}
