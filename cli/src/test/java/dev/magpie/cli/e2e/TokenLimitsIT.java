package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.MagpieClient;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Pem;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** One token's holder cannot lock out another's. At spread 1, every group sees every source. */
@EndToEnd(cores = 3)
@SuppressWarnings("NullAway.Init")
class TokenLimitsIT {
  private static final String EVENTS = "/v1/events";
  private static final long TIME_MS = System.currentTimeMillis();

  private HttpClient http;

  @Test
  void limitsAndTiesHoldThroughEveryNodeAndAfterARestart() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.secure();
      Secrets secrets = rig.cluster.secrets();
      String fleet = Files.readString(secrets.token(Scope.INGEST)).strip();
      String shop =
          Cli.ok(
                  "token",
                  "add",
                  "--file",
                  secrets.tokens(),
                  "shop",
                  "ingest",
                  "--source",
                  "shop-*",
                  "--max-sources",
                  2,
                  "--max-sessions",
                  3,
                  "--max-regions",
                  1)
              .out()
              .strip();
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, Pem.trust(secrets.ca()).getTrustManagers(), null);
      http = HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1).build();
      rig.cluster.start();
      expect("200", rig.node(1), fleet, EVENTS, batch("api-1", "a", 0, "eu"));
      expect("200", rig.node(1), shop, EVENTS, batch("shop-1", "a", 0, "eu"));
      expect("200", rig.node(2), shop, EVENTS, batch("shop-2", "a", 0, "moon"));
      expect("429 .*2 sources", rig.node(3), shop, EVENTS, batch("shop-3", "a", 0, "eu"));
      expect("200", rig.node(3), shop, EVENTS, batch("shop-1", "b", 0, "eu"));

      rig.cluster.kill();
      rig.cluster.start();
      for (LocalNode node : rig.cluster.nodes()) {
        expect("429 .*3 sessions", node, shop, EVENTS, batch("shop-1", "c", 0, "eu"));
        expect("400 .*1 regions", node, shop, EVENTS, batch("shop-1", "a", 1, "mars"));
        expect("200", node, shop, EVENTS, batch("shop-1", "a", 2, "moon"));
        expect("200", node, fleet, EVENTS, batch("api-" + node.id(), "a", 0, "near-" + node.id()));
        for (String path : List.of(EVENTS, "/v1/withdrawals")) {
          expect("403", node, shop, path, batch("api-1", "a", 1, "eu"));
          expect("403", node, fleet, path, batch("shop-1", "a", 3, "eu"));
        }
        expect("403", node, shop, "/v1/traces", exportOf("api-1"));
        expect("200", node, shop, "/v1/traces", exportOf("shop-9"));
      }
      expect("200", rig.node(1), fleet, EVENTS, batch("api-1", "a", 1, "eu"));
      Credentials credentials = Credentials.NONE.withCa(secrets.ca()).withToken(shop);
      try (MagpieClient client =
          MagpieClient.builder("api-1", rig.node(1).url().toString())
              .credentials(credentials)
              .discoverNodes(false)
              .build()) {
        client.record("m", "eu", 1);
        // Three refusals were of the requests above. Two more show that the client tried again.
        String refusedTwice = "reason=\"foreign_source\",token=\"shop\"} ([5-9]|\\d\\d)";
        eventually(
            () ->
                assertThat(new String(rig.node(1).api().get("/metrics"), UTF_8))
                    .containsPattern(refusedTwice));
        assertThat(client.stats().saved()).isZero();
        assertThat(client.stats().pending()).isOne();
      }

      assertThat(new String(rig.node(2).api().get("/metrics"), UTF_8))
          .contains("magpie_refusal_reasons_total{reason=\"token_limit\",token=\"shop\"} 2")
          .contains("magpie_refusal_reasons_total{reason=\"foreign_source\",token=\"ingest\"} 2");
      assertThat(rig.node(2).logTail(1000).lines().filter(line -> line.contains("'shop' may not")))
          .as("of three refusals")
          .hasSize(1);

      Cli.ok("token", "limit", "--file", secrets.tokens(), "shop", "--max-sessions", 4);
      Cli.ok(
          "regions",
          "retire",
          "moon",
          "--url",
          rig.node(1).url(),
          "--ca",
          secrets.ca(),
          "--token-file",
          secrets.token(Scope.ADMIN));
      eventually(() -> expect("200", rig.node(1), shop, EVENTS, batch("shop-1", "c", 0, "mars")));
      expect("403", rig.node(1), shop, EVENTS, batch("api-1", "a", 2, "eu"));

      Cli.ok("token", "limit", "--file", secrets.tokens(), "shop", "--max-rate", 1);
      byte[] saved = batch("shop-1", "a", 0, "eu");
      eventually(() -> expect("429 .*1 events a second", rig.node(1), shop, EVENTS, saved));
      expect("200", rig.node(1), fleet, EVENTS, batch("api-1", "a", 3, "eu"));
      eventually(() -> expect("200", rig.node(1), shop, EVENTS, saved));
    }
  }

  /** The pattern is for the status, a space and the body of the first answer that is not 503. */
  private void expect(String pattern, LocalNode node, String token, String path, byte[] body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve(path))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    StringBuilder answer = new StringBuilder();
    eventually(
        () -> {
          HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
          assertThat(response.statusCode()).isNotEqualTo(503);
          answer.append(response.statusCode()).append(' ').append(response.body());
        });
    assertThat(answer).containsPattern("^" + pattern);
  }

  private static byte[] batch(String source, String session, long sequence, String region) {
    return Rig.json(
        new BatchId(source, session, sequence), List.of(new Event(TIME_MS, "m", region, 1)));
  }

  private static byte[] exportOf(String source) {
    return """
        {"resourceSpans": [{
          "resource": {"attributes": [
            {"key": "service.instance.id", "value": {"stringValue": "%s"}},
            {"key": "merchant.id", "value": {"stringValue": "m"}},
            {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
          "scopeSpans": [{"spans": [{"kind": 2, "startTimeUnixNano": "1", "endTimeUnixNano": "2"}]}]}]}
        """
        .formatted(source)
        .getBytes(UTF_8);
  }
}
