package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.server.Context;
import dev.magpie.server.config.Ports;
import dev.magpie.server.security.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EndToEnd
@EnabledIf("hasPrometheus")
class PrometheusIT {
  private static final List<String> HOSTILE =
      List.of("a\"} 1\nup{b=\"", "back\\slash\\", "nul\0", "cr\r", "# HELP", " é商🐦 ");
  private static final String NEWEST =
      " and on (instance) topk(1, magpie_window_end_timestamp_seconds)";

  static boolean hasPrometheus() {
    return Cli.isInstalled("prometheus") && Cli.isInstalled("promtool");
  }

  @Test
  void everyAlertIsTestedAndHasARunbook() throws Exception {
    Path tests = Prometheus.SHIPPED.resolve("alerts_test.yml");
    Cli.ok(new ProcessBuilder("promtool", "test", "rules", tests.toString()));
    Set<String> alerts = find("(?<=- alert: )\\w+", Prometheus.SHIPPED.resolve("alerts.yml"));
    assertThat(find("(?<=- alertname: )\\w+", tests)).isEqualTo(alerts);
    assertThat(find("(?<=### )Magpie\\w+", Path.of("../docs/reference/alerts.md")))
        .isEqualTo(alerts);
  }

  @Test
  void aDeadClusterIsUnreachableBesideALiveOne(@TempDir Path dir) throws Exception {
    assertFires(
        dir,
        "MagpieUnreachable",
        """
        {series: 'up{job="magpie",cluster="main"}', values: 1 0x9},
        {series: 'up{job="magpie",cluster="staging"}', values: 1x10},
        {series: 'magpie_node_ready{cluster="main"}', values: 1 stale},
        {series: 'magpie_node_ready{cluster="staging"}', values: 1x10}
        """);
  }

  @Test
  void sendersThatLackMemoryAreLockedOut(@TempDir Path dir) throws Exception {
    assertFires(
        dir,
        "MagpieSendersLockedOut",
        "{series: 'magpie_refusal_reasons_total{reason=\"memory_full\"}', values: 0+30x10}");
  }

  @Test
  void theFirstReusedSequencesOfATokenRaiseTheAlert(@TempDir Path dir) throws Exception {
    assertFires(
        dir,
        "MagpieSequencesReused",
        """
        {series: 'magpie_refusal_reasons_total{reason="sequence_reused",token="ingest"}',
         values: _x7 50x3}
        """);
  }

  /** The series have a value for each minute, and the alert must be firing after nine. */
  private static void assertFires(Path dir, String alert, String series) throws Exception {
    String test =
        """
        rule_files: ['%s']
        tests:
          - interval: 1m
            input_series: [%s]
            promql_expr_test:
              - expr: count(ALERTS{alertname="%s",alertstate="firing"})
                eval_time: 9m
                exp_samples: [{labels: '{}', value: 1}]
        """
            .formatted(
                Prometheus.SHIPPED.resolve("alerts.yml").toAbsolutePath(),
                series.replace('\n', ' '),
                alert);
    Path file = Files.writeString(dir.resolve("test.yml"), test);
    Cli.ok(new ProcessBuilder("promtool", "test", "rules", file.toString()));
  }

  @Test
  void theShippedTargetsAreThoseOfALocalCluster() throws Exception {
    Set<String> ports =
        find("(?<=127\\.0\\.0\\.1:)\\d+", Prometheus.SHIPPED.resolve("prometheus.yml"));
    assertThat(ports)
        .map(Integer::valueOf)
        .containsExactly(Ports.DEFAULT, Ports.DEFAULT + 1, Ports.DEFAULT + 2);
  }

  @Test
  void aRealPrometheusSeesTheAnswerAndTheLossOfANode(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.secure();
      rig.cluster.start();
      try (Prometheus prometheus = new Prometheus(rig.cluster, dir);
          Senders senders = new Senders(rig)) {
        rig.awaitWhole();
        Cli.ok(
            "slo",
            "set",
            "all",
            "--under",
            "1ms",
            "--target",
            "99%",
            "--url",
            rig.node(1).url(),
            "--ca",
            rig.cluster.secrets().ca(),
            "--token-file",
            rig.cluster.secrets().token(Scope.ADMIN));
        seesTheAnswerWithHostileNames(rig, prometheus);
        eventually(
            () ->
                assertThat(
                        prometheus.query("max by (name) (magpie_slo_bad_events_total) > 0", "name"))
                    .containsOnlyKeys("all"));
        for (LocalNode node : rig.cluster.nodes()) {
          Path page = Files.write(dir.resolve("page"), node.api().get("/metrics"));
          Cli.ok(new ProcessBuilder("promtool", "check", "metrics").redirectInput(page.toFile()));
        }
        eventually(() -> everyPanelAndRuleHasData(prometheus));
        long endMs =
            Pem.certificates(rig.cluster.secrets().ca())
                .get(0)
                .getNotAfter()
                .toInstant()
                .toEpochMilli();
        assertThat(prometheus.query("magpie_certificate_expiry_timestamp_seconds", "certificate"))
            .containsEntry("ca", endMs / 1e3)
            .containsKeys("node", "api");

        rig.node(3).kill();
        senders.awaitProgress();
        eventually(
            () -> {
              assertThat(prometheus.query("ALERTS", "alertname"))
                  .containsKeys("MagpieNodeDown", "MagpieVoterMissing", "MagpieTooFewCopies")
                  .doesNotContainKeys("MagpieNoQuorum", "MagpieResultsStalled");
              assertThat(prometheus.query("sum by (cause) (magpie_takeovers_total) > 0", "cause"))
                  .containsKey("failure");
              assertThat(prometheus.query("magpie_log_serving == 1", "log"))
                  .containsOnlyKeys(Context.logsOf(rig.layout));
            });
      }
    }
  }

  private static void seesTheAnswerWithHostileNames(Rig rig, Prometheus prometheus)
      throws Exception {
    eventually(
        () -> {
          // A time far enough back that no scrape is still being stored.
          long atMs = prometheus.nowMs() - 2000;
          long nowMs = System.currentTimeMillis();
          List<Event> events = new ArrayList<>();
          for (int i = 0; i < 600; i++) {
            String name = HOSTILE.get(i % HOSTILE.size());
            events.add(new Event(nowMs + i % 5 * 250L, name, name, 1000 + i));
          }
          rig.save(rig.node(1), new BatchId("hostile", "s", nowMs), events);

          Double endS =
              prometheus.query("max(magpie_window_end_timestamp_seconds)", "", atMs).get("");
          assertThat(endS).isNotNull();
          WindowResult result = rig.sameOnEveryNode(requireNonNull(endS).longValue() - 1);
          assertThat(result.topMerchants()).extracting(Merchant::merchant).containsAll(HOSTILE);
          for (Map.Entry<String, Map<String, Double>> metric : seriesOf(result).entrySet()) {
            String label = metric.getKey().replaceAll("_.*", "");
            assertThat(prometheus.query("magpie_" + metric.getKey() + NEWEST, label, atMs))
                .as(metric.getKey())
                .isEqualTo(metric.getValue());
          }
        });
  }

  private static Map<String, Map<String, Double>> seriesOf(WindowResult result) {
    return Map.of(
        "window_events", Map.of("", (double) result.events()),
        "window_complete", Map.of("", 1.0),
        "window_unlisted_events_upper", Map.of("", (double) result.unlistedUpper()),
        "merchant_events", merchants(result, Merchant::count),
        "merchant_events_lower", merchants(result, Merchant::lower),
        "merchant_events_upper", merchants(result, Merchant::upper),
        "merchant_certain", merchants(result, each -> each.certain() ? 1L : 0L),
        "region_latency_seconds{q='0.99'}", p99s(result, Percentile::valueUs),
        "region_latency_lower_seconds{q='0.99'}", p99s(result, Percentile::lowerUs),
        "region_latency_upper_seconds{q='0.99'}", p99s(result, Percentile::upperUs));
  }

  private static Map<String, Double> merchants(WindowResult result, Function<Merchant, Long> of) {
    return result.topMerchants().stream()
        .collect(toMap(Merchant::merchant, each -> of.apply(each).doubleValue()));
  }

  private static Map<String, Double> p99s(WindowResult result, Function<Percentile, Long> of) {
    return result.regions().stream()
        .collect(
            toMap(WindowResult.Region::region, each -> of.apply(each.percentiles().get(1)) / 1e6));
  }

  private static void everyPanelAndRuleHasData(Prometheus prometheus) throws IOException {
    JsonNode dashboard = Json.MAPPER.readTree(Prometheus.SHIPPED.resolve("grafana.json").toFile());
    assertThat(dashboard.findValuesAsText("expr")).hasSizeGreaterThan(30);
    for (String expr : dashboard.findValuesAsText("expr")) {
      // Without its condition, the mark for partial results has data too.
      String query =
          expr.replace("$cluster", "main").replace("$__rate_interval", "1m").replace(" > 0", "");
      assertThat(prometheus.query(query, "").values())
          .as(query)
          .isNotEmpty()
          .doesNotContain(Double.NaN);
    }
    assertThat(prometheus.get("rules").findValuesAsText("health")).containsOnly("ok");
    Set<String> scraped = new TreeSet<>();
    prometheus.get("label/__name__/values").forEach(name -> scraped.add(name.asText()));
    assertThat(scraped)
        .containsAll(find("\\b(magpie|jvm)_\\w+", Prometheus.SHIPPED.resolve("alerts.yml")));
    Set<String> labels = new TreeSet<>();
    prometheus
        .get("labels?match%5B%5D=%7B__name__%3D~%22magpie_.%2B%22%7D")
        .forEach(label -> labels.add(label.asText()));
    labels.removeAll(Set.of("__name__", "cluster", "instance", "job", "le"));
    assertThat(find("(?<=exported_)\\w+", Prometheus.SHIPPED.resolve("alerts.yml")))
        .as("the labels that MagpieLabelsReplaced watches")
        .containsAll(labels);
    assertThat(find("\\bmagpie_\\w+", Path.of("../docs/reference/metrics.md")))
        .containsExactlyInAnyOrderElementsOf(
            scraped.stream().filter(name -> name.matches("magpie_.*(?<!_sum|_count)")).toList());
  }

  private static Set<String> find(String pattern, Path file) throws IOException {
    return new TreeSet<>(
        Pattern.compile(pattern)
            .matcher(Files.readString(file))
            .results()
            .map(MatchResult::group)
            .toList());
  }
}
