package dev.magpie.server.api;

import static dev.magpie.server.api.BinaryTest.assertEnds;
import static dev.magpie.server.api.BinaryTest.batch;
import static dev.magpie.server.api.BinaryTest.frame;
import static dev.magpie.server.api.BinaryTest.read;
import static dev.magpie.server.api.BinaryTest.say;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Reply;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.security.ApiSecurity;
import dev.magpie.server.security.AuditLog;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import dev.magpie.server.security.TokenFile;
import dev.magpie.server.security.Tokens;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.EventExecutor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

@SuppressWarnings("NullAway.Init")
class SecuredApiTest extends ServedApi {
  private static final Limits QUICK = new Limits(1000, 64, 64 << 20, 4000, LONG_MS, LONG_MS);

  // The JDK closes a TLS socket that nothing refers to, whenever it next collects garbage.
  private final List<Socket> keptOpen = new ArrayList<>();

  @TempDir private Path dir;
  private Secrets secrets;
  private ApiSecurity guard;
  private SSLContext trusting;
  private final Map<Scope, String> onlyFor = new EnumMap<>(Scope.class);

  @BeforeEach
  void secure() throws Exception {
    secrets = Secrets.open(dir);
    for (Scope scope : Scope.values()) {
      onlyFor.put(
          scope, TokenFile.add(secrets.tokens(), scope + "-only", Set.of(scope), entry -> entry));
    }
    guard = ApiSecurity.open(secrets.certify("n1", List.of("127.0.0.1")));
    security = guard;
    restartWith(QUICK);
    trusting = SSLContext.getInstance("TLS");
    trusting.init(null, Pem.trust(secrets.ca()).getTrustManagers(), null);
    backend.publish(1, 1);
  }

  @AfterEach
  void stopFollowingTokens() {
    guard.close();
  }

  @Test
  void aCallerThatGaveUpWhileTheNodeWasBusyCostsNoHandshake() throws Exception {
    assumeTrue(
        Epoll.isAvailable(), "only epoll reports a hang-up together with the bytes before it");
    SSLEngine engine = trusting.createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    CompletableFuture<Void> free = new CompletableFuture<>();
    for (EventExecutor loop : loops.group()) {
      CompletableFuture<Void> busy = new CompletableFuture<>();
      loop.execute(
          () -> {
            busy.complete(null);
            free.join();
          });
      busy.join();
    }
    Socket gone = connect();
    Socket patient = connect();
    gone.getOutputStream().write(hello.array(), 0, hello.position());
    patient.getOutputStream().write(hello.array(), 0, hello.position());
    gone.shutdownOutput();
    free.complete(null);

    assertThat(patient.getInputStream().read()).as("a handshake record").isEqualTo(22);
    assertThat(readToEnd(gone)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/windows/1, read",
    "HEAD /v1/windows/latest, read",
    "GET /v1/regions, read",
    "GET /not/yet/written, read",
    "GET /assets/../v1/status, read",
    "GET http://x/v1/windows/1, read",
    "GET /v1/replay, replay",
    "HEAD /v1/replay, replay",
    "GET /v1/query, replay",
    "POST /v1/events, ingest",
    "POST /v1/withdrawals, ingest",
    "POST /v1/feeds, ingest",
    "POST /v1/sessions, ingest",
    "POST /v1/traces, ingest",
    "PUT /v1/regions, admin",
    "GET /v1/views, read",
    "PUT /v1/views/a, admin",
    "DELETE /v1/views/a, admin",
    "POST /v1/nodes/n2/give-up, admin",
    "POST /v1/clock/leap, admin",
    "POST /v1/upgrade/finalize, admin",
    "PUT /v1/restore, admin",
    "POST /v1/restore, admin",
    "POST /-/healthy, admin",
    "PATCH /not/yet/written, admin"
  })
  void eachRequestNeedsItsOneScope(String request, String needed) throws Exception {
    assertThat(ask(request, "")).startsWith("HTTP/1.1 401").contains("WWW-Authenticate: Bearer");
    assertThat(ask(request, bearer("magpie_guessed"))).startsWith("HTTP/1.1 401");
    for (Scope scope : Scope.values()) {
      String answer = ask(request, bearer(requireNonNull(onlyFor.get(scope))));
      if (scope == Scope.parse(needed)) {
        assertThat(answer).startsWith("HTTP/1.1").doesNotContain("HTTP/1.1 401", "HTTP/1.1 403");
      } else {
        assertThat(answer).startsWith("HTTP/1.1 403");
      }
    }
  }

  /** A 401 would end a bridge, though its own cluster takes its token. */
  @Test
  void aRequestForAnotherClusterIsSentOnAndNotBlamedForItsToken() throws Exception {
    String headers = bearer("magpie_of_another_cluster") + "Magpie-Cluster: another\r\n";

    assertThat(ask("POST /v1/events", headers)).startsWith("HTTP/1.1 503");
  }

  @Test
  void everyAdministrativeActIsLoggedAndCounted() throws Exception {
    Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
    Queue<String> lines = new ConcurrentLinkedQueue<>();
    AppenderBase<ILoggingEvent> recorder =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            lines.add(event.getFormattedMessage().replaceFirst(":\\d+ ask", ":PORT ask"));
          }
        };
    recorder.start();
    logger.addAppender(recorder);
    logger.setLevel(Level.INFO);
    try {
      String admin = bearer(requireNonNull(onlyFor.get(Scope.ADMIN)));
      ask("POST /v1/nodes/n2/give-up", admin);
      ask("PUT /v1/voters/n2?forged=%0Aline", admin);
      ask("PUT /v1/nodes/n2/drain", admin);
      TokenFile.revoke(secrets.tokens(), "ingest-only");
      await(() -> lines.stream().anyMatch(line -> line.contains("[ingest-only]")));
    } finally {
      logger.detachAppender(recorder);
      logger.setLevel(null);
    }

    String who = "Token admin-only at /127.0.0.1:PORT ";
    assertThat(String.join("\n", lines))
        .contains(
            who + "asks: POST /v1/nodes/n2/give-up\n",
            who + "asked: POST /v1/nodes/n2/give-up; outcome: done",
            who + "asked: PUT /v1/voters/n2 {forged=[?line]}; outcome: refused (400",
            who + "asked: PUT /v1/nodes/n2/drain; outcome: unknown (503",
            "outcome: done (added or changed [], revoked or changed [ingest-only])");
    assertThat(ask("GET /metrics?only=node", bearer(requireNonNull(onlyFor.get(Scope.READ)))))
        .contains(
            "magpie_admin_acts_total{act=\"POST /v1/nodes/*/give-up\",outcome=\"done\"} 1",
            "magpie_admin_acts_total{act=\"PUT /v1/voters/*\",outcome=\"refused\"} 1",
            "magpie_admin_acts_total{act=\"PUT /v1/regions\",outcome=\"done\"} 0",
            "magpie_admin_acts_total{act=\"reload tokens\",outcome=\"done\"} 1");
  }

  @Test
  void probesAndThePageArePublicButTakeNoBody() throws Exception {
    for (String path : List.of("/-/healthy", "/-/ready", "/")) {
      assertThat(ask("GET " + path, "")).startsWith("HTTP/1.1 200");
    }
    assertThat(readToEnd(sayOverTls("GET / HTTP/1.1\r\nContent-Length: 1\r\n\r\nx")))
        .startsWith("HTTP/1.1 413");
    assertThat(readToEnd(connectAndSay(rawGet("/-/healthy")))).endsWith("takes only https");
  }

  @Test
  void aStrangerIsRefusedBeforeItsBodyOrItsBatch() throws Exception {
    assertThat(readToEnd(sayOverTls(postHead(1_000_000)))).startsWith("HTTP/1.1 401");
    assertEnds(say(say(overTls(), Frames.opening()), frame(batch(0, 1))), 401);
    assertEnds(say(overTls(), Frames.opening("magpie_guessed")), 401);
    assertEnds(say(overTls(), Frames.opening(token(Scope.READ))), 403);
    assertEnds(say(overTls(), Frames.opening("x".repeat(Frames.MAX_TOKEN_BYTES + 1))), 413);
    assertThat(backend.received).isEmpty();
  }

  @Test
  void aTokenOpensOnlyTheRequestThatCarriesIt() throws Exception {
    String both =
        "GET /v1/windows/1 HTTP/1.1\r\n"
            + bearer(token(Scope.READ))
            + "\r\n"
            + rawGet("/v1/windows/1");
    assertThat(readToEnd(sayOverTls(both))).startsWith("HTTP/1.1 200").contains("HTTP/1.1 401");
  }

  @Test
  void revokingATokenEndsItsConnectionsAndNoOthers() throws Exception {
    Socket oldReader = stream(token(Scope.READ));
    Socket oldSender = sender(token(Scope.INGEST));
    Socket reader = stream(token(Scope.ADMIN));
    Socket sender = sender(token(Scope.ADMIN));
    TokenFile.revoke(secrets.tokens(), "read");
    TokenFile.revoke(secrets.tokens(), "ingest");

    assertThat(readToEnd(oldReader)).doesNotContain("HTTP/1.1");
    assertEnds(oldSender, 401);
    assertThat(ask("GET /v1/windows/1", bearer(token(Scope.READ)))).startsWith("HTTP/1.1 401");
    backend.publish(1, 2);
    readUntil(reader, MemoryBackend.resultOf(2));
    assertThat(read(say(sender, frame(batch(0, 1))))).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aFloodOfStrangersPushesOutOnlyStrangers() throws Exception {
    restartWith(new Limits(400, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    Socket sender = sender(token(Scope.INGEST));
    for (int i = 0; i < 600; i++) {
      connect();
      if (i % 100 == 0) {
        assertThat(ask("GET /v1/windows/1", bearer(token(Scope.READ)))).startsWith("HTTP/1.1 200");
      }
    }
    assertThat(read(say(sender, frame(batch(0, 1))))).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aTokenWithSeveralScopesCannotTakeEveryConnection() throws Exception {
    restartWith(new Limits(40, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    for (int i = 0; i < 16; i++) {
      stream(token(Scope.ADMIN));
      sender(token(Scope.ADMIN));
    }

    assertThat(ask("GET /v1/windows/1", bearer(token(Scope.ADMIN)))).startsWith("HTTP/1.1 429");
    assertThat(ask("GET /v1/windows/1", bearer(token(Scope.READ)))).startsWith("HTTP/1.1 200");
  }

  @Test
  void readersCannotTakeEveryConnection() throws Exception {
    restartWith(new Limits(40, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    String request = "GET /v1/windows/1 HTTP/1.1\r\n" + bearer(token(Scope.READ)) + "\r\n";
    Socket first = stream(token(Scope.READ));
    for (int i = 1; i < 30; i++) {
      stream(token(Scope.READ));
    }
    assertThat(readUntil(sayOverTls(request), "\r\n")).startsWith("HTTP/1.1 429");
    assertThat(read(say(sender(token(Scope.INGEST)), frame(batch(0, 1)))))
        .isInstanceOf(Reply.Saved.class);

    first.close();
    while (!ask("GET /v1/windows/1", bearer(token(Scope.READ))).startsWith("HTTP/1.1 200")) {
      Thread.sleep(20);
    }
  }

  @Test
  void strangersThatNeverReadUseNoneOfTheReadersRoom() throws Exception {
    restartWith(new Limits(1000, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    for (int i = 0; i < 40; i++) {
      sayOverTls(rawGet("/assets/1/uPlot.iife.min.js").repeat(200));
    }
    // The node gets to their requests, until their sockets take no more.
    Thread.sleep(1000);
    Event event = new Event(0, "m".repeat(128), "r", 1);
    Batch large = Batch.of(new BatchId("s", "t", 0), Collections.nCopies(4000, event));
    Queue<SavedBatch> left =
        new ArrayDeque<>(Collections.nCopies(30, new SavedBatch(OpenWindows.ALL, large)));
    backend.replays =
        group ->
            completedFuture(
                () -> completedFuture(left.isEmpty() ? List.of() : List.of(left.remove())));

    String replay = "GET /v1/replay?from=0&to=0&group=0&format=binary";
    Socket slow =
        sayOverTls(
            replay + " HTTP/1.1\r\nConnection: close\r\n" + bearer(token(Scope.REPLAY)) + "\r\n");
    Thread.sleep(500);
    assertThat(readToEnd(slow).endsWith("\r\n0\r\n\r\n")).as("it came to its end").isTrue();
  }

  @Test
  @Tag("slow")
  void aReaderThatNeverReadsIsHungUpOn() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, 1000, LONG_MS, LONG_MS));
    Socket deaf = overTls();
    byte[] request =
        ("GET /v1/windows/1 HTTP/1.1\r\n" + bearer(token(Scope.READ)) + "\r\n")
            .repeat(100)
            .getBytes(UTF_8);
    assertThatIOException()
        .isThrownBy(
            () -> {
              while (true) {
                say(deaf, request);
              }
            });
  }

  @Test
  void aCompressionBombIsRefused() throws Exception {
    ByteArrayOutputStream bomb = new ByteArrayOutputStream();
    try (GZIPOutputStream zeros = new GZIPOutputStream(bomb)) {
      zeros.write(new byte[4 * Limits.MAX_BODY_BYTES]);
    }
    for (String path : List.of("/v1/events", "/v1/traces")) {
      Socket socket =
          sayOverTls(
              "POST "
                  + path
                  + " HTTP/1.1\r\nContent-Type: application/json\r\nContent-Encoding: gzip\r\nContent-Length: "
                  + bomb.size()
                  + "\r\n"
                  + bearer(token(Scope.INGEST))
                  + "\r\n");
      assertThat(readUntil(say(socket, bomb.toByteArray()), "\r\n")).startsWith("HTTP/1.1 413");
    }
  }

  /**
   * The node looks for revoked connections so seldom here that only each request's check counts.
   */
  @Test
  void aRevokedTokenSavesNothingMoreOnAConnectionThatIsOpen() throws Exception {
    restartWith(ROOMY);
    String token = token(Scope.INGEST);
    Tokens.Pass pass = guard.tokens().check(token, Scope.INGEST);
    Socket binary = sender(token);
    String body = batchJson(0, 1);
    Socket http =
        sayOverTls(
            "POST /v1/events HTTP/1.1\r\nExpect: 100-continue\r\n"
                + bearer(token)
                + ("Content-Length: " + body.length() + "\r\n\r\n"));
    readUntil(http, "\r\n\r\n");
    TokenFile.revoke(secrets.tokens(), "ingest");
    await(() -> !pass.isValid());

    assertEnds(say(binary, frame(batch(0, 1))), 401);
    assertThat(readUntil(say(http, body.getBytes(UTF_8)), "\r\n")).startsWith("HTTP/1.1 401");
    assertThat(backend.received).isEmpty();
  }

  private Socket overTls() throws IOException {
    Socket socket =
        trusting
            .getSocketFactory()
            .createSocket(connect(), "127.0.0.1", server.address().getPort(), true);
    keptOpen.add(socket);
    return socket;
  }

  private Socket sayOverTls(String text) throws IOException {
    return say(overTls(), text.getBytes(UTF_8));
  }

  private String ask(String request, String headers) throws IOException {
    try (Socket socket =
        sayOverTls(request + " HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n")) {
      return readToEnd(socket);
    }
  }

  private Socket stream(String token) throws IOException {
    Socket socket = sayOverTls("GET /v1/stream HTTP/1.1\r\n" + bearer(token) + "\r\n");
    readUntil(socket, MemoryBackend.resultOf(1));
    return socket;
  }

  private Socket sender(String token) throws IOException {
    Socket socket = say(overTls(), Frames.opening(token));
    assertThat(read(socket)).isInstanceOf(Reply.Greeting.class);
    return socket;
  }

  private String token(Scope scope) throws IOException {
    return Files.readString(secrets.token(scope)).strip();
  }

  private static String bearer(String token) {
    return "Authorization: Bearer " + token + "\r\n";
  }
}
