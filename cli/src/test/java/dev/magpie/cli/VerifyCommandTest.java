package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code verify} says of windows that it cannot check, against a node that is scripted. */
class VerifyCommandTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final long EXPIRED = 1;

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final ClusterSettings settings =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);
  private final Map<String, Object> documents = new HashMap<>();
  private final StringWriter out = new StringWriter();

  VerifyCommandTest() throws IOException {
    documents.put("/v1/status", Map.of("node", "n1", "nodes", List.of(), "settings", settings));
    publishEmpty(EXPIRED, 0);
    publishEmpty(2, 0);
    publishEmpty(3, 16);
    publishEmpty(4, LAYOUT.shards());
    node.createContext("/", this::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void aResultThatLacksEveryShardIsNoPass() {
    assertThat(verify(4, 4)).isEqualTo(1);
    assertThat(out.toString()).contains("window 4 NOT CHECKED", "lacks every shard");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01T00:00:29.999Z", "-1m"})
  void aTimeNamesItsWindowByTheClusterClock(String time) {
    documents.put(
        "/v1/status",
        Map.of(
            "node",
            "n1",
            "nodes",
            List.of(),
            "settings",
            settings,
            "clock",
            Map.of("time_ms", 85_000)));
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    assertThat(
            Magpie.commandLine()
                .setOut(new PrintWriter(out))
                .execute("verify", "--from", time, "--to", time, "--url", url))
        .isZero();
    assertThat(out.toString()).startsWith("window 2 ok").contains("1 windows");
  }

  @Test
  void aBadWindowIsBadUsageEvenIfNoNodeAnswers() {
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    node.stop(0);
    assertThat(Magpie.commandLine().execute("verify", "--from", "x", "--url", url)).isEqualTo(2);
  }

  @Test
  void aPartialResultPassesAndItsMissingShardsAreNamed() {
    assertThat(verify(2, 3)).isZero();
    assertThat(out.toString()).contains("window 3 ok: partial", "not checked: shards 0-15");
  }

  @Test
  void itChecksWhatItCanAndNamesTheRest() {
    assertThat(verify(EXPIRED, 1_000_000)).isEqualTo(1);
    assertThat(out.toString())
        .containsSubsequence(
            "window 1 NOT CHECKED",
            "expired",
            "window 2 ok",
            "windows 5 to 1000000 NOT CHECKED",
            "not published",
            "FAILED: 2 windows (1 partial)",
            "999998 not checked");
  }

  /** Window 3 is published, so each of these reasons may be a lie. */
  @ParameterizedTest
  @ValueSource(strings = {"not_published", "expired", "not_stored", "before_first", "lost"})
  void aRollupThatLeavesOutAWindowIsNoPass(String reason) {
    publishRollup(2, List.of());
    assertThat(verify(2, 2, "--rollup")).as(out.toString()).isZero();

    publishRollup(3, List.of(new Rollup.Missing(3, 3, reason, List.of())));
    assertThat(verify(2, 3, "--rollup")).isEqualTo(1);
    assertThat(out.toString()).containsSubsequence("FAILED", "not checked: window 3");
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7})
  void aFollowerNamesTheLostResultsOfItsRangeAndDoesNotPass(long to) throws IOException {
    streamWithTwoLost();

    assertThat(verify(2, to, "--follow")).isEqualTo(1);
    assertThat(out.toString())
        .containsSubsequence(
            "window 2 ok",
            "window 4 ok",
            to == 5 ? "window 5 NOT CHECKED" : "windows 5 to 6 NOT CHECKED",
            "lost",
            "FAILED: " + (to == 7 ? 4 : 3) + " windows");
  }

  @Test
  void topNamesLostResults() throws IOException {
    streamWithTwoLost();
    documents.put("/v1/windows/latest", documents.get("/v1/windows/2"));
    StringWriter err = new StringWriter();
    // As a pipe whose reader leaves after the last result.
    PrintWriter pipe =
        new PrintWriter(out) {
          @Override
          public boolean checkError() {
            return out.toString().contains("\"window\":7");
          }
        };

    Magpie.commandLine()
        .setOut(pipe)
        .setErr(new PrintWriter(err))
        .execute("top", "--json", "--url", "http://127.0.0.1:" + node.getAddress().getPort());

    assertThat(err.toString()).containsOnlyOnce("are lost").contains("windows 5 to 6 are lost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"top", "top --once", "rollup --from 2 --to 2", "verify --from 2 --to 2"})
  void aCommandFailsIfItsOutputCannotBeWritten(String command) throws IOException {
    streamWithTwoLost();
    documents.put("/v1/windows/latest", documents.get("/v1/windows/2"));
    publishRollup(2, List.of());
    PrintWriter broken = new PrintWriter(out);
    broken.close();
    String url = " --json --url http://127.0.0.1:" + node.getAddress().getPort();

    int status =
        Magpie.commandLine()
            .setOut(broken)
            .setErr(new PrintWriter(new StringWriter()))
            .execute((command + url).split(" ", -1));

    assertThat(status).isEqualTo(1);
  }

  @Test
  @Timeout(30)
  void aFollowerEndsOnceItsOutputCannotBeWritten() throws IOException {
    String result = Json.MAPPER.writeValueAsString(documents.get("/v1/windows/2"));
    byte[] onlyEvent = "id: 2\ndata: %s\n\n".formatted(result).getBytes(UTF_8);
    node.createContext("/v1/stream", request -> send(request, 200, onlyEvent));
    PrintWriter broken = new PrintWriter(out);
    broken.close();
    StringWriter err = new StringWriter();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();

    int status =
        Magpie.commandLine()
            .setOut(broken)
            .setErr(new PrintWriter(err))
            .execute("verify", "--follow", "--from", "2", "--url", url);

    assertThat(status).isEqualTo(1);
    assertThat(err.toString()).contains("the output could not be written");
  }

  /** Windows 2 to 7, of which 5 and 6 are lost. */
  private void streamWithTwoLost() throws IOException {
    StringBuilder events = new StringBuilder();
    for (long window = 2; window <= 7; window++) {
      publishEmpty(window, 0);
      String result = Json.MAPPER.writeValueAsString(documents.get("/v1/windows/" + window));
      events.append(
          window == 5 || window == 6
              ? "event: lost\nid: %1$d\ndata: {\"lost_window\":%1$d}\n\n".formatted(window)
              : "id: %d\ndata: %s\n\n".formatted(window, result));
    }
    node.createContext(
        "/v1/stream", request -> send(request, 200, events.toString().getBytes(UTF_8)));
  }

  private void publishRollup(long to, List<Rollup.Missing> missing) {
    documents.put(
        "/v1/rollup",
        new Rollup(
            2,
            to,
            LAYOUT.startOf(2),
            LAYOUT.endOf(to),
            Rollup.statusOf(missing),
            1,
            missing,
            List.of(),
            List.of(),
            0,
            0,
            0,
            true,
            0,
            0,
            List.of(),
            0,
            List.of(),
            new Rollup.AllRegions(0, List.of(), null)));
  }

  private int verify(long from, long to, String... options) {
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    return Magpie.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(new StringWriter()))
        .execute(
            Stream.concat(
                    Stream.of("verify", "--url", url, "--from", "" + from, "--to", "" + to),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  private void publishEmpty(long window, int missingShards) {
    documents.put(
        "/v1/windows/" + window,
        Map.of(
            "window", window,
            "start_ms", LAYOUT.startOf(window),
            "end_ms", LAYOUT.endOf(window),
            "status", missingShards == 0 ? WindowResult.COMPLETE : WindowResult.PARTIAL,
            "missing_shards", IntStream.range(0, missingShards).boxed().toList(),
            "top_merchants", List.of(),
            "regions", List.of()));
  }

  private void answer(HttpExchange request) throws IOException {
    String path = request.getRequestURI().getPath();
    if (documents.containsKey(path)) {
      send(request, 200, Json.toBytes(documents.get(path)));
    } else if (!path.equals("/v1/replay")) {
      send(request, 404, "{}".getBytes(UTF_8));
    } else if (request.getRequestURI().getQuery().endsWith("to=" + EXPIRED)) {
      send(request, 410, "{\"detail\": \"its events have expired\"}".getBytes(UTF_8));
    } else {
      send(request, 200, new byte[Integer.BYTES]); // The mark that ends a replay.
    }
  }

  private static void send(HttpExchange request, int status, byte[] body) throws IOException {
    try (request) {
      request.sendResponseHeaders(status, body.length);
      request.getResponseBody().write(body);
    }
  }
}
