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
  record Body(String source, String session, long sequence, List<Event> events) {}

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
    assertThat(batch.events()).isEqualTo(body.events);
  }

  public static void main(String[] args) throws IOException {
    Files.writeString(Path.of(args[0], "valid"), BatchJsonTest.VALID);
    Files.writeString(
        Path.of(args[0], "escapes"),
        BatchJsonTest.VALID.replace("\"M\"", "\"\\ud83d\\udc26é\",\"x\":[1.5,{\"y\":null}]"));
  }
}
