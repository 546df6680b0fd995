package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.protocol.Json;
import dev.magpie.server.security.Scope;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A real Prometheus that scrapes a secured cluster, set up from the files that are shipped. */
final class Prometheus implements AutoCloseable {
  static final Path SHIPPED = Path.of("../monitoring");

  private final Process process;
  private final Path log;

  Prometheus(LocalCluster cluster, Path dir) throws IOException {
    String targets = cluster.urls().stream().map(URI::getAuthority).collect(joining("\", \""));
    Files.copy(SHIPPED.resolve("alerts.yml"), dir.resolve("alerts.yml"));
    Files.copy(cluster.secrets().ca(), dir.resolve("ca.pem"));
    Files.copy(cluster.secrets().token(Scope.READ), dir.resolve("read.token"));
    Files.writeString(
        dir.resolve("prometheus.yml"),
        Files.readString(SHIPPED.resolve("prometheus.yml"))
            .replaceAll("#(?=\\w)", "")
            .replace("interval: 10s", "interval: 1s")
            // Many sites label their targets so. Magpie's own label of that name must survive.
            .replace("{cluster: main}", "{cluster: main, region: where-the-nodes-run}")
            .replaceAll("targets: .*", "targets: [\"" + targets + "\"]"));
    log = dir.resolve("log");
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + dir.resolve("prometheus.yml"),
                "--storage.tsdb.path=" + dir.resolve("data"),
                "--web.listen-address=127.0.0.1:0")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  JsonNode get(String path) throws IOException {
    Matcher address =
        Pattern.compile("Listening on\" address=(\\S+)").matcher(Files.readString(log));
    if (!address.find()) {
      throw new IOException("Prometheus does not listen: " + Files.readString(log));
    }
    NodeApi api = new NodeApi(URI.create("http://" + address.group(1)));
    return Json.MAPPER.readTree(api.get("/api/v1/" + path)).path("data");
  }

  /** The values of the query's series, by one of their labels. */
  Map<String, Double> query(String query, String label, long atMs) throws IOException {
    Map<String, Double> values = new HashMap<>();
    String path = "query?query=" + URLEncoder.encode(query, UTF_8) + "&time=" + atMs / 1000;
    for (JsonNode series : get(path).path("result")) {
      values.put(series.path("metric").path(label).asText(), series.at("/value/1").asDouble());
    }
    return values;
  }

  Map<String, Double> query(String query, String label) throws IOException {
    return query(query, label, nowMs());
  }

  /** By its own clock, which scripts/steady-clock cannot reach in a program written in Go. */
  long nowMs() throws IOException {
    return (long) (1000 * get("query?query=time()").at("/result/0").asDouble());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
