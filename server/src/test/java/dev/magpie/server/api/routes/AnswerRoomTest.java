package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loans;
import org.junit.jupiter.api.Test;

class AnswerRoomTest {
  private static final long MB = 1 << 20;

  private final Loans loans = new Loans(50 * MB);
  private final AnswerRoom room = new AnswerRoom(() -> loans, "reader");

  @Test
  void whatIsKeptAddsUpAndStepsDoNot() {
    for (int point = 0; point < 10; point++) {
      room.accept(20 * MB);
      room.hold(MB);
    }
    assertThat(loans.lentBytes()).isEqualTo(29 * MB);

    room.endStep();
    assertThat(loans.lentBytes()).isEqualTo(10 * MB);
    room.keep(3 * MB);
    assertThat(loans.lentBytes()).isEqualTo(3 * MB);
    room.close();
    assertThat(loans.lentBytes()).isZero();
  }

  @Test
  void aFullNodeAnswersSmallQuestionsAndTellsWhetherWaitingCanHelp() {
    loans.setGroupBytes(50 * MB);
    room.accept(MB);
    assertRefused(2 * MB, Refusal.OVERLOADED);
    assertRefused(51 * MB, Refusal.UNAVAILABLE);
  }

  @Test
  void pointsThatLeaveNoRoomForTheNextReadNeedALargerNode() {
    room.hold(25 * MB);
    assertThatThrownBy(() -> room.hold(1)).hasMessageContaining("a larger node");
  }

  private void assertRefused(long bytes, int status) {
    assertThatThrownBy(() -> room.accept(bytes))
        .isInstanceOfSatisfying(Refusal.class, why -> assertThat(why.status()).isEqualTo(status));
  }
}
