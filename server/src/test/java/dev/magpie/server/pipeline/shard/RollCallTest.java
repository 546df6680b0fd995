package dev.magpie.server.pipeline.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import dev.magpie.server.pipeline.shard.RollCall.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static final Answer OPEN = new Answer(false, 9000, List.of(0), 5000, List.of());

  @Test
  void aNodeOfTheLastReleaseThatAnswersRaisesNoDoubt() {
    assertThat(Answer.of(List.of(OPEN, ofTheLastRelease(false))).openForMs()).isEqualTo(5000);
  }

  @Test
  void oneThatIsSilentOrDeadDoes() {
    assertThat(Answer.of(List.of(OPEN, ofTheLastRelease(true))).openForMs()).isZero();
    assertThat(Answer.of(List.of(OPEN, Answer.none("n2", false))).openForMs()).isZero();
  }

  private static Answer ofTheLastRelease(boolean silent) {
    String json = "{\"silent\": %s, \"held_ago_ms\": 9000, \"served\": [1]}".formatted(silent);
    return Json.read(json.getBytes(UTF_8), Answer.class);
  }
}
