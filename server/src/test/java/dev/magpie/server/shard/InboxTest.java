package dev.magpie.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.server.runtime.IdleLoop;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.takeover.Tenure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
  private long nowMs;
  private final Loop loop = new IdleLoop(() -> nowMs);
  private final Inbox inbox = new Inbox(new Tenure("group-0", 1, loop), () -> {});

  @Test
  void admitsHalfASecondOfASlowGroupsWorkAndAllAgainWhenItIsFast() {
    int most = flood(40);
    for (int round = 0; round < 5; round++) {
      flood(40);
    }
    assertThat(most).isGreaterThan(240);
    assertThat(flood(0)).isBetween(19, 26);
    for (int round = 0; round < 20; round++) {
      flood(10_000);
    }
    assertThat(flood(0)).isEqualTo(most);
  }

  @Test
  void aLightSenderGetsInThoughTheLimitHasFallenBelowWhatAFloodHolds() {
    lowerTheLimitBelowAFlood();
    Batch light = Batch.of(new BatchId("light", "session", 0), List.of(new Event(0, "m", "eu", 1)));

    assertThat(inbox.post(light, Long.MAX_VALUE)).isNotDone();
    assertThat(inbox.post(batchOf("flood"), Long.MAX_VALUE)).isCompletedExceptionally();
  }

  @Test
  void aLightSendersLargerBatchGetsInToo() {
    lowerTheLimitBelowAFlood();

    assertThat(inbox.post(batchOf("light"), Long.MAX_VALUE)).isNotDone();
  }

  @Test
  void aLightSenderGetsInBesideAFloodOfBatchesThatAreEachAsLargeAsTheLimit() {
    inbox.post(batchOf("flood", 4000), Long.MAX_VALUE);
    List<Inbox.Letter> first = inbox.takeAll();
    while (!inbox.post(batchOf("flood", 4000), Long.MAX_VALUE).isCompletedExceptionally()) {
      nowMs += 1000;
    }
    inbox.answered(first, 0);

    assertThat(inbox.post(batchOf("light", 1000), Long.MAX_VALUE)).isNotDone();
    assertThat(inbox.post(batchOf("flood", 4000), Long.MAX_VALUE)).isCompletedExceptionally();
  }

  @Test
  void whatAFloodHoldsBeyondItsShareStillTakesTheNodesRoom() {
    lowerTheLimitBelowAFlood();

    assertThat(inbox.post(batchOf("light"), 4 << 20)).isCompletedExceptionally();
  }

  @Test
  void aReplayIsNotTakenForSlowness() {
    int most = fill();
    nowMs += 5000;
    inbox.answered(inbox.takeAll(), nowMs - 100);
    assertThat(fill()).isEqualTo(most);
  }

  private void lowerTheLimitBelowAFlood() {
    inbox.post(batchOf("flood"), Long.MAX_VALUE);
    List<Inbox.Letter> first = inbox.takeAll();
    while (!inbox.post(batchOf("flood"), Long.MAX_VALUE).isCompletedExceptionally()) {
      nowMs += 100;
    }
    inbox.answered(first, 0);
  }

  /** Fills the inbox, and answers at this many batches a second; 0 is at once. */
  private int flood(int perSecond) {
    int admitted = fill();
    nowMs += perSecond == 0 ? 0 : 1000L * admitted / perSecond;
    inbox.answered(inbox.takeAll(), 0);
    return admitted;
  }

  private static Batch batchOf(String source) {
    return batchOf(source, 500);
  }

  private static Batch batchOf(String source, int events) {
    return Batch.of(
        new BatchId(source, "session", 0),
        Collections.nCopies(events, new Event(0, "s".repeat(128), "eu", 1)));
  }

  private int fill() {
    int admitted = 0;
    while (!inbox.post(batchOf("api-" + admitted), Long.MAX_VALUE).isCompletedExceptionally()) {
      admitted++;
    }
    return admitted;
  }
}
