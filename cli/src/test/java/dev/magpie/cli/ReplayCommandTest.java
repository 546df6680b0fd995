package dev.magpie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which node {@code replay} reads from. Both scripted nodes refuse, so that no row is printed. */
class ReplayCommandTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 60_000);

  private final List<String> askedToReplay = new CopyOnWriteArrayList<>();
  private final HttpServer storage = newServer();
  private final HttpServer api = newServer();
  private volatile String storageRole = "storage";

  ReplayCommandTest() throws IOException {
    storage.createContext("/", request -> answer("storage", request));
    api.createContext("/", request -> answer("api", request));
    List.of(storage, api).forEach(HttpServer::start);
  }

  @AfterEach
  void stop() {
    List.of(storage, api).forEach(node -> node.stop(0));
  }

  @Test
  void itPassesOverANamedNodeWithoutTheRoleApi() {
    replay(urlOf(storage) + "," + urlOf(api));
    assertThat(askedToReplay).containsExactly("api");
  }

  @Test
  void itFindsANodeWithThatRoleThroughOneWithout() {
    replay(urlOf(storage));
    assertThat(askedToReplay).containsExactly("api");
  }

  /** As one that is cut off from the others does. */
  @Test
  void itTurnsToAnotherNodeIfOneGivesItsStatusButNoEvents() {
    storageRole = "api";
    replay(urlOf(storage) + "," + urlOf(api));
    assertThat(askedToReplay).containsExactly("storage", "api");
  }

  private static void replay(String urls) {
    Magpie.commandLine().execute("replay", "--from", "1", "--to", "1", "--url", urls);
  }

  private void answer(String node, HttpExchange request) throws IOException {
    try (request) {
      if (request.getRequestURI().getPath().equals("/v1/status")) {
        List<?> nodes = List.of(member("storage", storageRole, storage), member("api", "api", api));
        request.sendResponseHeaders(200, 0);
        request
            .getResponseBody()
            .write(Json.toBytes(Map.of("node", node, "settings", SETTINGS, "nodes", nodes)));
      } else {
        askedToReplay.add(node);
        request.sendResponseHeaders(503, -1);
      }
    }
  }

  private static Map<String, Object> member(String id, String role, HttpServer node) {
    return Map.of("id", id, "url", urlOf(node), "up", true, "roles", List.of(role));
  }

  private static String urlOf(HttpServer node) {
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }

  private static HttpServer newServer() throws IOException {
    return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  }
}
