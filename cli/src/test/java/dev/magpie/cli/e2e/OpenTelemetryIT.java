package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.cli.e2e.LossyProxy.Fate;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Slo;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporterBuilder;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporter;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporterBuilder;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The real SDKs export to a cluster. The first answer to each export is lost, so the SDK retries
 * through another node. All is sent a third time after every node was killed.
 */
@EndToEnd
class OpenTelemetryIT {
  private static final Path NODE_SDK = Path.of("src/test/node-sdk");
  private static final Duration PATIENCE = Duration.ofMillis(Eventually.LIMIT_MS);
  private static final int EXPORTS = 3;

  private interface Service {
    void export(String url, String source, List<List<Event>> exports) throws Exception;
  }

  @Test
  void theJavaSdkIsCountedOnce() throws Exception {
    check(
        16,
        javaSdk(OtlpHttpSpanExporter.builder()),
        javaSdk(OtlpHttpSpanExporter.builder().setCompression("gzip")));
  }

  @Test
  void theNodeSdkIsCountedOnce() throws Exception {
    assumeTrue(hasNodeSdk(), "scripts/test --full installs it");
    check(4, nodeSdk("json", Map.of()), nodeSdk("protobuf", Map.of()));
  }

  @Test
  void aSecuredClusterTakesExportsWithAnIngestToken() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.secure();
      start(rig);
      long first = rig.now() - 1;
      Secrets secrets = rig.cluster.secrets();
      String token = Files.readString(secrets.token(Scope.INGEST)).strip();
      Random random = new Random(1);
      List<Event> events = events(random);
      List<Event> ofJava = events(random);
      List<Event> ofNode = hasNodeSdk() ? events(random) : List.of();

      javaSdk(
              OtlpHttpSpanExporter.builder()
                  .setTrustedCertificates(Files.readAllBytes(secrets.ca()))
                  .addHeader("Authorization", "Bearer " + token))
          .export(rig.node(1).url() + "/v1/traces", "api", List.of(events));
      String url = rig.node(2).url().toString();
      javaSdk(
              OtlpGrpcSpanExporter.builder()
                  .setTrustedCertificates(Files.readAllBytes(secrets.ca()))
                  .addHeader("Authorization", "Bearer " + token))
          .export(url, "java", List.of(ofJava));
      if (hasNodeSdk()) {
        Map<String, String> settings =
            Map.of(
                "OTEL_EXPORTER_OTLP_CERTIFICATE",
                secrets.ca().toAbsolutePath().toString(),
                "OTEL_EXPORTER_OTLP_HEADERS",
                "Authorization=Bearer%20" + token);
        exportOverGrpcFromNode(url.replace("127.0.0.1", "localhost"), settings, ofNode);
      }

      assertThat(rig.replaySince(first))
          .map(Row::event)
          .containsExactlyInAnyOrderElementsOf(
              Stream.of(events, ofJava, ofNode).flatMap(List::stream).toList());
    }
  }

  /** Each SDK's spans are sent to a node that is then killed, and again to another. */
  @Test
  void exportsOverGrpcAreCountedOnceThroughAKill() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      start(rig);
      long first = rig.now() - 1;
      Random random = new Random(4);
      List<Event> events = new ArrayList<>(events(random));

      javaSdk(OtlpGrpcSpanExporter.builder())
          .export(rig.node(1).url().toString(), "java", List.of(events));
      List<Event> ofNode = events(random);
      if (hasNodeSdk()) {
        exportOverGrpcFromNode(rig.node(1).url().toString(), Map.of(), ofNode);
      }
      rig.node(1).kill();
      Service compressing = javaSdk(OtlpGrpcSpanExporter.builder().setCompression("gzip"));
      eventually(() -> compressing.export(rig.node(2).url().toString(), "java", List.of(events)));
      if (hasNodeSdk()) {
        exportOverGrpcFromNode(rig.node(2).url().toString(), Map.of(), ofNode);
        events.addAll(ofNode);
      }

      assertThat(rig.replaySince(first))
          .map(Row::event)
          .containsExactlyInAnyOrderElementsOf(events);
    }
  }

  /** This exporter does not retry by itself. */
  private static void exportOverGrpcFromNode(
      String url, Map<String, String> environment, List<Event> events) throws Exception {
    eventually(() -> nodeSdk("grpc", environment).export(url, "node", List.of(events)));
  }

  private static boolean hasNodeSdk() {
    return Files.isDirectory(NODE_SDK.resolve("node_modules"));
  }

  /**
   * Two requests are traced twice, one of them in two exports. A third begins a trace that is
   * sampled.
   */
  @Test
  void anInnerSpanIsDoubtfulAndASampledOneLeavesNoMerchantCertain() throws Exception {
    try (Rig rig = new Rig(1, 4)) {
      start(rig);
      NodeApi node = rig.node(1).api();
      for (String key : List.of("source", "team")) {
        node.setSlo(
            key,
            new Slo(Map.of(key, Set.of("billing")), Set.of(), 1000, new BigDecimal("0.9"), 60_000));
      }
      long first = rig.now();
      CountingExporter exporter =
          new CountingExporter(
              OtlpHttpSpanExporter.builder()
                  .setEndpoint(rig.node(1).url() + "/v1/traces")
                  .setTimeout(PATIENCE)
                  .build(),
              new AtomicInteger());
      try (SdkTracerProvider provider =
          SdkTracerProvider.builder()
              .setResource(Resource.builder().put("cloud.region", "eu").build())
              .addSpanProcessor(
                  BatchSpanProcessor.builder(exporter)
                      .setScheduleDelay(PATIENCE)
                      .setExporterTimeout(PATIENCE)
                      .build())
              .build()) {
        Tracer tracer = provider.get("checkout");
        Span outer = tracer.spanBuilder("server").setSpanKind(SpanKind.SERVER).startSpan();
        serve(tracer, outer, "nested");
        outer.setStatus(StatusCode.ERROR).end();
        Span apart =
            tracer
                .spanBuilder("server")
                .setSpanKind(SpanKind.SERVER)
                .setAttribute("payment.account", "apart")
                .startSpan();
        serve(tracer, apart, "apart");
        exporter.flushUntil(3, provider);
        apart.end();
        TraceState oneIn16 = TraceState.builder().put("ot", "th:f").build();
        SpanContext noParent =
            SpanContext.create("0".repeat(32), "0".repeat(16), TraceFlags.getSampled(), oneIn16);
        serve(tracer, Span.wrap(noParent), "sampled");
        exporter.flushUntil(5, provider);
      }

      long last = rig.now();
      assertThat(rig.replaySince(first))
          .map(row -> row.event().merchant() + (row.event().failed() ? " failed" : ""))
          .containsExactlyInAnyOrder("nested", "apart", "apart", "sampled");
      Object url = rig.node(1).url();
      Cli.ok("verify", "--url", url, "--from", first, "--to", last);
      assertThat(Cli.ok("rollup", "--url", url, "--from", first, "--to", last).out())
          .contains(
              "SAMPLED: 1 of the events",
              "DOUBTFUL: 2 of the events",
              "0 of the 3 listed are certain");
      // The requests that a sampler dropped may have had any labels, but no other source.
      String range = "from=" + first + "&to=" + last;
      assertThat(node.slo("team", null, range).sampledEvents()).isEqualTo(1);
      assertThat(node.slo("source", null, range).sampledEvents()).isZero();
    }
  }

  /** Counts the spans of the exports that have succeeded. */
  private record CountingExporter(SpanExporter real, AtomicInteger exported)
      implements SpanExporter {
    /** The SDK may answer a flush with the outcome of the one that has just ended. */
    void flushUntil(int spans, SdkTracerProvider provider) throws Exception {
      eventually(
          () -> {
            assertThat(provider.forceFlush().join(PATIENCE.toMillis(), MILLISECONDS).isSuccess())
                .isTrue();
            assertThat(exported).hasValue(spans);
          });
    }

    @Override
    public CompletableResultCode export(Collection<SpanData> spans) {
      int size = spans.size();
      CompletableResultCode result = real.export(spans);
      return result.whenComplete(() -> exported.addAndGet(result.isSuccess() ? size : 0));
    }

    @Override
    public CompletableResultCode flush() {
      return real.flush();
    }

    @Override
    public CompletableResultCode shutdown() {
      return real.shutdown();
    }
  }

  private static void serve(Tracer tracer, Span parent, String merchant) {
    tracer
        .spanBuilder("handler")
        .setParent(Context.root().with(parent))
        .setSpanKind(SpanKind.SERVER)
        .setAttribute("payment.account", merchant)
        .startSpan()
        .end();
  }

  /** As a Collector may do it. Between the tries one node is killed, and then all are. */
  @Test
  void spansThatAreCutUpAndRegroupedCountOnce() throws Exception {
    try (Rig rig = new Rig(3, 4)) {
      start(rig);
      long first = rig.now() - 1;
      Random random = new Random(2);
      List<Event> events = events(random);
      List<Integer> ids = new ArrayList<>(IntStream.range(0, events.size()).boxed().toList());

      exportInParts(rig.node(1), events, ids.subList(0, 30), 30);
      rig.node(1).kill();
      exportInParts(rig.node(2), events, ids.subList(10, 45), 12);
      rig.node(2).kill();
      rig.node(3).kill();
      rig.cluster.start();
      Collections.shuffle(ids, random);
      exportInParts(rig.node(3), events, ids, 40);

      assertThat(rig.replaySince(first))
          .map(Row::event)
          .containsExactlyInAnyOrderElementsOf(events);
    }
  }

  /**
   * The new attribute is missing, so by it every span would have no source, and go to another
   * group.
   */
  @Test
  void spansCountOnceThoughAllNodesRestartWithOtherAttributes() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      start(rig);
      long first = rig.now() - 1;
      List<Event> events = events(new Random(3));
      List<Integer> ids = IntStream.range(0, events.size()).boxed().toList();
      exportInParts(rig.node(1), events, ids, ids.size());

      for (LocalNode node : rig.cluster.nodes()) {
        node.kill();
        Rig.edit(node, toml -> toml.replace("service.instance.id", "host.name"));
      }
      rig.cluster.start();
      rig.awaitWhole();
      exportInParts(rig.node(2), events, ids, ids.size());

      assertThat(rig.replaySince(first))
          .map(Row::event)
          .containsExactlyInAnyOrderElementsOf(events);
    }
  }

  /** Every other span has no source. */
  private static void exportInParts(LocalNode node, List<Event> events, List<Integer> ids, int size)
      throws Exception {
    String entry =
        """
        {"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": "%s"}}]},
         "scopeSpans": [{"spans": [%s]}]}""";
    String span =
        """
        {"spanId": "%016x", "kind": 2, "startTimeUnixNano": %d, "endTimeUnixNano": %d,
         "attributes": [{"key": "payment.account", "value": {"stringValue": "%s"}},
                        {"key": "cloud.region", "value": {"stringValue": "%s"}}]}""";
    for (int from = 0; from < ids.size(); from += size) {
      StringJoiner named = new StringJoiner(",");
      StringJoiner unnamed = new StringJoiner(",");
      for (int id : ids.subList(from, Math.min(ids.size(), from + size))) {
        Event event = events.get(id);
        long endNanos = event.timeMs() * 1_000_000;
        long startNanos = endNanos - event.latencyUs() * 1000;
        (id % 2 == 0 ? named : unnamed)
            .add(span.formatted(id + 1, startNanos, endNanos, event.merchant(), event.region()));
      }
      String json =
          "{\"resourceSpans\": [%s, %s]}"
              .formatted(entry.formatted("api", named), entry.formatted("", unnamed));
      byte[] body = json.getBytes(UTF_8);
      eventually(
          () ->
              assertThat(node.api().send("POST", "/v1/traces", body))
                  .asString(UTF_8)
                  .isEqualTo("{}"));
    }
  }

  private static void start(Rig rig) throws Exception {
    for (LocalNode node : rig.cluster.nodes()) {
      Rig.edit(node, toml -> toml.replace("merchant.id", "payment.account"));
    }
    rig.cluster.start();
    rig.awaitWhole();
  }

  private static void check(int spread, Service... services) throws Exception {
    try (Rig rig = new Rig(3, spread);
        LossyProxy proxy = new LossyProxy(rig.cluster.nodes())) {
      start(rig);
      long first = rig.now() - 1;
      AtomicInteger answers = new AtomicInteger();
      proxy.fate = () -> answers.getAndIncrement() % 2 == 0 ? Fate.RESET : Fate.PASS;

      Random random = new Random(spread);
      List<Row> sent = new ArrayList<>();
      for (int i = 0; i < services.length; i++) {
        String source = "api-" + i;
        List<List<Event>> exports = Stream.generate(() -> events(random)).limit(EXPORTS).toList();
        services[i].export(proxy.url() + "/v1/traces", source, exports);
        exports.forEach(events -> events.forEach(event -> sent.add(new Row(source, event))));
      }
      assertThat(proxy.unanswered).hasSizeGreaterThanOrEqualTo(EXPORTS * services.length);
      assertThat(answers).as("each export was retried").hasValue(2 * proxy.unanswered.size());

      for (LocalNode node : rig.cluster.nodes()) {
        node.kill();
      }
      rig.cluster.start();
      for (byte[] request : proxy.unanswered) {
        eventually(() -> assertThat(statusLineOf(rig.node(2), request)).isEqualTo("HTTP/1.1 200"));
      }

      assertThat(rig.replaySince(first)).containsExactlyInAnyOrderElementsOf(sent);
    }
  }

  private static List<Event> events(Random random) {
    return Stream.generate(
            () ->
                new Event(
                    System.currentTimeMillis(),
                    "café-" + random.nextInt(1 + random.nextInt(40)),
                    "region-" + random.nextInt(3),
                    random.nextInt(1 << random.nextInt(24))))
        .limit(50 + random.nextInt(150))
        .toList();
  }

  private static String statusLineOf(LocalNode node, byte[] request) throws Exception {
    try (Socket socket = new Socket(node.url().getHost(), node.url().getPort())) {
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readNBytes(12), UTF_8);
    }
  }

  private static Service javaSdk(OtlpHttpSpanExporterBuilder settings) {
    return javaSdk(url -> settings.setEndpoint(url).setTimeout(PATIENCE).build());
  }

  private static Service javaSdk(OtlpGrpcSpanExporterBuilder settings) {
    return javaSdk(url -> settings.setEndpoint(url).setTimeout(PATIENCE).build());
  }

  /** The same events get the same ids. */
  private record IdsFrom(Random random) implements IdGenerator {
    @Override
    public String generateSpanId() {
      return SpanId.fromLong(random.nextLong());
    }

    @Override
    public String generateTraceId() {
      return TraceId.fromLongs(random.nextLong(), random.nextLong());
    }
  }

  private static Service javaSdk(Function<String, SpanExporter> exporterTo) {
    return (url, source, exports) -> {
      // A provider for each: a flush that closely follows another may return without exporting.
      for (List<Event> events : exports) {
        SpanExporter exporter = exporterTo.apply(url);
        try (SdkTracerProvider provider =
            SdkTracerProvider.builder()
                .setResource(Resource.builder().put("service.instance.id", source).build())
                .setIdGenerator(new IdsFrom(new Random(events.hashCode())))
                .addSpanProcessor(
                    BatchSpanProcessor.builder(exporter).setExporterTimeout(PATIENCE).build())
                .build()) {
          events.forEach(event -> trace(provider.get("checkout"), event));
          assertThat(provider.forceFlush().join(PATIENCE.toMillis(), MILLISECONDS).isSuccess())
              .isTrue();
        }
      }
    };
  }

  private static void trace(Tracer tracer, Event event) {
    long endUs = event.timeMs() * 1000;
    for (SpanKind kind : List.of(SpanKind.SERVER, SpanKind.CLIENT)) {
      tracer
          .spanBuilder("charge")
          .setSpanKind(kind)
          .setAttribute("payment.account", event.merchant())
          .setAttribute("cloud.region", event.region())
          .setStartTimestamp(endUs - event.latencyUs(), MICROSECONDS)
          .startSpan()
          .end(endUs, MICROSECONDS);
    }
  }

  private static Service nodeSdk(String encoding, Map<String, String> environment) {
    return (url, source, exports) -> {
      ProcessBuilder service =
          new ProcessBuilder("node", "service.js", url, encoding, source)
              .directory(NODE_SDK.toFile())
              .redirectErrorStream(true);
      service.environment().putAll(environment);
      Process process = service.start();
      try {
        try (OutputStream input = process.getOutputStream()) {
          for (List<Event> events : exports) {
            input.write(Json.toBytes(events));
            input.write('\n');
          }
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
      } finally {
        process.destroyForcibly();
      }
    };
  }
}
