package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SloStatus;
import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sender delivers its backlog after the windows of its time were published as complete. */
@EndToEnd
class LateEventsIT {
  @Test
  void everyNodeRefusesThatTimeAndFindsTheEventsByTheirOwnTimeAlsoAfterATakeover()
      throws Exception {
    try (Rig rig = new Rig(3, 4)) {
      rig.cluster.start();
      rig.awaitWhole();
      NodeApi reader = new NodeApi(rig.node(1).url()).patient();
      Cli.ok("slo", "set", "quick", "--under", "5ms", "--target", "99%", "--url", reader.url());
      long window = rig.now() + 2;
      rig.awaitPublished(window + 3);
      String range = "from=" + window + "&to=" + window;
      byte[] result = reader.get("/v1/windows/" + window);
      assertThat(json(reader, "/v1/rollup?" + range).path("late_events").asLong(-1)).isZero();

      long timeMs = reader.settings().layout().startOf(window);
      List<Event> backlog = Collections.nCopies(30, new Event(timeMs, "shop", "eu", 7000));
      rig.save(rig.node(1), new BatchId("cut-off", "s", 0), backlog);
      // Their window mostly has no result yet.
      SloStatus status = reader.slo("quick", null, range);
      assertThat(status.verdict()).isEqualTo(SloStatus.UNPROVEN);
      assertThat(status.badEvents().upper() == 30 || !status.lateHiddenIn().isEmpty()).isTrue();
      rig.awaitPublished(rig.now() + 1);

      assertThat(reader.get("/v1/windows/" + window)).isEqualTo(result);
      for (int node = 1; node <= 3; node++) {
        checkAnswers(rig.node(node).url(), range);
      }
      URI url = reader.url();
      assertThat(Cli.ok("rollup", "--url", url, "--from", window, "--to", window).out())
          .contains("30 events of this time came late");
      assertThat(
              Cli.ok("query", "--url", url, "--from", window, "--to", window, "--dated", "event")
                  .out())
          .contains("30 events match");
      assertThat(
              Cli.ok("replay", "--url", url, "--from", window, "--to", window, "--dated", "event")
                  .out())
          .hasLineCount(31);
      String split = "breakdown --by merchant --url %s --from %d --to %d --dated event";
      assertThat(Cli.ok((Object[]) split.formatted(url, window, window).split(" ", -1)).out())
          .containsPattern("shop +30 ");
      assertThatThrownBy(() -> reader.get("/v1/query?dated=now&" + range))
          .hasMessageContaining("must be window or event");

      int publisher = Integer.parseInt(String.valueOf(rig.status().publisher()).substring(1));
      rig.node(publisher).kill();
      rig.awaitPublished(rig.now() + 1);
      checkAnswers(rig.node(publisher % 3 + 1).url(), range);
    }
  }

  private static void checkAnswers(URI url, String range) throws Exception {
    NodeApi node = new NodeApi(url).patient();
    for (String path : List.of("rollup", "series", "merchants/shop", "query")) {
      String asked = "/v1/" + path + "?" + range;
      eventually(() -> assertThat(json(node, asked).path("late_events").asLong()).isEqualTo(30));
      assertThat(json(node, asked).path("late_events_exact").asBoolean()).as(asked).isTrue();
      assertThatThrownBy(() -> node.get(asked + "&complete_only=true"))
          .isInstanceOfSatisfying(
              Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(409));
    }

    assertThat(json(node, "/v1/query?merchant=other&" + range).path("late_events").asLong(-1))
        .isZero();
    assertThat(json(node, "/v1/query?dated=event&" + range).path("events").asLong()).isEqualTo(30);
    JsonNode split =
        json(node, "/v1/breakdown?by=merchant&dated=event&complete_only=true&" + range);
    assertThat(split.at("/rows/0/events/lower").asLong()).isEqualTo(30);
    assertThat(split.at("/rows/0/events/upper").asLong()).isEqualTo(30);
    assertThat(json(node, "/v1/breakdown?by=merchant&" + range).path("rows")).isEmpty();
    assertThat(node.get("/v1/replay?dated=event&" + range)).asString().hasLineCount(31);
    assertThat(node.get("/v1/replay?" + range)).asString().hasLineCount(1);
  }

  private static JsonNode json(NodeApi node, String path) throws IOException {
    return Json.MAPPER.readTree(node.get(path));
  }
}
