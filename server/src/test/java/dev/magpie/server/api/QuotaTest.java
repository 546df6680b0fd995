package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Quota.Caller;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private final Quota places = Quota.perToken(16);
  private final CompletableFuture<String> answer = new CompletableFuture<>();

  @Test
  void oneTokenLeavesPlacesForAnotherAndEqualQuestionsShareOne() {
    for (int question = 0; question < 100; question++) {
      assertThat(ask("flood", question % 12)).isNotDone();
    }

    assertThatThrownBy(() -> ask("flood", 12)).isInstanceOf(Refusal.class);
    assertThat(ask("other", 12)).isNotDone();
    answer.complete("");
    assertThat(ask("flood", 12)).isCompleted();
  }

  private CompletableFuture<String> ask(String token, int question) {
    return places.holdWhile(Caller.of(token), question, "busy", () -> answer);
  }
}
