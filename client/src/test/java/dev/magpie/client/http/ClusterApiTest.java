package dev.magpie.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that a healthy node never gives. */
class ClusterApiTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aReplayWithoutItsEndIsNeverTakenForWhole() throws IOException {
    byte[] whole = replayOfOneBatch();
    for (int length : List.of(0, 10, whole.length - Integer.BYTES)) {
      ClusterApi cut = new ClusterApi(List.of(serve(200, Arrays.copyOf(whole, length))));
      assertThatThrownBy(() -> cut.readOnce(ClusterApiTest::replay))
          .hasMessageContaining("broke off");
    }
  }

  @Test
  void aFailedReadStartsAfreshOnTheNextNode() throws IOException {
    byte[] whole = replayOfOneBatch();
    URI cut = serve(200, Arrays.copyOf(whole, whole.length - 1));
    URI busy = serve(503, "{\"detail\":\"joining\"}".getBytes(UTF_8));
    URI good = serve(200, whole);
    ClusterApi cluster = new ClusterApi(List.of(cut, busy, good));
    List<SavedBatch> batches = cluster.readOnce(ClusterApiTest::replay);
    assertThat(batches).hasSize(1);
    assertThat(cluster.urls()).startsWith(good);
  }

  @Test
  void anAnswerThatACrashCutShortIsAskedOfTheNextNode() throws IOException {
    byte[] whole = "{\"window\":7}".getBytes(UTF_8);
    URI dying =
        serve(
            exchange -> {
              exchange.sendResponseHeaders(200, whole.length);
              exchange.getResponseBody().write(whole, 0, 5);
              exchange.getResponseBody().flush();
              throw new IOException("the server now closes the connection");
            });
    List<URI> urls = List.of(dying, serve(200, whole));
    byte[] read = new ClusterApi(urls).readOnce(node -> node.get("/"));
    assertThat(read).isEqualTo(whole);
    byte[] answered = new ClusterApi(urls).readOnce(node -> node.send("PUT", "/", null));
    assertThat(answered).isEqualTo(whole);
  }

  @Test
  void aSenderFindsOtherNodesThatTakeEvents() throws IOException {
    URI reader = serve(503, "{\"detail\":\"no role ingest\"}".getBytes(UTF_8));
    URI taker = serve(200, "{}".getBytes(UTF_8));
    String status =
        """
        {"nodes": [{"url": "%s", "up": true, "roles": ["api"]},
          {"url": "%s", "up": true, "roles": ["ingest"]},
          {"url": "http://left-out:7400", "up": false, "roles": ["ingest"]}]}\
        """;
    URI named = serve(200, status.formatted(reader, taker).getBytes(UTF_8));
    ClusterApi cluster = ClusterApi.discover(List.of(named), "ingest");
    assertThat(cluster.urls()).containsExactly(named, taker);
  }

  @ParameterizedTest
  @ValueSource(ints = {408, 500, 502, 504})
  void aProxyThatGotNoAnswerCountsAsNoAnswer(int status) throws IOException {
    URI proxy = serve(status, "{}".getBytes(UTF_8));
    assertThatThrownBy(() -> new ClusterApi(List.of(proxy)).readOnce(node -> node.get("/")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("HTTP " + status);
    ClusterApi cluster = new ClusterApi(List.of(proxy, serve(200, replayOfOneBatch())));
    List<SavedBatch> batches = cluster.readOnce(ClusterApiTest::replay);
    assertThat(batches).hasSize(1);
  }

  @Test
  void aLearntAddressThatHasPassedToAnotherClusterIsNotBelieved() throws IOException {
    List<String> named = new CopyOnWriteArrayList<>();
    URI stranger =
        serve(
            exchange -> {
              named.add(String.valueOf(exchange.getRequestHeaders().getFirst(Headers.CLUSTER)));
              exchange.getResponseHeaders().add(Headers.CLUSTER, "theirs");
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    String status =
        "{\"nodes\": [{\"url\": \"" + stranger + "\", \"up\": true, \"roles\": [\"ingest\"]}]}";
    URI given =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add(Headers.CLUSTER, "ours");
              exchange.sendResponseHeaders(
                  exchange.getRequestMethod().equals("GET") ? 200 : 503, 0);
              exchange.getResponseBody().write(status.getBytes(UTF_8));
              exchange.close();
            });
    ClusterApi cluster = ClusterApi.discover(List.of(given), "ingest");

    assertThatThrownBy(() -> cluster.readOnce(node -> node.send("POST", "/v1/events", null)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("another cluster");
    assertThat(named).containsExactly("ours");
  }

  @Test
  void aNodeThatLagsBehindAHandoverForAMomentFailsNoCommand() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    byte[] behind = "{\"field\":\"Magpie-Generation\"}".getBytes(UTF_8);
    URI balancer =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add(Headers.CLUSTER, "ours");
              exchange.getResponseHeaders().add(Headers.GENERATION, "1");
              exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
              exchange.sendResponseHeaders(asked.incrementAndGet() == 2 ? 503 : 200, 0);
              exchange.getResponseBody().write(behind);
              exchange.close();
            });
    ClusterApi cluster = new ClusterApi(List.of(balancer));

    cluster.readOnce(node -> node.get("/"));
    cluster.readOnce(node -> node.get("/"));

    assertThat(asked).hasValue(3);
  }

  @Test
  void aRecalledGenerationCountsOnlyInItsOwnCluster() throws IOException {
    URI withoutGenerations =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add(Headers.CLUSTER, "ours");
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    ClusterApi cluster = new ClusterApi(List.of(withoutGenerations));
    cluster.pin().recall(new ClusterPin.Seen("theirs", 5));
    cluster.readOnce(node -> node.get("/"));
    cluster.readOnce(node -> node.get("/"));

    cluster.pin().recall(new ClusterPin.Seen("ours", 2));

    assertThatThrownBy(() -> cluster.readOnce(node -> node.get("/")))
        .hasMessageContaining("older generation of the voters than 2");
  }

  @Test
  @Timeout(60)
  void aFeedOfResultsTakesNoneFromAnotherCluster() throws Exception {
    URI ours =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add(Headers.CLUSTER, "ours");
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    BlockingQueue<String> named = new LinkedBlockingQueue<>();
    URI stranger =
        serve(
            exchange -> {
              named.add(String.valueOf(exchange.getRequestHeaders().getFirst(Headers.CLUSTER)));
              exchange.sendResponseHeaders(503, -1);
              exchange.close();
            });
    ClusterApi cluster = new ClusterApi(List.of(ours, stranger));
    cluster.readOnce(node -> node.get("/"));

    try (ResultFeed feed = ResultFeed.live(cluster)) {
      assertThat(named.take()).isEqualTo("ours");
      assertThat(feed.next(0)).isEmpty();
    }
  }

  @Test
  void aFeedGoesOnAfterResultsThatAreCalledLostAndAfterNoOtherGap() throws Exception {
    String lost = "event: lost\nid: %1$d\ndata: {\"lost_window\":%1$d}\n\n";
    String events = eventOf(7) + lost.formatted(8) + lost.formatted(9) + eventOf(10) + eventOf(12);
    Semaphore streams = new Semaphore(0);
    URI node =
        serve(
            exchange -> {
              streams.release();
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(events.getBytes(UTF_8));
              exchange.close();
            });

    try (ResultFeed feed = ResultFeed.from(List.of(node), 7)) {
      // The feed asks again only when it has read all that it will of the first answer.
      streams.acquire(2);
      assertThat(feed.next(0).map(next -> next.result().window())).contains(7L);
      assertThat(feed.next(0).map(next -> next.result().window())).contains(10L);
      assertThat(feed.next(0)).isEmpty();
    }
  }

  /** As when its reader was paused for longer than results are kept. */
  @Test
  void aFeedGoesOnWithTheOldestResultThatIsKeptWhenItResumes() throws Exception {
    URI node =
        serve(
            exchange -> {
              boolean first = "6".equals(exchange.getRequestHeaders().getFirst("Last-Event-ID"));
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(eventOf(first ? 7 : 50).getBytes(UTF_8));
              exchange.close();
            });

    try (ResultFeed feed = ResultFeed.from(List.of(node), 7)) {
      assertThat(feed.next(10_000).map(next -> next.result().window())).contains(7L);
      assertThat(feed.next(10_000).map(next -> next.result().window())).contains(50L);
    }
  }

  /** The node never sees that header, and its latest result is that of window 50. */
  @Test
  void aFeedSkipsNothingBehindAProxyThatDropsLastEventId() throws Exception {
    URI node =
        serve(
            exchange -> {
              String query = exchange.getRequestURI().getQuery();
              long first = query == null ? 50 : Long.parseLong(query.replace("from=", ""));
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(eventOf(first).getBytes(UTF_8));
              exchange.close();
            });

    try (ResultFeed feed = ResultFeed.from(List.of(node), 7)) {
      assertThat(feed.next(10_000).map(next -> next.result().window())).contains(7L);
      assertThat(feed.next(10_000).map(next -> next.result().window())).contains(8L);
    }
  }

  /** The given node lists no others at first, and never gives a result. */
  @Test
  void aFeedAlsoListensToNodesThatAreListedOnlyLater() throws Exception {
    URI other = serve(200, eventOf(7).getBytes(UTF_8));
    AtomicReference<String> listed = new AtomicReference<>("");
    URI given =
        serve(
            exchange -> {
              boolean isStatus = exchange.getRequestURI().getPath().equals("/v1/status");
              exchange.sendResponseHeaders(isStatus ? 200 : 503, 0);
              exchange.getResponseBody().write(("{\"nodes\": [" + listed + "]}").getBytes(UTF_8));
              exchange.close();
            });

    try (ResultFeed feed = ResultFeed.from(ClusterApi.discover(List.of(given), "api"), 7)) {
      listed.set("{\"url\": \"" + other + "\", \"up\": true, \"roles\": [\"api\"]}");
      assertThat(feed.next(90_000).map(next -> next.result().window())).contains(7L);
    }
  }

  private static String eventOf(long window) {
    String lists = "\"missing_shards\":[],\"top_merchants\":[],\"regions\":[]";
    return "id: %1$d\ndata: {\"window\":%1$d,%2$s}\n\n".formatted(window, lists);
  }

  @Test
  void aFinalRefusalIsNotTriedElsewhere() throws IOException {
    URI expired = serve(410, "{\"detail\":\"expired\"}".getBytes(UTF_8));
    ClusterApi cluster = new ClusterApi(List.of(expired, serve(200, replayOfOneBatch())));
    assertThatThrownBy(() -> cluster.readOnce(ClusterApiTest::replay))
        .isInstanceOf(Refusal.class)
        .hasMessage("expired");
  }

  private static List<SavedBatch> replay(NodeApi node) throws IOException {
    List<SavedBatch> batches = new ArrayList<>();
    node.replay(0, 7, 7, batches::add);
    return batches;
  }

  private static byte[] replayOfOneBatch() {
    Batch batch = Batch.of(new BatchId("api", "s", 0), List.of(new Event(7000, "m", "eu", 1)));
    byte[] saved = new SavedBatch(OpenWindows.ALL, batch).toBytes();
    return ByteBuffer.allocate(saved.length + 8).putInt(saved.length).put(saved).putInt(0).array();
  }

  private URI serve(int status, byte[] body) throws IOException {
    return serve(
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
  }

  private URI serve(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
