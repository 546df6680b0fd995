package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import java.time.Instant;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request is answered as it was meant, or refused. */
class QueryTest extends ServedApi {
  private static final long NOW = 179_940_060;

  @BeforeEach
  void publish() {
    backend.timeMs = Instant.parse("2027-01-08T09:30:05Z").toEpochMilli();
    backend.publish(NOW - 1000, NOW - 1);
  }

  @Test
  void everyRouteButTheDashboardRefusesAnUnknownParameter() throws Exception {
    JsonNode paths = Json.MAPPER.readTree(get("/openapi.json").body()).get("paths");
    for (var path : paths.properties()) {
      String target = path.getKey().replaceAll("\\{\\w+}", "1") + "?colour=red";
      for (var operation : path.getValue().properties()) {
        var answer = call(operation.getKey().toUpperCase(Locale.ROOT), target, "");
        if (target.matches("/(\\?|assets).*")) {
          assertThat(answer.statusCode()).isIn(200, 404);
        } else {
          assertThat(answer.statusCode()).as(target).isEqualTo(400);
          assertThat(answer.body()).contains("colour is not a parameter");
          assertThat(operation.getValue().get("responses").has("400")).as(target).isTrue();
        }
      }
    }
    assertThat(backend.givenUp).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/rollup?from=-1m&to=now&complete-only=true, complete-only, complete_only",
    "GET, /v1/replay?from=-1m&to=-1m&group=0&colour=red, colour, format",
    "GET, /v1/merchants/a?name=b&from=-1m&to=now, name, step",
    "GET, /v1/merchants?name=AT&T&from=-1m&to=now, T, %26",
    "POST, /v1/withdrawals?time_only=yes, time_only, true or false",
    "GET, /v1/windows?from=2027-01-08T09:00:00&to=now, from, time zone",
    "GET, /v1/windows?from=2027-02-30T09:00:00Z&to=now, from, valid date",
    "GET, /v1/windows?from=5m&to=now, from, -5m",
    "GET, /v1/windows?from=0&to=1799400600, to, Unix time",
    "GET, /v1/rollup?from=1799400000&to=1799400600, from, Unix time",
    "GET, /v1/series?from=-1h&to=1799400600000, to, Unix time",
    "GET, /v1/replay?from=1799400000&to=1799400000, from, Unix time",
    "GET, /v1/stream?from=1799400000, from, Unix time",
    "GET, /v1/windows/1799400000, window, Unix time",
    "GET, /v1/merchants/a?from=2072-01-08T09:00:00Z&to=2072-01-08T10:00:00Z, from, a year ahead"
  })
  void aRefusalNamesTheParameterAndTheRemedy(
      String method, String target, String field, String remedy) throws Exception {
    JsonNode problem = problem(400, call(method, target, ""));
    assertThat(problem.path("field").asText()).isEqualTo(field);
    assertThat(problem.path("detail").asText()).contains(remedy);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "179940030",
        "-5m",
        "-300s",
        "2027-01-08T09:25:00Z",
        "2027-01-08t09:25:09.999999z",
        "2027-01-08T10:25:00%2B01:00",
        "2027-01-08T10:25:00+01:00",
        "2027-01-08%2003:55:00-0530"
      })
  void everyNameOfAWindowGivesThatWindow(String name) throws Exception {
    String result = MemoryBackend.resultOf(NOW - 30);
    assertThat(get("/v1/windows/" + name).body()).isEqualTo(result);
    assertThat(get("/v1/windows?from=" + name + "&to=" + name).body()).isEqualTo(result + "\n");
  }

  @Test
  void theResultOfATimeAgoIsNotCached() throws Exception {
    assertThat(get("/v1/windows/-5m").headers().allValues("Cache-Control"))
        .noneMatch(value -> value.contains("max-age"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"now", "1099511627776"})
  void aListOfResultsMayRunToTheLatest(String end) throws Exception {
    assertThat(get("/v1/windows?from=-1m&to=" + end).body().lines()).hasSize(6);
  }
}
