package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TokenPlacesTest {
  private final TokenPlaces places = new TokenPlaces(16, "queries");
  private final CompletableFuture<String> answer = new CompletableFuture<>();

  @Test
  void oneTokenLeavesPlacesForAnotherAndEqualQuestionsShareOne() {
    for (int question = 0; question < 100; question++) {
      assertThat(places.ask("flood", question % 12, () -> answer)).isNotDone();
    }

    assertThatThrownBy(() -> places.ask("flood", 12, () -> answer)).isInstanceOf(Refusal.class);
    assertThat(places.ask("other", 12, () -> answer)).isNotDone();
    answer.complete("");
    assertThat(places.ask("flood", 12, () -> answer)).isCompleted();
  }
}
