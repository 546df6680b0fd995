package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.S3Server.launcher;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exporters race and are killed between a real cluster and a real S3 server. */
@EndToEnd
class ExportIT {
  private static final Path ALERTS = Prometheus.SHIPPED.resolve("export-alerts.yml");
  private static final String PLACE = "s3://" + S3Server.BUCKET + "/a/b";
  private static final String COLUMNS =
      "time_ms, source, merchant, region, latency_us, \"window\", failed, amount, unit, ";

  @Test
  void theFilesEqualTheReplayEventByEvent(@TempDir Path dir) throws Exception {
    assumeTrue(Cli.isInstalled("weed"), "it needs SeaweedFS");
    List<Process> started = new ArrayList<>();
    try (S3Server s3 = new S3Server(dir.resolve("s3"));
        Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      s3.awaitBucket();
      long first = rig.now();
      String reach = " --url " + rig.node(1).url() + " --endpoint " + s3.url;
      String export = "export --to " + PLACE + " --from " + first + reach;

      List<Integer> ports = S3Server.freePorts(2);
      for (int i = 0; i < 2; i++) {
        String options =
            " --follow --every %ss --metrics 127.0.0.1:%s".formatted(2 + i, ports.get(i));
        started.add(start(export + options, dir.resolve("exporter-" + i)));
      }
      String traffic = " --rate 20k --sources 50 --labels 200 --amount-share 0.5 --duration 8s";
      Process load = start("load --url " + rig.node(1).url() + traffic, dir.resolve("load"));
      started.add(load);
      for (int i = 0; i < 2; i++) {
        try {
          awaitEventsIn(ports.get(i));
        } finally {
          started.get(i).destroyForcibly().waitFor();
          System.out.print(Files.readString(dir.resolve("exporter-" + i)));
        }
      }
      // Losing a race is no trouble, and nothing else has failed.
      assertThat(dir.resolve("exporter-0")).content(UTF_8).doesNotContain("cannot write");
      assertThat(dir.resolve("exporter-1")).content(UTF_8).doesNotContain("cannot write");
      assertThat(load.waitFor()).isZero();
      long last = rig.now() + 1;

      String verify = "verify --json --archive " + PLACE + " --to " + last + reach;
      Cli.ok(launcher(export + " --to-window " + last + " --part 1/2"));
      Cli half = Cli.finish(launcher(verify));
      assertThat(half.exit()).as(half.err()).isEqualTo(1);
      assertThat(half.out()).contains("not all groups are exported");
      Cli.ok(launcher(export + " --to-window " + last + " --part 2/2"));
      long verified = Json.MAPPER.readTree(Cli.ok(launcher(verify)).out()).path("events").asLong();

      s3.download(dir.resolve("bucket"));
      String replay = "/v1/replay?labels=endpoint,status,version&from=" + first + "&to=" + last;
      Path csv = Files.writeString(dir.resolve("replay.csv"), LabelsIT.get(rig, replay));
      List<String> replayed =
          rows(
              "select %s \"label.endpoint\", \"label.status\", \"label.version\" from read_csv('%s', all_varchar=true)"
                  .formatted(COLUMNS, csv));
      List<String> archived =
          rows(
              "select %s label_endpoint, label_status, label_version from read_parquet('%s', union_by_name=true)"
                  .formatted(COLUMNS, dir.resolve("bucket/a/b/events/*/*/*.parquet")));
      assertThat(replayed.size()).isGreaterThan(100_000).isEqualTo(verified);
      assertThat(archived.size()).isEqualTo(replayed.size());
      for (int i = 0; i < replayed.size(); i++) {
        assertThat(archived.get(i)).isEqualTo(replayed.get(i));
      }
    } finally {
      started.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void theAlertsKeepQuietAndFire() throws Exception {
    assumeTrue(Cli.isInstalled("promtool"), "it needs Prometheus");
    Path tests = Prometheus.SHIPPED.resolve("export-alerts_test.yml");
    Cli.ok(new ProcessBuilder("promtool", "test", "rules", tests.toString()));
  }

  /** Its metrics must also be those that the alerts use. */
  private static void awaitEventsIn(int port) throws Exception {
    NodeApi exporter = new NodeApi(URI.create("http://127.0.0.1:" + port));
    eventually(
        () ->
            assertThat(new String(exporter.get("/metrics"), UTF_8))
                .containsPattern("(?m)^magpie_export_events_total [1-9]")
                .contains(
                    Pattern.compile("magpie_\\w+")
                        .matcher(Files.readString(ALERTS))
                        .results()
                        .map(name -> "\n" + name.group() + " ")
                        .toList()));
  }

  private static Process start(String arguments, Path log) throws IOException {
    return launcher(arguments).redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }

  private static List<String> rows(String select) throws SQLException {
    Properties offline = new Properties();
    offline.putAll(Map.of("autoinstall_known_extensions", "false", "threads", "2"));
    List<String> rows = new ArrayList<>();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:", offline);
        Statement query = duck.createStatement();
        ResultSet row = query.executeQuery(select)) {
      int columns = row.getMetaData().getColumnCount();
      while (row.next()) {
        StringBuilder text = new StringBuilder();
        for (int i = 1; i <= columns; i++) {
          text.append(row.getString(i)).append('|');
        }
        rows.add(text.toString());
      }
    }
    rows.sort(null);
    return rows;
  }
}
