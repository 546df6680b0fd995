package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.NoAnswer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class HttpTest extends ServedApi {
  @Test
  void aBatchIsSavedAndItsReceiptReturned() throws Exception {
    backend.saver = batch -> completedFuture(new Receipt(1, List.of(new Receipt.Redated(0, 9))));
    assertThat(call("POST", "/v1/events", batchJson(42, 1)).body())
        .isEqualTo("{\"saved\":1,\"redated\":[{\"index\":0,\"window\":9}]}");
    Batch batch = backend.received.remove();
    assertThat(batch.id()).isEqualTo(new BatchId("a", "s", 42));
    assertThat(batch.events()).containsExactly(new Event(5, "m", "r", 7));
  }

  @Test
  void aRequestForAnotherClusterIsRefusedAndSavesNothing() throws Exception {
    var post = at("/v1/events").POST(BodyPublishers.ofString(batchJson(0, 1)));

    problem(503, send(post.setHeader(Headers.CLUSTER, "another")));

    assertThat(backend.received).isEmpty();
    HttpResponse<String> saved = send(post.setHeader(Headers.CLUSTER, MemoryBackend.CLUSTER));
    assertThat(saved.statusCode()).isEqualTo(200);
    assertThat(get("/v1/regions").headers().firstValue(Headers.CLUSTER))
        .hasValue(MemoryBackend.CLUSTER);
    assertThat(get("/-/healthy").headers().firstValue(Headers.CLUSTER)).isEmpty();
  }

  /** As on a node that has just woken from a pause, and whose time is behind. */
  @Test
  void aReplayGets404OnlyIfThePublisherConfirmsThatItsWindowIsNotPublished() throws Exception {
    backend.publish(0, 3);
    backend.replays =
        group -> CompletableFuture.failedFuture(new Refusal(Refusal.NOT_FOUND, "to", "not ended"));
    backend.truth = completedFuture(new Backend.Published(0, 7));
    problem(503, get("/v1/replay?from=6&to=7"));
    problem(404, get("/v1/replay?from=6&to=8"));

    backend.truth = CompletableFuture.failedFuture(Refusal.unavailable("cut off"));
    problem(503, get("/v1/replay?from=6&to=8&group=0"));
  }

  @Test
  void aScrapeHasTheAnswerUntilTheNextIsThirtySecondsBeyondItsGrace() throws Exception {
    WindowResult.Tree tree = new WindowResult.Tree("flat", 1);
    WindowResult.Fold fold = new WindowResult.Fold(tree, tree);
    backend.results =
        window ->
            Json.toBytes(
                new WindowResult(
                    0,
                    0,
                    10_000,
                    "complete",
                    List.of(),
                    false,
                    0,
                    0,
                    0,
                    0,
                    null,
                    List.of(),
                    0,
                    List.of(),
                    fold));
    backend.publish(0, 0);
    backend.graceMs = 60_000;

    backend.timeMs = 20_000 + 60_000 + 30_000;
    assertThat(get("/metrics?only=answer").body()).contains("magpie_window_events ");
    backend.timeMs = 20_000 + 60_000 + 30_001;
    assertThat(get("/metrics?only=answer").body()).doesNotContain("magpie_window_events ");
    backend.timeMs = 20_000;
    backend.mayBeBehind = true;
    assertThat(get("/metrics?only=answer").body()).doesNotContain("magpie_window_events ");
  }

  @Test
  void aNodeThatMayBeBehindStatesItsTimeToNobody() throws Exception {
    backend.publish(0, 0);
    backend.timeMs = 15_000;
    assertThat(get("/v1/windows/-10s").statusCode()).isEqualTo(200);

    backend.mayBeBehind = true;

    problem(503, get("/v1/windows/-10s"));
    problem(503, get("/v1/windows?from=0&to=now"));
    problem(503, call("POST", "/v1/withdrawals?time_only=true", ""));
    assertThat(readUntil(connectAndSay(rawGet("/v1/stream")), "retry: 1000"))
        .doesNotContain(Headers.TIME + ": ");
    assertThat(get("/v1/windows/0").statusCode()).isEqualTo(200);
  }

  @Test
  void aSenderCanAskForTheTimeWithoutWithdrawingAnything() throws Exception {
    HttpResponse<String> answer = call("POST", "/v1/withdrawals?time_only=true", "");
    assertThat(answer.body()).isEqualTo("{\"saved\":[]}");
    assertThat(answer.headers().firstValue(Headers.TIME)).hasValue("" + backend.timeMs());
    problem(400, call("POST", "/v1/withdrawals?time_only=true", batchJson(0, 1)));
  }

  @Test
  void aStampedSessionCanGiveItsStampInJson() throws Exception {
    String body = batchJson(0, 1).replace("\"s\",", "\"stamped:s\",\"stamp_ms\":77,");
    assertThat(call("POST", "/v1/events", body).statusCode()).isEqualTo(200);
    assertThat(backend.received.remove().retryInfo().madeMs()).isEqualTo(77);
  }

  @Test
  void oneBadEventRefusesTheWholeBatch() throws Exception {
    String body = batchJson(0, 4).replace("7}]", "-7}]");
    assertThat(problem(400, call("POST", "/v1/events", body)).path("field").asText())
        .isEqualTo("events[3].latency_us");
    assertThat(backend.received).isEmpty();
  }

  @Test
  void anUnknownOutcomeAsksForARetry() throws Exception {
    backend.saver = batch -> failedFuture(new NoAnswer("n2", "it is down"));
    HttpResponse<String> unknown = call("POST", "/v1/events", batchJson(0, 1));
    problem(503, unknown);
    assertThat(unknown.headers().firstValue("Retry-After")).hasValue("1");
    backend.saver = batch -> failedFuture(new Refusal(Refusal.MOVED, null, "not mine"));
    problem(503, call("POST", "/v1/events", batchJson(0, 1)));
    backend.saver =
        batch -> {
          throw new Refusal(Refusal.TOO_OLD, "sequence", "too old");
        };
    HttpResponse<String> tooOld = call("POST", "/v1/events", batchJson(0, 1));
    problem(409, tooOld);
    assertThat(tooOld.headers().firstValue("Retry-After")).isEmpty();
  }

  @Test
  void theLargestBatchFitsInChunksOrGzipped() throws Exception {
    byte[] body = batchJson(0, Batch.MAX_EVENTS).getBytes(UTF_8);
    assertThat(send(chunked(body).expectContinue(true)).body()).contains("\"saved\":50000");
    assertThat(send(gzipped(body)).body()).contains("\"saved\":50000");
    problem(413, call("POST", "/v1/events", batchJson(0, Batch.MAX_EVENTS + 1)));
  }

  @Test
  void tooManyBytesAreRefusedHoweverTheyCome() throws Exception {
    String padded = batchJson(0, 1) + " ".repeat(Limits.MAX_BODY_BYTES);
    problem(413, call("POST", "/v1/events", padded));
    problem(413, send(chunked(padded.getBytes(UTF_8))));
    problem(413, send(gzipped(padded.getBytes(UTF_8))));
    String asksFirst = postHead(1 << 30).replace("Host", "Expect: 100-continue\r\nHost");
    assertThat(readToEnd(connectAndSay(asksFirst))).startsWith("HTTP/1.1 413");
    assertThat(backend.received).isEmpty();
  }

  @Test
  void aWrongEncodingIsNamed() throws Exception {
    for (String encoding : List.of("gzip", "br")) {
      HttpRequest.Builder request = chunked(batchJson(0, 1).getBytes(UTF_8));
      int status = encoding.equals("gzip") ? 400 : 415;
      assertThat(problem(status, send(request.header("Content-Encoding", encoding))).path("field"))
          .hasToString("\"Content-Encoding\"");
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    Socket socket =
        connectAndSay(
            rawPost(batchJson(0, 1))
                + rawGet("/-/healthy").repeat(500)
                + rawGet("/-/ready").replace("GET", "HEAD")
                + "GET /nothing HTTP/1.0\r\n\r\n");
    backend.received.take();
    slow.complete(new Receipt(1, List.of()));
    List<String> answers = List.of(readToEnd(socket).split("(?=HTTP/1.1 )", -1));
    assertThat(answers).hasSize(503);
    assertThat(answers.get(0)).endsWith("{\"saved\":1,\"redated\":[]}");
    assertThat(answers.subList(1, 501)).allMatch(answer -> answer.endsWith("healthy\n"));
    assertThat(answers.get(501)).containsIgnoringCase("content-length: 6").endsWith("\r\n\r\n");
    assertThat(answers.get(502)).startsWith("HTTP/1.1 404");
  }

  @Test
  void everyMistakeGetsAProblemDocument() throws Exception {
    problem(404, get("/v2/events"));
    HttpResponse<String> wrongMethod = call("POST", "/v1/regions", "");
    problem(405, wrongMethod);
    assertThat(wrongMethod.headers().firstValue("Allow")).hasValue("GET, HEAD, PUT");
    for (String garbage :
        List.of(
            "nonsense\r\n\r\n",
            "GET /v1/windows?from=%zz HTTP/1.0\r\n\r\n",
            "GET /" + "x".repeat(10_000) + " HTTP/1.1\r\n\r\n",
            postHead(5).replace("Host", "Content-Length: 6\r\nHost"),
            postHead(-1))) {
      assertThat(readToEnd(connectAndSay(garbage)))
          .startsWith("HTTP/1.1 400")
          .contains("application/problem+json");
    }
  }

  @Test
  void aNodeThatIsNotReadyIsStillHealthy() throws Exception {
    assertThat(get("/-/ready").statusCode()).isEqualTo(200);
    backend.ready = false;
    problem(503, get("/-/ready"));
    assertThat(get("/-/healthy").statusCode()).isEqualTo(200);
    assertThat(get("/v1/status").body()).contains("\"ready\":false", "\"waiting_for\"");
  }

  @Test
  void browsersKeepTheDashboardsFilesOnlyUnderTheirOwnVersion() throws Exception {
    var page = get("/");
    assertThat(page.headers().firstValue("Cache-Control")).hasValue("no-store");
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'none'", "require-trusted-types-for")
        .doesNotContain("unsafe");
    String script = page.body().replaceFirst("(?s).*\"(assets/\\w+/app.js)\".*", "/$1");
    assertThat(get(script).headers().firstValue("Cache-Control").orElseThrow())
        .contains("immutable");
    assertThat(get("/assets/older/app.js").headers().firstValue("Cache-Control"))
        .hasValue("no-store");
    assertThat(get("/assets/older/app.js").body()).isEqualTo(get(script).body());
    problem(404, get("/assets/older/..%2FRoutes.class"));
  }

  @Test
  void aPageWhoseNameWasPointedAtLoopbackGetsNothing() throws Exception {
    String page = "Host: evil.example:7401\r\nOrigin: http://evil.example:7401\r\n";
    for (String request : List.of("POST /v1/nodes/n2/give-up", "GET /v1/regions")) {
      Socket socket = connectAndSay(request + " HTTP/1.1\r\n" + page + "\r\n");
      assertThat(readUntil(socket, "\r\n")).startsWith("HTTP/1.1 403");
    }
    assertThat(backend.givenUp).isEmpty();
    for (String host : List.of("localhost:1", "n1.localhost", "127.0.0.2:1", "[::1]:1")) {
      Socket socket = connectAndSay("GET /v1/regions HTTP/1.1\r\nHost: " + host + "\r\n\r\n");
      assertThat(readUntil(socket, "\r\n")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void anOperatorManagesRegionsAndOverrules() throws Exception {
    call("PUT", "/v1/regions", "{\"regions\":[\"a+b/é\",\"eu\"],\"fixed\":true}");
    assertThat(call("PUT", "/v1/regions", "{\"fixed\":true}").statusCode()).isEqualTo(200);
    call("DELETE", "/v1/regions/a+b%2F%C3%A9", "");
    assertThat(problem(400, call("PUT", "/v1/regions", "{\"regions\":[\"x\",\"\"]}")).path("field"))
        .hasToString("\"regions[1]\"");
    problem(400, call("PUT", "/v1/regions", ""));
    assertThat(get("/v1/regions").body())
        .isEqualTo("{\"regions\":[\"eu\"],\"limit\":1024,\"fixed\":true}");

    HttpRequest.Builder forged = at("/v1/nodes/n3/give-up").POST(BodyPublishers.noBody());
    problem(403, send(forged.copy().header("Sec-Fetch-Site", "cross-site")));
    problem(403, send(forged.copy().header("Origin", "http://elsewhere.example")));
    problem(403, send(forged.copy().header("Origin", "null")));
    String own = "http://" + forged.build().uri().getAuthority();
    problem(400, send(at("/v1/events").POST(BodyPublishers.noBody()).header("Origin", own)));
    assertThat(call("POST", "/v1/nodes/n2/give-up", "").statusCode()).isEqualTo(200);
    assertThat(backend.givenUp).containsExactly("n2");
  }

  @Test
  void onlyAPageOfAnotherNodeMayReadAnswers() throws Exception {
    String allow = "Access-Control-Allow-Origin";
    String node = "http://other-node:7401";
    HttpRequest.Builder read = at("/v1/regions");
    assertThat(send(read.copy().header("Origin", node)).headers().firstValue(allow)).hasValue(node);
    assertThat(send(read.copy().header("Origin", node + "0")).headers().firstValue(allow))
        .isEmpty();

    HttpRequest.Builder ask = read.method("OPTIONS", BodyPublishers.noBody());
    String method = "Access-Control-Request-Method";
    assertThat(send(ask.copy().headers("Origin", node, method, "GET")).statusCode()).isEqualTo(200);
    problem(403, send(ask.copy().headers("Origin", node, method, "PUT")));
    problem(403, send(ask.copy().headers("Origin", node + "0", method, "GET")));
  }

  @Test
  void aShutdownAnswersWhatIsInFlight() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    Socket idle = connectAndSay(rawGet("/-/healthy"));
    readUntil(idle, "healthy\n");
    Socket busy = connectAndSay(rawPost(batchJson(0, 1)));
    backend.received.take();
    Thread closing = new Thread(server::close);
    closing.start();
    assertThat(readToEnd(idle)).isEmpty();
    slow.complete(new Receipt(1, List.of()));
    assertThat(readToEnd(busy)).startsWith("HTTP/1.1 200").contains("\"saved\":1");
    busy.close();
    closing.join();
    assertThatThrownBy(this::connect).isInstanceOf(IOException.class);
  }

  @Test
  void aMerchantWhoseNameWasCutAtAnAmpersandIsRefused() throws Exception {
    assertThat(problem(400, get("/v1/merchants?name=AT&T&from=1&to=1")).path("detail").asText())
        .contains("%26");
  }

  @Test
  void aPageOnAnotherPortOfTheSameHostMayChangeNothing() throws Exception {
    HttpRequest.Builder leap = at("/v1/clock/leap").POST(BodyPublishers.noBody());
    problem(403, send(leap.copy().header("Sec-Fetch-Site", "same-site")));
    assertThat(send(leap.copy().header("Sec-Fetch-Site", "same-origin")).statusCode())
        .isEqualTo(200);
  }

  private HttpRequest.Builder chunked(byte[] body) {
    return at("/v1/events")
        .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
  }

  private HttpRequest.Builder gzipped(byte[] body) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(body);
    }
    return chunked(packed.toByteArray()).header("Content-Encoding", "gzip");
  }
}
