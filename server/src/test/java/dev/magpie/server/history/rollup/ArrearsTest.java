package dev.magpie.server.history.rollup;

import static dev.magpie.server.history.rollup.ViewLane.DECLARED;
import static dev.magpie.server.history.rollup.ViewLane.PROMPT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.history.rollup.Arrears.Owed;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrearsTest {
  private static Arrears backlog() {
    Arrears all = Arrears.NONE;
    for (long window = 10; window < 5010; window++) {
      all = all.owing(DECLARED, window, List.of(3, 1));
    }
    return all;
  }

  @Test
  void aLongBacklogTakesOneRunAndSoDoesEachGroupsPayment() {
    Arrears all = backlog();
    assertThat(all.size()).isEqualTo(1);

    for (long window = 10; window < 5010; window++) {
      all = all.paying(DECLARED, window, List.of(3), window + 90);
    }

    assertThat(all.owed()).containsExactly(new Owed(DECLARED, 10, 5009, List.of(1)));
    assertThat(all.size()).isEqualTo(2);
    assertThat(all.entriesIn(DECLARED, 0, 11)).containsExactly(100L, 101L);
    assertThat(all.entriesIn(PROMPT, 0, 11)).isEmpty();
    assertThat(all.from(5009)).isEqualTo(all);
    assertThat(all.from(5010)).isEqualTo(Arrears.NONE);
  }

  @Test
  void aSecondPaymentOfTheSameDebtIsNotNoted() {
    Arrears paid = backlog().paying(DECLARED, 20, List.of(1, 3), 0);

    assertThat(paid.paying(DECLARED, 20, List.of(3), 1)).isEqualTo(paid);
    assertThat(paid.owedIn(DECLARED, 19, 21).map(Owed::from)).containsExactly(19L, 21L);
  }
}
