package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Pem;
import dev.magpie.server.security.Scope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** Calls every operation of a secured cluster, and holds each answer to {@code /openapi.json}. */
@EndToEnd(cores = 3)
class OpenApiIT {
  @Test
  void everyOperationAnswersAsDescribed() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.secure();
      rig.node(1).start();
      Caller caller = new Caller(rig);
      caller.until(200, "GET", "/v1/status");
      caller.call(503, "GET", "/-/ready");
      caller.call(503, "GET", "/-/safe-to-stop");
      caller.call(503, "GET", "/v1/windows/latest");
      caller.call(200, "GET", "/metrics");
      rig.cluster.start();

      aWrongAnswerWouldBeNoticed(caller.contract);
      strangers(caller);
      long window = writes(rig, caller);
      rig.awaitPublished(window + 2);
      reads(caller, window);
      restore(caller, window);
      nodes(rig, caller);
      assertThat(caller.contract.succeeded)
          .containsExactlyInAnyOrderElementsOf(
              caller.contract.operations.stream().map(Contract.Operation::id).toList());
    }
  }

  private static void aWrongAnswerWouldBeNoticed(Contract contract) {
    Contract.Operation save = contract.find("POST", URI.create("/v1/events"));
    HttpHeaders json =
        HttpHeaders.of(Map.of("Content-Type", List.of("application/json")), (name, value) -> true);
    for (String wrong :
        List.of(
            "{'saved':1}",
            "{'saved':1,'redated':[],'new':1}",
            "{'saved':1,'redated':[{'index':0,'window':'7'}]}")) {
      assertThatThrownBy(() -> contract.checkAnswer(save, 200, json, wrong.replace('\'', '"')))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static void strangers(Caller caller) throws Exception {
    for (Contract.Operation operation : caller.contract.operations) {
      String scope = operation.description().at("/security/0/token/0").asText();
      if (!scope.isEmpty()) {
        String path = operation.path().replaceAll("\\{\\w+}", "1");
        caller.send(401, operation.method(), path, "", "unknown");
        Scope other = scope.equals("read") ? Scope.INGEST : Scope.READ;
        caller.send(403, operation.method(), path, "", caller.token(other));
      }
    }
  }

  private static long writes(Rig rig, Caller caller) throws Exception {
    long nowMs = System.currentTimeMillis();
    List<Event> events = List.of(new Event(nowMs, "m", "eu", 5), new Event(0, "late", "eu", 7));
    String batch = new String(Rig.json(new BatchId("a", "s", 0), events), UTF_8);
    eventually(() -> assertThat(caller.call(200, "POST", "/v1/events", batch)).contains("index"));
    caller.call(400, "POST", "/v1/events", "{}");
    eventually(
        () -> assertThat(caller.call(200, "POST", "/v1/withdrawals", batch)).contains("0,1"));
    caller.call(400, "POST", "/v1/withdrawals", "{}");
    String feed = "/v1/feeds?source=a&feed=f&reader=";
    eventually(() -> assertThat(caller.call(200, "POST", feed + "one", "")).contains("true"));
    eventually(() -> assertThat(caller.call(200, "POST", feed + "two", "")).contains("false"));
    eventually(() -> caller.call(200, "POST", "/v1/sessions?source=a&session=s", ""));
    String unnamedSpan = "{\"resourceSpans\":[{\"scopeSpans\":[{\"spans\":[{\"kind\":2}]}]}]}";
    assertThat(caller.call(200, "POST", "/v1/traces", unnamedSpan)).contains("rejectedSpans");
    caller.call(400, "POST", "/v1/traces", "[");
    eventually(() -> caller.call(200, "PUT", "/v1/regions", "{\"regions\":[\"eu\",\"us\"]}"));
    caller.call(400, "PUT", "/v1/regions", "{}");
    caller.call(200, "DELETE", "/v1/regions/us");
    caller.call(404, "DELETE", "/v1/regions/us");
    String slo =
        "{'under_us':6,'target':0.99,'period_ms':60000,'merchants':['m']}".replace('\'', '"');
    for (String name : List.of("quick", "gone")) {
      eventually(() -> caller.call(200, "PUT", "/v1/slos/" + name, slo));
    }
    caller.call(400, "PUT", "/v1/slos/quick", "{}");
    caller.until(200, "DELETE", "/v1/slos/gone");
    caller.until(404, "DELETE", "/v1/slos/gone");
    caller.call(200, "PUT", "/v1/views/a", "{\"name\":\"a\",\"by\":[\"status\"]}");
    caller.call(400, "PUT", "/v1/views/a", "{\"name\":\"a\",\"by\":[\"Status\"]}");
    String certain = "{'name':'a','objective':{'under_us':6,'target':1,'period_ms':60000}}";
    caller.call(400, "PUT", "/v1/views/a", certain.replace('\'', '"'));
    caller.call(200, "GET", "/v1/views");
    caller.call(200, "DELETE", "/v1/views/a");
    caller.call(404, "DELETE", "/v1/views/a");
    return rig.now();
  }

  private static void reads(Caller caller, long window) throws Exception {
    String range = "from=" + (window - 200) + "&to=" + (window + 1);
    assertThat(caller.until(200, "GET", "/v1/windows?" + range)).contains("late", "0.999");
    for (String path :
        List.of(
            "/v1/windows/latest?complete_only=true",
            "/v1/changes",
            "/v1/slos",
            "/v1/slos/quick?merchant=m",
            "/v1/windows/" + window,
            "/v1/stream?from=" + window,
            "/v1/replay?from=" + window + "&to=" + window,
            "/v1/replay?format=binary&group=0&from=" + window + "&to=" + window,
            "/v1/status",
            "/v1/regions",
            "/metrics?only=answer&merchants=1",
            "/-/healthy",
            "/-/ready",
            "/-/safe-to-stop",
            "/openapi.json",
            "/",
            "/assets/any/app.js")) {
      caller.until(200, "GET", path);
    }
    for (String path :
        List.of(
            "/v1/rollup?",
            "/v1/query?under_us=9&",
            "/v1/series?step=8&",
            "/v1/series?step=1h&",
            "/v1/series?where=status:402&",
            "/v1/breakdown?by=endpoint&",
            "/v1/report?",
            "/v1/report?format=json&",
            "/v1/merchants/m?",
            "/v1/merchants?name=m&")) {
      assertThat(caller.until(200, "GET", path + range)).contains("before_first");
      caller.until(409, "GET", path + range + "&complete_only=true");
      caller.call(400, "GET", path);
    }
    assertThat(caller.until(200, "GET", "/v1/slos/quick?step=8&" + range)).contains("unproven");
    assertThat(caller.until(200, "GET", "/v1/labels?" + range)).contains("keys");
    // No view fits, and a token that may only read may not scan.
    assertThat(caller.until(403, "GET", "/v1/breakdown?by=merchant&" + range)).contains("view add");
    caller.until(404, "GET", "/v1/windows/" + (window + 100_000));
    caller.call(400, "GET", "/metrics?merchants=101");
    for (String method : List.of("PUT", "GET", "DELETE")) {
      caller.call(400, method, "/v1/nodes/%ff/drain");
    }
    caller.call(400, "DELETE", "/v1/nodes/%ff");
    caller.call(400, "POST", "/v1/nodes/%ff/give-up");
    caller.call(404, "GET", "/assets/any/none.js");
  }

  private static void restore(Caller caller, long window) throws Exception {
    caller.until(200, "GET", "/v1/summary?from=" + window + "&to=" + window);
    caller.until(200, "GET", "/v1/summary?from=0&to=0");
    caller.until(200, "GET", "/v1/restore");
    String plan =
        "{'backup':'b','window_ms':1000,'runs':[{'kind':'results','from':%d,'windows':1,'pieces':1}]}"
            .replace('\'', '"');
    caller.call(400, "PUT", "/v1/restore", "{}");
    caller.call(409, "PUT", "/v1/restore", plan.formatted(window));
    eventually(() -> caller.call(200, "PUT", "/v1/restore", plan.formatted(7)));
    String piece =
        "{'backup':'b','index':0,'results':['{\\'window\\':%d,\\'start_ms\\':%<d000}']}"
            .replace('\'', '"');
    eventually(() -> caller.call(400, "POST", "/v1/restore", piece.formatted(8)));
    eventually(
        () ->
            assertThat(caller.call(200, "POST", "/v1/restore", piece.formatted(7)))
                .contains("\"done\":true"));
  }

  /** A fourth node takes the third's seat, and the third is then given up and removed. */
  private static void nodes(Rig rig, Caller caller) throws Exception {
    caller.until(400, "POST", "/v1/clock/leap?max_windows=-1");
    caller.until(200, "POST", "/v1/clock/leap");
    caller.until(200, "POST", "/v1/upgrade/finalize");
    caller.until(409, "PUT", "/v1/nodes/n3/drain");
    caller.until(404, "GET", "/v1/nodes/nobody/drain");
    LocalNode heir = rig.cluster.addNode();
    rig.cluster.start();
    eventually(() -> assertThat(caller.call(200, "GET", "/v1/status")).contains(heir.id()));
    caller.until(200, "PUT", "/v1/voters/n3?node=" + heir.id());
    caller.until(200, "DELETE", "/v1/nodes/n3/drain");
    caller.until(409, "DELETE", "/v1/nodes/n3");
    caller.until(200, "PUT", "/v1/nodes/n3/drain");
    eventually(
        () ->
            assertThat(caller.call(200, "GET", "/v1/nodes/n3/drain")).contains("\"drained\":true"));
    rig.node(3).stop();
    caller.until(200, "POST", "/v1/nodes/n3/give-up");
    caller.until(200, "DELETE", "/v1/nodes/n3");
  }

  private static final class Caller {
    final Contract contract;
    private final Rig rig;
    private final HttpClient http;

    Caller(Rig rig) throws Exception {
      this.rig = rig;
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, Pem.trust(rig.cluster.secrets().ca()).getTrustManagers(), null);
      http = HttpClient.newBuilder().sslContext(tls).build();
      eventually(() -> rig.node(1).api().get("/-/healthy"));
      contract = new Contract(rig.node(1).api().get("/openapi.json"));
    }

    String token(Scope scope) throws Exception {
      return Files.readString(rig.cluster.secrets().token(scope)).strip();
    }

    String until(int status, String method, String path) throws Exception {
      String[] body = new String[1];
      eventually(() -> body[0] = call(status, method, path));
      return body[0];
    }

    String call(int status, String method, String path) throws Exception {
      return call(status, method, path, "");
    }

    String call(int status, String method, String path, String body) throws Exception {
      Scope scope = path.matches("/v1/(events|traces)") ? Scope.INGEST : Scope.ADMIN;
      Scope reader = path.matches("/v1/(replay|query).*") ? Scope.REPLAY : Scope.READ;
      return send(status, method, path, body, token(method.equals("GET") ? reader : scope));
    }

    String send(int status, String method, String path, String body, String token)
        throws Exception {
      URI url = rig.node(1).url().resolve(path);
      HttpRequest request =
          HttpRequest.newBuilder(url)
              .method(method, BodyPublishers.ofString(body))
              .headers("Authorization", "Bearer " + token, "Content-Type", "application/json")
              .build();
      HttpResponse<Stream<String>> answer = http.send(request, BodyHandlers.ofLines());
      String text;
      try (Stream<String> lines = answer.body()) {
        text = lines.limit(path.startsWith("/v1/stream") ? 8 : 100_000).collect(joining("\n"));
      }
      Contract.Operation operation = contract.find(method, url);
      try {
        contract.checkAnswer(operation, answer.statusCode(), answer.headers(), text);
        if (answer.statusCode() == 200) {
          contract.checkRequest(operation, url, body);
        }
      } catch (AssertionError broken) {
        // So that no waiting for another answer can hide it.
        throw new IllegalStateException(method + " " + path, broken);
      }
      assertThat(answer.statusCode()).as("%s %s: %s", method, path, text).isEqualTo(status);
      return text;
    }
  }
}
