package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.DrainStatus;
import dev.magpie.protocol.Receipt;
import dev.magpie.server.ingest.credit.Capacity;
import dev.magpie.server.ingest.credit.TestCredits;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LimitsTest extends ServedApi {
  @Test
  void connectionsBeyondTheLimitAreTurnedAway() throws Exception {
    restartWith(new Limits(1, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    Socket first = connectAndSay(rawGet("/-/healthy"));
    readUntil(first, "healthy\n");
    assertThat(readToEnd(connect())).isEmpty();
    first.close();
    await(this::isServed);
  }

  @Test
  void silentAndIdleConnectionsAreClosed() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, 200, LONG_MS, LONG_MS));
    assertThat(readToEnd(connect())).isEmpty();
    restartWith(new Limits(10, 1, 1 << 20, 4000, 500, LONG_MS));
    assertThat(readToEnd(connectAndSay(rawGet("/-/healthy")))).endsWith("healthy\n");
  }

  @Test
  void readersCannotFloodTheMetadataStore() throws Exception {
    CompletableFuture<DrainStatus> slow = new CompletableFuture<>();
    AtomicInteger drainReads = new AtomicInteger();
    InvocationHandler asksTheStore =
        (proxy, method, arguments) -> {
          drainReads.incrementAndGet();
          return slow;
        };
    Class<?>[] types = {Nodes.class};
    backend.nodes =
        () -> (Nodes) Proxy.newProxyInstance(types[0].getClassLoader(), types, asksTheStore);
    List<Socket> readers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      connectAndSay(rawGet("/v1/nodes/n" + i + "/drain")).close();
      readers.add(connect());
    }
    assertThat(settled(drainReads::get)).isBetween(1, 4);
    slow.complete(new DrainStatus("n1", false, false, 0, 0, false));
    assertThat(get("/v1/nodes/n1/drain").statusCode()).isEqualTo(200);

    long beganNanos = System.nanoTime();
    for (Socket reader : readers) {
      reader.getOutputStream().write(rawGet("/v1/regions").getBytes(UTF_8));
    }
    for (Socket reader : readers) {
      readUntil(reader, "}");
    }
    long tookMs = (System.nanoTime() - beganNanos) / 1_000_000;
    assertThat((long) backend.regionReads.get()).isBetween(1L, 2 + tookMs / 50);
  }

  @Test
  void drippingBytesBuysNoTime() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, 300, LONG_MS, LONG_MS));
    Socket dripping = connectAndSay(postHead(1_000_000));
    assertThatThrownBy(
            () -> {
              while (true) {
                dripping.getOutputStream().write(' ');
                Thread.sleep(10);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void largeBodiesShareABudgetThatSmallOnesDoNotNeed() throws Exception {
    // Its source comes too late to ask for credit by, so it arrives in the port's buffer.
    String large = " ".repeat(2000) + batchJson(0, 10_000);
    backend.credits = TestCredits.of(MemoryBackend.LAYOUT, TestCredits.ROOMY);
    restartWith(new Limits(10, 1, large.length(), LONG_MS, LONG_MS, LONG_MS));
    Socket onlyAnnounces = connectAndSay(postHead(large.length()) + "{");
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> batch.size() == 1 ? completedFuture(new Receipt(1, List.of())) : slow;
    Socket holder = connectAndSay(rawPost(large));
    backend.received.take();
    problem(429, call("POST", "/v1/events", large));
    assertThat(call("POST", "/v1/events", batchJson(1, 1)).statusCode()).isEqualTo(200);

    slow.complete(new Receipt(10_000, List.of()));
    readUntil(holder, "[]}");
    onlyAnnounces.getOutputStream().write(large.substring(1, 400_000).getBytes(UTF_8));
    onlyAnnounces.shutdownOutput();
    readToEnd(onlyAnnounces);
    while (call("POST", "/v1/events", large).statusCode() != 200) {
      Thread.sleep(20);
    }
  }

  @Test
  void aHeadOfManyTinyFieldsIsRefusedBeforeItEnds() throws Exception {
    String fields = "a:b\r\n".repeat(200);
    String chunked = "POST /v1/events HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
    for (String start : List.of("GET / HTTP/1.1\r\n", chunked)) {
      Socket socket = connectAndSay(start + fields);
      socket.setSoTimeout(20_000);
      assertThat(readToEnd(socket)).startsWith("HTTP/1.1 400");
    }
    String usual = "GET /-/healthy HTTP/1.1\r\n" + "a:b\r\n".repeat(50) + "\r\n";
    Socket polite = connectAndSay(usual + usual);
    readUntil(polite, "healthy\n");
    readUntil(polite, "healthy\n");
  }

  @Test
  void bodiesThatWaitToBeParsedAreFewAndHoldNoReaderUp() throws Exception {
    restartWith(new Limits(200, 1, 64 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> gate = new CompletableFuture<>();
    // A body that is parsed very soon is saved on the event loop, which must never be held up.
    backend.saver =
        batch ->
            Thread.currentThread().getName().startsWith("magpie-parse")
                ? completedFuture(gate.join())
                : gate;
    String large = batchJson(0, 2000);
    backend.credits = TestCredits.of(MemoryBackend.LAYOUT, TestCredits.ROOMY);
    try {
      List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        HttpRequest post = at("/v1/events").POST(BodyPublishers.ofString(large)).build();
        answers.add(HTTP.sendAsync(post, BodyHandlers.ofString()));
      }
      await(() -> answers.stream().anyMatch(CompletableFuture::isDone));
      problem(429, answers.stream().filter(CompletableFuture::isDone).findAny().get().join());
      assertThat(get("/v1/replay?from=1&to=1").statusCode()).isEqualTo(200);
    } finally {
      gate.complete(new Receipt(2000, List.of()));
    }
  }

  @Test
  void aSourceWithManyLargeBodiesKeepsOutNoOtherAtItsAddress() throws Exception {
    restartWith(new Limits(1000, 1, 64 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver =
        batch ->
            batch.id().source().equals("a") ? slow : completedFuture(new Receipt(1, List.of()));
    int flood = 20;
    for (int i = 0; i < flood; i++) {
      connectAndSay(rawPost(batchJson(i, 2000)));
    }

    String sourceFirst = batchJson(0, 2000).replace("\"a\"", "\"b\"");
    String sourceLast =
        batchJson(0, 2000).replace("\"source\":\"a\",", "").replace("]}", "], \"source\": \"c\"}");
    for (String light : List.of(sourceFirst, sourceLast)) {
      readUntil(connectAndSay(rawPost(light)), "200 OK");
    }
    assertThat(backend.received.stream().filter(batch -> batch.id().source().equals("a")).count())
        .as("the flood's bodies that were parsed")
        .isLessThan(flood - 4);
    slow.complete(new Receipt(2000, List.of()));
  }

  @Test
  void bodiesThatWaitLeaveRoomForAnotherSourceAtTheirAddress() throws Exception {
    restartWith(new Limits(1000, 1, 16 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver =
        batch ->
            batch.id().source().equals("a") ? slow : completedFuture(new Receipt(1, List.of()));
    String heavy = " ".repeat(200_000) + batchJson(0, 1);
    Socket refused = floodUntilAnswered(() -> connectAndSay(rawPost(heavy)));
    assertThat(readUntil(refused, "\r\n")).contains(" 429 ");

    Socket light = connectAndSay(rawPost(heavy.replace("\"a\"", "\"b\"")));
    String status = readUntil(light, "\r\n");
    slow.complete(new Receipt(1, List.of()));
    assertThat(status).contains(" 200 ");
  }

  @Test
  void bodiesThatShowTheirSourceWaitInTheirSocketsAndAreAllSaved() throws Exception {
    restartWith(new Limits(1000, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      String body = batchJson(i, 1) + " ".repeat(600_000);
      HttpRequest post = at("/v1/events").POST(BodyPublishers.ofString(body)).build();
      answers.add(HTTP.sendAsync(post, BodyHandlers.ofString()));
    }
    await(() -> backend.credits.waiting() == answers.size() - 1);

    slow.complete(new Receipt(1, List.of()));

    assertThat(answers).allMatch(answer -> answer.join().statusCode() == 200);
    assertThat(backend.credits.heldBytes()).isZero();
  }

  @Test
  void aBodyThatHasWaitedTooLongInItsSocketGets429() throws Exception {
    restartWith(new Limits(1000, 1, 64 << 20, 6000, LONG_MS, LONG_MS));
    backend.saver = batch -> new CompletableFuture<>();
    String body = batchJson(0, 1) + " ".repeat(600_000);
    connectAndSay(rawPost(body));
    backend.received.take();

    Socket second = connectAndSay(postHead(body.length()) + body.substring(0, 5000));

    assertThat(readUntil(second, "\r\n")).contains(" 429 ");
  }

  @Test
  void aBodyThatStallsLosesItsCreditAndIsSavedWhenItGoesOn() throws Exception {
    String body = batchJson(0, 1) + " ".repeat(600_000);
    Socket stalled = connectAndSay(postHead(body.length()) + body.substring(0, 5000));
    awaitQuietLoops();

    assertThat(call("POST", "/v1/events", body).statusCode()).isEqualTo(200);
    await(() -> backend.credits.heldBytes() == 0);
    stalled.getOutputStream().write(body.substring(5000).getBytes(UTF_8));
    assertThat(readUntil(stalled, "\r\n")).contains(" 200 ");
  }

  @Test
  void sourcesThatStandDeepInTheirBodiesDoNotWaitForEachOther() throws Exception {
    restartWith(new Limits(1000, 1, 64 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    // Enough for all of them, but not as one source.
    backend.credits =
        TestCredits.of(MemoryBackend.LAYOUT, new Capacity(1 << 30, 22 << 20, 8 << 20));
    int bodies = 40;
    for (int i = 0; i < bodies; i++) {
      String batch = batchJson(i, 1).replace("\"a\"", "\"source-" + i + "\"");
      connectAndSay(rawPost(" ".repeat(530_000) + batch + " ".repeat(2000)));
    }

    await(() -> backend.received.size() == bodies);
    slow.complete(new Receipt(1, List.of()));
  }

  @Test
  void callersThatHoldMuchAreClosedBeforeOneThatHasWaitedLonger() throws Exception {
    restartWith(new Limits(1000, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    Socket honest = connectAndSay(rawPost(batchJson(0, 1)));
    backend.received.take();

    String largeHead = "GET /-/healthy HTTP/1.1\r\np: " + "p".repeat(8000) + "\r\n\r\n";
    String input = largeHead + rawPost(batchJson(1, 1)) + "GET / HTTP/1.1\r\n\r\n".repeat(400);
    Socket first = connectAndSay(input);
    for (int i = 0; i < 200; i++) {
      connectAndSay(input);
    }
    assertThat(readToEnd(first)).doesNotContain("saved");

    slow.complete(new Receipt(1, List.of()));
    readUntil(honest, "[]}");
  }

  @Test
  void aCallerThatHangsUpKeepsItsPlaceUntilItsRequestHasEnded() throws Exception {
    restartWith(new Limits(3, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Backend.Published> slow = new CompletableFuture<>();
    backend.truth = slow;
    for (int i = 0; i < 20; i++) {
      try (Socket leaver = connectAndSay(rawGet("/v1/windows/latest"))) {
        leaver.shutdownOutput();
        readToEnd(leaver);
      } catch (IOException turnedAway) {
        // A connection beyond the limit may be reset.
      }
      awaitQuietLoops();
    }
    assertThat(slow.getNumberOfDependents()).isEqualTo(3);

    slow.complete(new Backend.Published(0, -1));
    await(this::isServed);
  }

  /** A save waits for as long as this node's group does, and senders give up and call again. */
  @Test
  void sendersThatGiveUpDuringAnOutageLeaveRoomForOperators() throws Exception {
    restartWith(new Limits(8, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<Receipt> outage = new CompletableFuture<>();
    backend.saver = batch -> outage;
    for (int i = 0; i < 20; i++) {
      try (Socket leaver = connectAndSay(rawPost(batchJson(i, 1)))) {
        leaver.shutdownOutput();
        readToEnd(leaver);
      } catch (IOException turnedAway) {
        // A connection beyond the limit may be reset.
      }
      awaitQuietLoops();
    }
    assertThat(backend.received).hasSize(4);
    await(this::isServed);
    problem(429, call("POST", "/v1/events", batchJson(20, 1)));

    outage.complete(new Receipt(1, List.of()));
    awaitQuietLoops();
    assertThat(call("POST", "/v1/events", batchJson(20, 1)).statusCode()).isEqualTo(200);
  }

  private boolean isServed() {
    return HTTP.sendAsync(at("/-/healthy").build(), BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }
}
