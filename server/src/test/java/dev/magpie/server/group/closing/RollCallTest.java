package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.group.closing.RollCall.Answer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollCallTest {
  private static final Answer OPEN = new Answer(false, 9000, List.of(0), 60_000, List.of());

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theClusterWasOpenOnlyIfNoNodeIsSilentOrDead(boolean silent) {
    assertThat(Answer.of(List.of(OPEN, OPEN)).openForMs()).isEqualTo(60_000);
    assertThat(Answer.of(List.of(OPEN, Answer.none("n2", silent))).openForMs()).isZero();
  }
}
