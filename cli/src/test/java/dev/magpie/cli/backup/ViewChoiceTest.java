package dev.magpie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.cli.backup.RandomHistory.Trouble;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Json;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.view.ViewSummaries;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ViewChoiceTest {
  @Test
  void theViewWithTheMostWindowsAnswersAndNeverAnObjective() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of())) {
      history.setObjective();
      history.live(1);
      history.define("endpoints", List.of("endpoint"), List.of());
      history.live(2);

      assertThat(ask(history, "by=endpoint").view()).isEqualTo("(labels)");
      assertThat(ask(history, "").view()).isEqualTo("endpoints");
      // This cluster has no saved events, so its refusal shows that no view was found.
      assertThatThrownBy(() -> ask(history, "by=endpoint,version"))
          .hasMessageContaining("has no split");
    }
  }

  @Test
  void amongEqualsTheOneThatHasDroppedNoRowAnswers() throws IOException {
    try (RandomHistory history =
        new RandomHistory(new SplittableRandom(0), Set.of(Trouble.FLOOD))) {
      history.defineAll();
      while (history.saved.stream().map(SavedRequest::merchant).distinct().count() < 1024) {
        history.live(1);
      }

      assertThat(ask(history, "by=endpoint,region").view()).isEqualTo("narrow");
    }
  }

  @Test
  void lateEventsThatMayPassAFilterCutItsFewEventsShort() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of())) {
      history.cluster.publish(1000);
      history.cluster.fold = window -> ViewSummaries.unlabelled(window, window);
      history.cluster.publish(1000);
      history.cluster.late = List.of(new LateEvents.Key(history.first + 1, "m"));
      history.cluster.publish(1000);

      String range = "from=%d&to=%<d".formatted(history.first + 1);
      assertThat(history.cluster.api.get("/v1/rollup?complete_only=true&" + range)).isNotEmpty();
      assertThatThrownBy(
              () ->
                  history.cluster.api.get(
                      "/v1/breakdown?where=endpoint:/rare&complete_only=true&" + range))
          .hasMessageContaining("cut short");
    }
  }

  private static BreakdownAnswer ask(RandomHistory history, String question) throws IOException {
    String range = "from=" + history.first + "&to=" + history.latest();
    return Json.read(
        history.cluster.api.get("/v1/breakdown?" + range + "&" + question), BreakdownAnswer.class);
  }
}
