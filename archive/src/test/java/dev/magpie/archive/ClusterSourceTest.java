package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which answers make a gap, from mock nodes on loopback. */
class ClusterSourceTest {
  private static final String PROBLEM = "application/problem+json";
  private static final HttpHandler OLD_NODE = gone(PROBLEM, "{\"detail\": \"they have expired\"}");

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private static HttpHandler gone(String type, String body) {
    return call -> {
      try (call) {
        call.getResponseHeaders().set("Content-Type", type);
        call.sendResponseHeaders(410, 0);
        call.getResponseBody().write(body.getBytes(UTF_8));
      }
    };
  }

  private static HttpHandler stating(Gone why, String words) {
    return gone(PROBLEM, "{\"gone\": \"%s\", \"detail\": \"%s\"}".formatted(why.code(), words));
  }

  private void replayFrom(HttpHandler... nodes) throws Exception {
    List<URI> urls = new ArrayList<>();
    for (HttpHandler node : nodes) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      servers.add(server);
      server.createContext("/", node);
      server.start();
      urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    }
    Consumer<SavedBatch> sink = batch -> {};
    new ClusterSource(new ClusterApi(urls, 30_000, 0)).replay(0, 7, 7, () -> sink);
  }

  private void assertMissing(Gone why, HttpHandler... nodes) {
    assertThatThrownBy(() -> replayFrom(nodes))
        .isInstanceOfSatisfying(
            Source.Missing.class, missing -> assertThat(missing.why).isEqualTo(why));
  }

  @Test
  void theCodeCountsAndNotTheWords() {
    assertMissing(Gone.LOST, stating(Gone.LOST, "they have expired"));
    assertMissing(Gone.EXPIRED, stating(Gone.EXPIRED, "too old"));
    assertMissing(Gone.UNSTATED, OLD_NODE);
  }

  @Test
  void aNodeThatStatesAReasonIsPreferred() {
    assertMissing(Gone.EXPIRED, OLD_NODE, stating(Gone.EXPIRED, "too old"));
  }

  @Test
  void aProxysAnswerIsNoGap() {
    assertThatThrownBy(() -> replayFrom(gone("text/html", "Gone"))).isInstanceOf(Refusal.class);
  }

  private static HttpHandler breakingOff(HttpHandler withoutEvents) {
    Batch batch = Batch.of(new BatchId("api", "s", 0), List.of(new Event(7, "m", "r", 1)));
    byte[] bytes = new SavedBatch(new OpenWindows(7, 7), batch).toBytes();
    return call -> {
      if (call.getRequestURI().getQuery().contains("format=csv")) {
        withoutEvents.handle(call);
        return;
      }
      call.sendResponseHeaders(200, 0);
      try (DataOutputStream out = new DataOutputStream(call.getResponseBody())) {
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    };
  }

  @Test
  void aReplayThatBreaksOffIsAGapOnlyIfTheNodeThenSaysSo() {
    assertMissing(Gone.LOST, breakingOff(stating(Gone.LOST, "an entry is lost")));

    HttpHandler fine =
        call -> {
          call.sendResponseHeaders(200, -1);
          call.close();
        };
    assertThatThrownBy(() -> replayFrom(breakingOff(fine))).isInstanceOf(IOException.class);
  }
}
