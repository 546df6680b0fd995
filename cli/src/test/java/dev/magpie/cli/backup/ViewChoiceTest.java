package dev.magpie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.backup.AnswerJudge.Span;
import dev.magpie.cli.backup.RandomHistory.Trouble;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.history.query.Share;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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
  void theSavedEventsGiveWhatAViewLacksInAnAnswerAndInASeries() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of())) {
      List<String> by = List.of("merchant", "region");
      history.define("shops", by, List.of());
      history.live(4);
      history.remove("shops");
      history.live(3);
      history.define("shops", by, List.of());
      history.live(2);
      history.cluster.oldestEvents = history.first + 2;
      AnswerJudge judge = new AnswerJudge(history);
      Span all = new Span(history.first, history.latest());

      history.cluster.scan = windows -> scanOf(history, windows, by);
      JsonNode answer = judge.breakdown(all, by, "");
      assertThat(answer.get("missing")).isEmpty();
      assertThat(answer.get("events").asInt()).isEqualTo(history.saved.size());

      history.cluster.scan = windows -> scanOf(history, windows, List.of("region"));
      JsonNode series =
          Json.read(
              history.cluster.api.get(
                  "/v1/series?step=2&where=region:r0&where=region:r1&" + all.parameters()),
              JsonNode.class);
      assertThat(series.get("missing")).isEmpty();
      assertThat(series.get("points").findValues("region")).isNotEmpty();

      history.cluster.scan =
          windows -> {
            throw Refusal.overloaded("the nodes are busy");
          };
      assertThat(judge.breakdown(all, by, "").get("missing")).hasSize(1);
    }
  }

  private static Share scanOf(RandomHistory history, Windows windows, List<String> by) {
    View view = View.of(new Selection(by, Map.of()));
    ViewRecorder recorder = new ViewRecorder(List.of(view));
    recorder.add(
        new SavedRequest.Columns(
            history.saved.stream().filter(one -> windows.contains(one.window())).toList()));
    return new Share(recorder.summarize(0, ShardSet.of(0), 1), view, true, List.of());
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
