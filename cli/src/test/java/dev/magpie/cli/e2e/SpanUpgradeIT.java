package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.Magpie;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5.0 saved nested server spans as one event, and this one judges each alone. No retry
 * may count again after the one stop that takes a cluster from that release to this.
 */
@EndToEnd(lengthy = true)
class SpanUpgradeIT {
  private static final String OURS = System.getProperty("java.class.path");
  private static final Path OLD_LIB =
      Path.of("..", "target", "release-0.5.0", "cli", "target", "lib").toAbsolutePath();
  private static final String OLD = OLD_LIB + "/*";

  /** Long enough to kill all nodes while 0.5.0 still holds some spans. */
  private static final long GRACE_MS = 5000;

  private static final long OUTER_US = 9000;

  private static final String RESOURCE =
      """
      {"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [%s,
        {"key": "cloud.region", "value": {"stringValue": "eu"}},
        {"key": "service.instance.id", "value": {"stringValue": "%s"}}]}}""";
  private static final String SPAN =
      """
      {"traceId": "%032x", "spanId": "%016x", "parentSpanId": "%016x", "kind": 2, "flags": %d,
       "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000, "attributes": [%s]}""";

  private enum MerchantOn {
    OUTER,
    INNER,
    BOTH,
    RESOURCE
  }

  /** Two nested server spans, with a merchant that no other request has. */
  private record Request(int trace, MerchantOn place, boolean flags, String source, long endMs) {
    String merchant() {
      return "%s-%s-%s-%d".formatted(place, flags ? "flags" : "plain", source, trace);
    }

    String outer() {
      boolean named = place == MerchantOn.OUTER || place == MerchantOn.BOTH;
      return SPAN.formatted(trace, 1, 9, flags ? 0x301 : 0, endMs - 9, endMs, attribute(named));
    }

    String inner() {
      boolean named = place == MerchantOn.INNER || place == MerchantOn.BOTH;
      return SPAN.formatted(trace, 2, 1, flags ? 0x101 : 0, endMs - 8, endMs - 1, attribute(named));
    }

    String both() {
      return inner() + "," + outer();
    }

    String resourceOf(String spans) {
      return RESOURCE.formatted(spans, attribute(place == MerchantOn.RESOURCE), source);
    }

    int spansWithAMerchant() {
      return place == MerchantOn.BOTH || (place == MerchantOn.RESOURCE && !flags) ? 2 : 1;
    }

    private String attribute(boolean named) {
      return named ? attributeOf(merchant()) : "{}";
    }
  }

  private final List<Request> requests = new ArrayList<>();
  // For each merchant, the numbers of events that are right.
  private final Map<String, List<Integer>> expected = new HashMap<>();
  private int traces;

  /** With a spread of 1, 0.5.0 has an arbiter pair the spans. */
  @ParameterizedTest
  @ValueSource(ints = {16, 1})
  void noRetryCountsAgainAndNoHeldSpanIsLost(int spread) throws Exception {
    assumeTrue(Files.exists(OLD_LIB), "0.5.0 is not built");
    long forever = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(
            Layout.of(1000, 256, spread), "auto", "auto", GRACE_MS, forever, forever);
    try (Rig rig = new Rig(3, settings)) {
      run(rig, OLD, OLD, OLD);
      long first = rig.now();
      sendNew(rig.node(1), request -> List.of(1));
      List<Request> neverRepeated = newRequests();
      neverRepeated.removeIf(request -> request.place != MerchantOn.INNER);
      send(rig.node(1), neverRepeated, Request::inner);
      neverRepeated.forEach(request -> expected.put(request.merchant(), List.of(1)));
      List<Request> straddling = newRequests();
      straddling.removeIf(request -> request.place != MerchantOn.RESOURCE || !request.flags);
      send(rig.node(1), straddling, Request::inner);
      straddling.forEach(request -> expected.put(request.merchant(), List.of(1)));

      run(rig, OURS, OURS, OURS);
      send(rig.node(1), straddling, Request::outer);
      sendNew(rig.node(1), request -> List.of(request.spansWithAMerchant()));
      retryAll(rig);

      Cli.ok("upgrade", "--finalize", "--url", rig.node(1).url());
      eventually(() -> assertThat(rig.status().format()).isEqualTo(Version.FORMAT));
      rig.awaitPublished(rig.now());
      sendNew(rig.node(2), request -> List.of(request.spansWithAMerchant()));
      retryAll(rig);
      run(rig, OURS, OURS, OURS);
      retryAll(rig);

      Map<String, Integer> counts = new HashMap<>();
      Map<String, Long> longestUs = new HashMap<>();
      for (Event event : rig.replaySince(first).stream().map(row -> row.event()).toList()) {
        counts.merge(event.merchant(), 1, Integer::sum);
        longestUs.merge(event.merchant(), event.latencyUs(), Math::max);
      }
      assertThat(expected.entrySet())
          .filteredOn(right -> !right.getValue().contains(counts.getOrDefault(right.getKey(), 0)))
          .map(right -> right + ", but " + counts.get(right.getKey()))
          .isEmpty();
      assertThat(requests)
          .filteredOn(request -> request.place != MerchantOn.INNER)
          .filteredOn(request -> !Objects.equals(longestUs.get(request.merchant()), OUTER_US))
          .as("requests that lack the latency of their outer span")
          .isEmpty();
    }
  }

  /** No span has flags, and none comes in one export with its partner after the upgrade. */
  @ParameterizedTest
  @ValueSource(ints = {16, 1})
  void aPartnerThatLiesFarAwayInTheLogIsFoundOrTheSpanIsDoubtful(int spread) throws Exception {
    assumeTrue(Files.exists(OLD_LIB), "0.5.0 is not built");
    long forever = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(Layout.of(1000, 256, spread), "auto", "auto", 500, forever, forever);
    try (Rig rig = new Rig(1, settings)) {
      run(rig, OLD);
      long first = rig.now();
      // A late span counts in the oldest open window, which must not lie before the range.
      rig.awaitPublished(first);
      long nowMs = System.currentTimeMillis();
      List<Far> cases =
          List.of(
              new Far(1, "long", "api-1", nowMs, 90_000),
              new Far(2, "wide", "api-2", nowMs, 1000),
              new Far(3, "crowded", "", nowMs, 1),
              new Far(4, "long-and-crowded", "", nowMs, 90_000));
      for (Far far : cases) {
        String between = far.merchant.equals("wide") ? far.namelessInnerSpans(1100) : "";
        post(rig.node(1), List.of(far.resourceOf(far.outer() + "," + between + far.inner())));
      }
      Far split = new Far(5, "split", "api-3", nowMs, 20_000);
      post(rig.node(1), List.of(split.resourceOf(split.inner())));
      for (int export = 0; export < 120; export++) {
        List<String> crowd = new ArrayList<>();
        // Spans without a source are spread by their trace, so these share the cases' entries.
        for (Far far : List.of(cases.get(2), cases.get(3))) {
          long endMs = nowMs - far.apartMs + 200 + export;
          int id = 10 + 2 * export;
          String outer =
              SPAN.formatted(far.trace, id, 9, 0, endMs - 2, endMs, attributeOf("other"));
          String inner = SPAN.formatted(far.trace, id + 1, id, 0, endMs - 1, endMs, "{}");
          crowd.add(far.resourceOf(outer + "," + inner));
        }
        post(rig.node(1), crowd);
        if (export % 20 == 0) {
          // The index then keeps these entries apart from the next.
          rig.awaitPublished(rig.now());
        }
      }
      rig.awaitPublished(rig.now());

      run(rig, OURS);
      for (Far far : cases) {
        post(rig.node(1), List.of(far.resourceOf(far.inner())));
      }
      post(rig.node(1), List.of(split.resourceOf(split.outer())));
      Far fresh = new Far(6, "fresh", "", System.currentTimeMillis(), 1);
      post(rig.node(1), List.of(fresh.resourceOf(fresh.inner())));
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      Map<String, String> sureAndAll = new HashMap<>();
      for (String name : "long wide crowded long-and-crowded split fresh".split(" ", -1)) {
        String path = "/v1/query?from=%d&to=%d&merchant=%s".formatted(first, last, name);
        JsonNode answer = Json.MAPPER.readTree(rig.node(1).api().send("GET", path, null));
        int events = answer.get("events").asInt();
        int doubtful = answer.at("/regions/0/doubtful_events").asInt();
        sureAndAll.put(name, events - doubtful + " of " + events);
      }
      assertThat(sureAndAll)
          .as("%s", sureAndAll)
          .containsEntry("long", "1 of 1")
          .containsEntry("fresh", "1 of 1")
          .allSatisfy((name, counts) -> assertThat(counts).as(name).isIn("1 of 1", "1 of 2"));
    }
  }

  /** Two nested server spans, of which the inner one ends so long before the outer one. */
  private record Far(int trace, String merchant, String source, long endMs, long apartMs) {
    String outer() {
      return SPAN.formatted(trace, 1, 9, 0, endMs - apartMs - 9, endMs, attributeOf(merchant));
    }

    String inner() {
      return SPAN.formatted(
          trace, 2, 1, 0, endMs - apartMs - 8, endMs - apartMs, attributeOf(merchant));
    }

    String namelessInnerSpans(int count) {
      return IntStream.range(100, 100 + count)
          .mapToObj(id -> SPAN.formatted(trace, id, 1, 0, endMs - 5, endMs - 4, "{}") + ",")
          .collect(Collectors.joining());
    }

    String resourceOf(String spans) {
      return RESOURCE.formatted(spans, "{}", source);
    }
  }

  private static String attributeOf(String merchant) {
    return "{\"key\": \"merchant.id\", \"value\": {\"stringValue\": \"" + merchant + "\"}}";
  }

  /** Kills all nodes, and starts them with these releases. */
  private static void run(Rig rig, String... releases) throws Exception {
    for (int i = 0; i < releases.length; i++) {
      LocalNode node = rig.node(i + 1);
      if (node.isRunning()) {
        node.kill();
      }
      node.launchWith(
          List.of(), List.of("-cp", releases[i], Magpie.class.getName(), "node", "--config"));
    }
    rig.cluster.start();
    rig.awaitWhole();
  }

  private List<Request> newRequests() {
    List<Request> made = new ArrayList<>();
    for (MerchantOn place : MerchantOn.values()) {
      for (int i = 0; i < 16; i++) {
        String source = i < 4 ? "" : "api-" + i / 2;
        made.add(new Request(++traces, place, i % 2 == 0, source, System.currentTimeMillis()));
      }
    }
    return made;
  }

  private void sendNew(LocalNode node, Function<Request, List<Integer>> counts) throws Exception {
    List<Request> made = newRequests();
    made.forEach(request -> expected.put(request.merchant(), counts.apply(request)));
    requests.addAll(made);
    send(node, made, Request::both);
  }

  private void retryAll(Rig rig) throws Exception {
    for (LocalNode node : rig.cluster.nodes()) {
      send(node, requests, Request::inner);
      send(node, requests, Request::outer);
      send(node, requests, Request::both);
    }
  }

  private static void send(LocalNode node, List<Request> some, Function<Request, String> spans)
      throws Exception {
    post(node, some.stream().map(request -> request.resourceOf(spans.apply(request))).toList());
  }

  private static void post(LocalNode node, List<String> resources) throws Exception {
    byte[] export =
        resources.stream()
            .collect(Collectors.joining(",", "{\"resourceSpans\": [", "]}"))
            .getBytes(UTF_8);
    eventually(() -> node.api().send("POST", "/v1/traces", export));
  }
}
