package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeAnswersTest {
  private static final int BYTES = 1000;
  private static final long SLOW_NANOS = 100;

  private long nanos;
  private final LargeAnswers room = new LargeAnswers(BYTES, SLOW_NANOS, () -> nanos);

  @Test
  void theSlowestReaderGivesWayToANewOneAndAPromptOneDoesNot() {
    LargeAnswers.Reading slowest = begin();
    nanos++;
    LargeAnswers.Reading next = begin();
    assertThatThrownBy(this::begin).isInstanceOf(Refusal.class);

    nanos += SLOW_NANOS;
    LargeAnswers.Reading fresh = begin();

    assertThat(slowest.isDone()).isFalse();
    assertThatThrownBy(slowest::nextSlice).isInstanceOf(Refusal.class);
    assertThat(next.nextSlice()).hasSize(BYTES);
    assertThat(fresh.nextSlice()).hasSize(BYTES);
    assertThat(fresh.isDone()).isTrue();
  }

  @Test
  void anAnswerThatIsReadOrLeftGivesItsRoomBack() {
    for (int i = 0; i < 10; i++) {
      LargeAnswers.Reading read = begin();
      LargeAnswers.Reading left = begin();
      read.nextSlice();
      read.end();
      left.end();
    }
    begin();
    begin();
    assertThatThrownBy(this::begin).isInstanceOf(Refusal.class);
  }

  @Test
  void oneTokensReadersNeitherKeepOutNorDisplaceAnothers() {
    begin("flood");
    begin("flood");
    LargeAnswers.Reading other = begin("other");
    for (int i = 0; i < 3; i++) {
      nanos += SLOW_NANOS;
      begin("flood");
    }

    assertThat(other.nextSlice()).isNotEmpty();
  }

  private LargeAnswers.Reading begin() {
    return begin("");
  }

  private LargeAnswers.Reading begin(String token) {
    return room.begin(token, List.of(new byte[BYTES]));
  }
}
