package dev.magpie.server.ingest.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchAgesTest {
  private static final int GROUP = 3;

  private final BatchAges ages = new BatchAges();
  private final List<BatchAges.Sender> senders =
      Stream.generate(BatchAges.Sender::new).limit(40).toList();
  private long nowMs = 1000;

  @Test
  void aStampThatIsAlwaysOffIsNoWait() {
    assertThat(afterATick(40, sender -> 5000L * (sender - 20))).isZero();
    assertThat(afterATick(40, sender -> 5000L * (sender - 20))).isZero();
    assertThat(afterATick(40, sender -> 5000L * (sender - 20) + 700)).isEqualTo(700);
  }

  @Test
  void norIsAClockThatLosesTimeForADay() {
    for (int second = 0; second < 86_400; second++) {
      long lostMs = second / 10;
      nowMs += 900;
      assertThat(afterATick(BatchAges.LEAST_SENDERS, sender -> lostMs)).isLessThan(2);
    }
  }

  @Test
  void aMinorityOfSlowSendersShowsNoWait() {
    afterATick(40, sender -> 0);
    assertThat(afterATick(40, sender -> sender < 19 ? 3000 : 0)).isZero();
  }

  @Test
  void norDoAFewSendersWithManyBatches() {
    afterATick(40, sender -> 0);
    for (int tick = 0; tick < 30; tick++) {
      assertThat(afterATick(BatchAges.LEAST_SENDERS - 1, sender -> 3000)).isZero();
    }
  }

  @Test
  void batchesThatWaitForAnotherNodesGroupAreNotThisOnesBacklog() {
    afterATick(40, sender -> 0);
    senders.forEach(sender -> ages.note(sender, GROUP + 1, nowMs - 3000, nowMs));
    assertThat(afterATick(0, sender -> 0)).isZero();
  }

  @Test
  void aWaitIsForgottenWhenNoMoreBatchesCome() {
    afterATick(40, sender -> 0);
    assertThat(afterATick(40, sender -> 3000)).isEqualTo(3000);
    assertThat(afterATick(0, sender -> 0)).isZero();
  }

  @Test
  void alsoAfterAPauseOfTheNode() {
    afterATick(40, sender -> 0);
    afterATick(40, sender -> 0);
    nowMs += 5000;
    assertThat(afterATick(40, sender -> 5000)).isBetween(4990L, 5000L);
    assertThat(afterATick(0, sender -> 0)).isZero();
  }

  private long afterATick(int sending, IntToLongFunction ageMs) {
    nowMs += 100;
    for (int i = 0; i < sending; i++) {
      ages.note(senders.get(i), GROUP, nowMs - ageMs.applyAsLong(i), nowMs);
    }
    return ages.typicalMs(group -> group == GROUP, nowMs);
  }
}
