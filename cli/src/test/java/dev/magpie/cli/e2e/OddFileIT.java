package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Json;
import org.junit.jupiter.api.Test;

/** One node's file differs from the other's in settings that a node may join with. */
@EndToEnd(cores = 3)
class OddFileIT {
  private static final long RETENTION_MS = 3_600_000;
  private static final String EXPORT =
      """
      {"resourceSpans": [{
        "resource": {"attributes": [
          {"key": "service.instance.id", "value": {"stringValue": "api-1"}},
          {"key": "host.name", "value": {"stringValue": "host-7"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
        "scopeSpans": [{"spans": [{
          "traceId": "0102030405060708090a0b0c0d0e0f10", "spanId": "0102030405060708", "kind": 2,
          "startTimeUnixNano": "%1$d000000", "endTimeUnixNano": "%1$d500000",
          "attributes": [{"key": "merchant.id", "value": {"stringValue": "paid"}}]}]}]}]}
      """;

  @Test
  void bothNodesActAlikeAndSayHowTheyDiffer() throws Exception {
    try (Rig rig = new Rig(2, 16, RETENTION_MS)) {
      Rig.edit(
          rig.node(2),
          toml ->
              toml.replace("service.instance.id", "host.name")
                  .replace("\nretention = \"1h\"", "\nretention = \"5m\""));
      rig.cluster.start();
      for (LocalNode node : rig.cluster.nodes()) {
        eventually(
            () -> {
              ClusterStatus status = node.api().status();
              assertThat(status.waitingFor())
                  .contains("The nodes differ in cluster.retention: 1h on n1; 5m on n2.")
                  .anyMatch(line -> line.startsWith("The nodes differ in otlp"));
              assertThat(status.settings()).returns(RETENTION_MS, ClusterSettings::retentionMs);
            });
      }

      byte[] export = EXPORT.formatted(System.currentTimeMillis()).getBytes(UTF_8);
      for (LocalNode node : rig.cluster.nodes()) {
        eventually(() -> node.api().send("POST", "/v1/traces", export));
      }
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      String range = "/v1/rollup?from=" + (last - 300) + "&to=" + last;
      eventually(
          () ->
              assertThat(Json.MAPPER.readTree(rig.node(1).api().get(range)).path("events").asLong())
                  .isOne());
    }
  }
}
