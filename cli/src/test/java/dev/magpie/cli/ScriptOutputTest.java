package dev.magpie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exit statuses and JSON, against a node that gives one answer to every request. */
class ScriptOutputTest {
  // A control sequence's start, a change of the text's direction, and an invisible tag.
  private static final String NAME =
      "a" + Character.toString(0x9b) + Character.toString(0x202e) + Character.toString(0xe0041);

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final StringWriter out = new StringWriter();
  private volatile boolean ready = true;

  ScriptOutputTest() throws IOException {
    node.createContext(
        "/",
        request -> {
          try (request) {
            request.sendResponseHeaders(200, 0);
            request
                .getResponseBody()
                .write(
                    Json.toBytes(
                        Map.of(
                            "node",
                            "n1",
                            "settings",
                            new ClusterSettings(
                                Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 60_000),
                            "ready",
                            ready,
                            "waiting_for",
                            List.of(NAME),
                            "nodes",
                            List.of(),
                            "groups",
                            List.of(),
                            "regions",
                            List.of(NAME),
                            "limit",
                            1,
                            "fixed",
                            false)));
          }
        });
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void statusFailsUnlessTheClusterIsReady() {
    assertThat(List.of(run("status"), run("status --json"))).containsOnly(0);
    ready = false;
    assertThat(List.of(run("status"), run("status --json"))).containsOnly(1);
    assertThat(out.toString()).contains("NOT READY");
  }

  @ParameterizedTest
  @ValueSource(strings = {"regions --json", "status --json", "rollup --from 1 --to 2 --json"})
  void jsonHasNoControlCharactersAndMeansTheSame(String command) throws IOException {
    assertThat(run(command)).isZero();
    assertThat(out.toString()).isASCII();
    assertThat(Json.MAPPER.readTree(out.toString()).at("/regions/0").asText()).isEqualTo(NAME);
  }

  private int run(String command) {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    words.addAll(List.of("--url", "http://127.0.0.1:" + node.getAddress().getPort()));
    return Magpie.commandLine().setOut(new PrintWriter(out)).execute(words.toArray(String[]::new));
  }
}
