package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.api.port.Intervals.Use;
import org.junit.jupiter.api.Test;

class IntervalsTest {
  private static final Use FULL = new Use(1, 0.5, 0.5);
  private static final Use ROOMY = new Use(0.32, 0.25, 0.12);

  private int connections = 10_000;
  private final Intervals intervals = new Intervals(() -> connections);

  @Test
  void aPauseOrAWindowsCloseAsksForNothing() {
    for (int window = 0; window < 10; window++) {
      look(1, new Use(1, 0, 0));
      look(4, ROOMY);
      look(1, FULL);
      look(4, ROOMY);
    }

    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void aMachineThatStaysFullDoublesTheIntervalUpToALimit() {
    look(2, FULL);
    assertThat(intervals.askedMs()).isEqualTo(1000);

    look(60, FULL);
    assertThat(intervals.askedMs()).isEqualTo(4000);
  }

  @Test
  void aFullThreadBesideIdleProcessorsDoesToo() {
    look(5, new Use(0.1, 0.05, 1));
    assertThat(intervals.askedMs()).isEqualTo(1000);
  }

  @Test
  void aMachineThatIsFullOfCompilersAsksForNothing() {
    look(60, new Use(1, 0.88, 0.3));
    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void fewSendersAreNotWhatFillsIt() {
    connections = 400;
    look(60, FULL);
    assertThat(intervals.askedMs()).isZero();

    connections = 1250;
    look(60, FULL);
    assertThat(intervals.askedMs()).isEqualTo(2000);
  }

  @Test
  void sendersThatComeAndGoChangeNothingOnAFullMachine() {
    connections = 1250;
    look(4, FULL);
    for (int senders : new int[] {2500, 240, 3500, 700}) {
      connections = senders;
      look(30, FULL);
      assertThat(intervals.askedMs()).isEqualTo(2000);
    }

    connections = 240;
    look(4, new Use(0, 0, 0));
    assertThat(intervals.askedMs()).isEqualTo(1000);
    look(4, new Use(0, 0, 0));
    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void aShorterIntervalComesBackOnlyWithRoomForIt() {
    look(2, FULL);
    look(600, new Use(0.38, 0.15, 0.1));
    assertThat(intervals.askedMs()).isEqualTo(1000);

    look(2, ROOMY);
    assertThat(intervals.askedMs()).isEqualTo(1000);
    look(10, ROOMY);
    assertThat(intervals.askedMs()).isZero();
  }

  @Test
  void aMachineWhosePacketsAreDearSettlesWhileItStillHasRoom() {
    connections = 1250;
    for (int second = 0; second < 600; second++) {
      double packets = 0.35 * 500 / Math.max(500, intervals.askedMs());
      intervals.look(new Use(0.37 + packets, 0.2, 0.1));
      if (second >= 15) {
        assertThat(intervals.askedMs()).isEqualTo(2000);
      }
    }
  }

  private void look(int times, Use use) {
    for (int i = 0; i < times; i++) {
      intervals.look(use);
    }
  }
}
