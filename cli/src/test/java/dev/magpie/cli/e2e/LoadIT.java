package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.bench.BenchReport;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.load.LoadReport;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Json;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands load and bench. Nothing here asserts a speed. */
@EndToEnd(cores = 3)
class LoadIT {
  private static final String SMALL = "--rate 5k --sources 20 --duration 2s --batch-interval 100ms";

  private static Cli run(String line, Object... more) throws Exception {
    return Cli.run(Stream.concat(Stream.of(line.split(" ")), Stream.of(more)).toArray());
  }

  private static <T> T summary(Cli run, int exit, Class<T> type) {
    assertThat(run.exit()).as("%s%s", run.out(), run.err()).isEqualTo(exit);
    return Json.read(run.out().getBytes(UTF_8), type);
  }

  private static List<Row> replayFrom(Rig rig, long window) throws Exception {
    long last = rig.now();
    rig.awaitPublished(last);
    List<Row> rows = new ArrayList<>();
    for (; window <= last; window++) {
      rig.replayOf(window)
          .forEach((row, times) -> Stream.generate(() -> row).limit(times).forEach(rows::add));
    }
    return rows;
  }

  @Test
  void loadSendsItsPartsAndAFileAndReportsWhatIsRefused(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      URI url = rig.node(1).url();
      String load = "load " + SMALL + " --seed 7 --url " + url;
      LoadReport one = summary(run(load, "--part", "1/2"), 0, LoadReport.class);
      LoadReport two = summary(run(load, "--part", "2/2"), 0, LoadReport.class);
      List<Row> rows = replayFrom(rig, one.firstWindow());
      Set<String> sources = rows.stream().map(Row::source).collect(Collectors.toSet());
      assertThat(one.saved() + two.saved()).isBetween(9_980L, 10_020L).isEqualTo(rows.size());
      assertThat(sources).hasSize(20);

      rig.node(1)
          .api()
          .send("PUT", "/v1/regions", "{\"regions\":[\"good\"],\"fixed\":true}".getBytes(UTF_8));
      Path csv = dir.resolve("events.csv");
      Files.write(csv, List.of("6500,b,late,good,2", "5250,a,early,good,1", "5250,c,m,bad,3"));
      LoadReport file = summary(run("load --url " + url, "--csv", csv), 1, LoadReport.class);
      long shiftMs = Objects.requireNonNull(file.shiftMs());
      assertThat(shiftMs % rig.layout.windowMs()).isZero();
      assertThat(file.refused() + file.unknown()).isEqualTo(1);
      assertThat(replayFrom(rig, file.firstWindow()))
          .containsExactlyInAnyOrder(
              new Row("a", new Event(5250 + shiftMs, "early", "good", 1)),
              new Row("b", new Event(6500 + shiftMs, "late", "good", 2)));
    }
  }

  @Test
  void aSecondLoadHasTheSameMerchants() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
      String load = "load " + SMALL + " --merchants 3 --url " + rig.node(1).url();
      LoadReport first = summary(run(load), 0, LoadReport.class);
      summary(run(load), 0, LoadReport.class);

      // Those three, and the hot one.
      assertThat(
              replayFrom(rig, first.firstWindow()).stream()
                  .map(row -> row.event().merchant())
                  .distinct())
          .hasSize(4);
    }
  }

  @Test
  void aFileWithMoreSourcesThanOpenFilesIsRefusedAndGoesInParts(@TempDir Path dir)
      throws Exception {
    Path csv = dir.resolve("events.csv");
    Files.write(csv, IntStream.range(0, 600).mapToObj("5000,s%d,m,eu,1"::formatted).toList());
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
      ProcessBuilder load =
          Cli.command(List.of(), "load", "--csv", csv, "--url", rig.node(1).url());
      load.command().addAll(0, List.of("sh", "-c", "ulimit -n 500 && exec \"$0\" \"$@\""));
      Cli whole = Cli.finish(load);
      assertThat(whole.exit()).as("%s%s", whole.out(), whole.err()).isEqualTo(2);
      assertThat(whole.err()).contains("600 sources", "ulimit -n");

      load.command().addAll(List.of("--part", "1/4"));
      assertThat(summary(Cli.finish(load), 0, LoadReport.class).saved()).isEqualTo(150);
    }
  }

  /** As through a tunnel, where a member's own URL leads to a cluster on the caller's machine. */
  @Test
  void loadSendsNothingToAnotherClusterAtAMembersUrl() throws Exception {
    HttpServer tunnel =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (Rig ours = new Rig(1, 16)) {
      ours.cluster.start();
      try (Rig other = new Rig(1, 16)) {
        other.cluster.start();
        ObjectNode status = (ObjectNode) Json.MAPPER.readTree(ours.node(1).api().get("/v1/status"));
        ArrayNode members = status.withArrayProperty("nodes");
        ObjectNode misleading = members.get(0).deepCopy();
        members.add(misleading.put("id", "n2").put("url", other.node(1).url().toString()));
        ClusterApi readers = ours.readers();
        readers.read(NodeApi::settings);
        tunnel.createContext(
            "/",
            request -> {
              try (request) {
                request.getResponseHeaders().add(Headers.CLUSTER, readers.clusterId());
                request.sendResponseHeaders(200, 0);
                request.getResponseBody().write(Json.toBytes(status));
              }
            });
        tunnel.start();

        String url = "http://127.0.0.1:" + tunnel.getAddress().getPort();
        LoadReport report = summary(run("load " + SMALL, "--url", url), 0, LoadReport.class);

        assertThat(replayFrom(ours, report.firstWindow()).size()).isEqualTo(report.saved());
      }
    } finally {
      tunnel.stop(0);
    }
  }

  @Test
  void benchPassesATrueAnswerAndCatchesOneWithOtherEvents() throws Exception {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      String url = rig.node(2).url().toString();
      String bench = "bench " + SMALL + " --warmup 1s --url " + url;
      BenchReport alone = summary(run(bench), 0, BenchReport.class);
      assertThat(alone.windows().complete()).isEqualTo(3);
      assertThat(alone.cores().servers()).isPositive();

      try (MagpieClient stranger = MagpieClient.builder("stranger", url).build()) {
        timer.scheduleAtFixedRate(() -> stranger.record("m", "r", 1), 0, 20, TimeUnit.MILLISECONDS);
        assertThat(summary(run(bench), 1, BenchReport.class).windows().wrong()).isPositive();
      }
    } finally {
      timer.shutdownNow();
    }
  }

  @Test
  void benchKillsANodeOfItsOwnClusterAndLeavesNothing(@TempDir Path dir) throws Exception {
    String bench = "bench " + SMALL + " --mode kill --window 1s --warmup 1s --partial-after never";
    BenchReport report = summary(run(bench, "--dir", dir), 0, BenchReport.class);
    assertThat(report.faults()).hasSize(1);
    assertThat(report.windows().complete()).isEqualTo(3);
    assertThat(dir).isEmptyDirectory();
  }
}
