package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.json.BatchJson;
import dev.magpie.server.api.http.Problems;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A body is refused, or else means what Jackson's data binding takes it to mean. */
public final class BatchJsonFuzzer {
  record Body(String source, String session, long sequence, List<Bare> events) {}

  /** Data binding would refuse a bad label, which must not cost its event. */
  record Bare(long timeMs, String merchant, String region, long latencyUs, boolean failed) {
    Event toEvent() {
      return new Event(timeMs, merchant, region, latencyUs, failed);
    }
  }

  private BatchJsonFuzzer() {}

  public static void fuzzerTestOneInput(byte[] json) throws IOException {
    Batch batch;
    try {
      batch = BatchJson.parse(json);
    } catch (Refusal refusal) {
      assertThat(Json.MAPPER.readTree(Problems.responseTo(refusal).bytes()).path("status").asInt())
          .isIn(400, 413);
      return;
    }
    Body body = Json.read(json, Body.class);
    assertThat(batch.id()).isEqualTo(new BatchId(body.source, body.session, body.sequence));
    assertThat(batch.spelt().events()).isEqualTo(body.events.stream().map(Bare::toEvent).toList());
  }

  public static void main(String[] args) throws IOException {
    Files.writeString(Path.of(args[0], "valid"), BatchJsonTest.VALID);
    Files.writeString(
        Path.of(args[0], "labels"),
        BatchJsonTest.VALID.replace(
            "\"M\"", "\"M\",\"labels\":{\"a\":\"b\",\"c\":1},\"amount\":5,\"unit\":\"USD\""));
    Files.writeString(
        Path.of(args[0], "escapes"),
        BatchJsonTest.VALID.replace("\"M\"", "\"\\ud83d\\udc26é\",\"x\":[1.5,{\"y\":null}]"));
  }
}
