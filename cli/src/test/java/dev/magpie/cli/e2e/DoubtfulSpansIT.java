package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of answer allows for spans that may repeat a request. */
@EndToEnd(cores = 3)
class DoubtfulSpansIT {
  private static final String EXPORT =
      """
      {"resourceSpans": [{"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [
        {"key": "service.instance.id", "value": {"stringValue": "api"}}]}}]}""";
  private static final String SPAN =
      """
      {"traceId": "%032x", "spanId": "%016x", "parentSpanId": "%016x", "kind": 2, "flags": 257,
       "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000, "attributes": [
         {"key": "merchant.id", "value": {"stringValue": "%s"}},
         {"key": "cloud.region", "value": {"stringValue": "%s"}}]}""";

  /**
   * Twenty requests of 90 ms have an inner span of 30 ms, and the span between is missing. A
   * hundred other merchants have thirty requests each. With a spread of 1, they lie in many groups.
   */
  @ParameterizedTest
  @ValueSource(ints = {16, 1})
  void noBoundAndNoCertainIsFalse(int spread) throws Exception {
    // With a short grace, a slow start lets the groups redate the export into different windows.
    long forever = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(Layout.of(1000, 256, spread), "auto", "auto", 10_000, forever, forever);
    try (Rig rig = new Rig(1, settings)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now() - 1;
      byte[] body = exportAt(System.currentTimeMillis());
      eventually(() -> rig.node(1).api().send("POST", "/v1/traces", body));
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      String range = "?from=" + first + "&to=" + last;
      JsonNode query = get(rig, "/v1/query" + range + "&under_us=50000");
      List<JsonNode> answers = new ArrayList<>(List.of(query, get(rig, "/v1/rollup" + range)));
      for (long window = first; window <= last; window++) {
        answers.add(get(rig, "/v1/windows/" + window));
      }
      assertThat(answers)
          .filteredOn(answer -> answer.get("events").asInt() > 0)
          .hasSize(3)
          .allSatisfy(DoubtfulSpansIT::check);
      assertThat(query.at("/top_sources/0/lower").asInt()).isEqualTo(3020);
      assertThat(query.at("/regions/0/under")).hasToString("{\"lower\":0,\"upper\":20}");
      assertThat(get(rig, "/v1/merchants/twice" + range).get("lower").asInt()).isEqualTo(20);
      assertThat(rig.node(1).api().send("GET", "/v1/report" + range + "&top=1", null))
          .asString(UTF_8)
          .contains(",20,40");
      Object url = rig.node(1).url();
      Cli.ok("verify", "--url", url, "--from", first, "--to", last);
      assertThat(Cli.ok("rollup", "--url", url, "--from", first, "--to", last).out())
          .contains("DOUBTFUL: 20 of the events");
    }
  }

  /** One pair comes whole. The other 39 are split, and most reach groups that did not see it. */
  @ParameterizedTest
  @CsvSource({"16, ''", "1, api"})
  void everyGroupDoubtsAProcessThatOneExportHasShownToNest(int spread, String source)
      throws Exception {
    try (Rig rig = new Rig(1, spread)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now() - 1;
      rig.awaitPublished(first);
      long endMs = System.currentTimeMillis();
      for (int trace = 1; trace <= 40; trace++) {
        String inner = SPAN.formatted(trace, 2, 1, endMs - 30, endMs, "m" + trace, "eu");
        String outer = SPAN.formatted(trace, 1, 0, endMs - 90, endMs, "m" + trace, "eu");
        for (String spans : trace == 1 ? List.of(inner + "," + outer) : List.of(inner, outer)) {
          String export =
              EXPORT.formatted(spans).replace(" \"flags\": 257,", "").replace("api", source);
          eventually(() -> rig.node(1).api().send("POST", "/v1/traces", export.getBytes(UTF_8)));
        }
      }
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      JsonNode rollup = get(rig, "/v1/rollup?from=" + first + "&to=" + last);
      assertThat(rollup.get("events").asInt()).isEqualTo(80);
      assertThat(rollup.findValuesAsText("doubtful_events")).containsExactly("40");
    }
  }

  private static void check(JsonNode answer) {
    assertThat(answer.at("/top_merchants/0").toString().replace('"', '\''))
        .isEqualTo("{'merchant':'twice','count':40,'lower':20,'upper':40,'certain':false}");
    assertThat(answer.at("/top_merchants/1/lower").asInt()).isEqualTo(30);
    assertThat(answer.at("/top_merchants/1/certain").asBoolean()).isTrue();
    assertThat(answer.findValuesAsText("doubtful_events")).containsExactly("20");
    assertThat(answer.at("/regions/0/percentiles/0/upper_us").asInt()).isEqualTo(90_000);
  }

  private static byte[] exportAt(long endMs) {
    StringJoiner spans = new StringJoiner(",");
    for (int trace = 1; trace <= 20; trace++) {
      spans.add(SPAN.formatted(trace, 3, 2, endMs - 30, endMs, "twice", "eu"));
      spans.add(SPAN.formatted(trace, 1, 0, endMs - 90, endMs, "twice", "eu"));
    }
    for (int trace = 100; trace < 3100; trace++) {
      spans.add(SPAN.formatted(trace, 1, 0, endMs - 5, endMs, "m" + trace % 100, "us"));
    }
    // An internal span whose parent is still open.
    spans.add(SPAN.formatted(99, 2, 1, endMs - 5, endMs, "", "").replace("d\": 2", "d\": 1"));
    return EXPORT.formatted(spans).getBytes(UTF_8);
  }

  private static JsonNode get(Rig rig, String path) throws Exception {
    return Json.MAPPER.readTree(rig.node(1).api().send("GET", path, null));
  }
}
