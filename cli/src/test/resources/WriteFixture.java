import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.BatchListener;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.nemesis.ClockedNode;
import dev.magpie.protocol.*;
import dev.magpie.server.security.Scope;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import java.util.zip.*;

/**
 * Wrote the folders of 0.6.0 that UpgradeIT starts from, with a build of commit 2f110f7e. Its
 * earlier versions wrote those of 0.3.0 (3c945623), 0.4.0 (8b2b0f91) and 0.5.0 (4b89ff56).
 *
 * <pre>java -cp "$OLD/cli/target/lib/*" WriteFixture.java EMPTY_FOLDER cluster.zip ENGINE</pre>
 *
 * Three nodes with TLS and tokens take events and spans, and a node restarts meanwhile. One
 * client sends enough for a list of names, with labels for two views and an objective. An hour
 * ends, so the history gets an entry, and a backup is taken. Then two nodes crash and one is
 * stopped, with a window open. Their clocks show 2020, so that the data is old from
 * the start. The storage's ballast, 32 MB of noise, is left out. The tokens are those of this
 * cluster alone.
 */
public class WriteFixture {
  record Saved(byte[] batch, Receipt receipt) {}

  static final long OFFSET_MS =
      Instant.parse("2020-01-01T00:59:30Z").toEpochMilli() - System.currentTimeMillis();
  static final Layout LAYOUT = new Layout(1000, 8, 2, 2);
  static final Queue<Saved> SAVED = new ConcurrentLinkedQueue<>();
  static final List<String> EXPORTS = new ArrayList<>();
  static volatile byte[] lastSent;
  static volatile int listedBatches;

  static long now() {
    return System.currentTimeMillis() + OFFSET_MS;
  }

  public static void main(String[] args) throws Exception {
    long forever = Durations.FOREVER_MS;
    ClusterSettings settings = new ClusterSettings(LAYOUT, "auto", "auto", 300, forever, forever);
    LocalCluster cluster = LocalCluster.create(Path.of(args[0]), 3, 7401, settings);
    try {
      cluster.secure();
      for (LocalNode node : cluster.nodes()) {
        String toml = Files.readString(node.configFile()).replaceAll("(?m)^engine = .*\n", "");
        String engine = "[storage]\nengine = \"" + args[2] + "\"\n";
        Files.writeString(
            node.configFile(),
            toml.contains("[storage]\n") ? toml.replace("[storage]\n", engine) : toml + engine);
        ClockedNode.setClock(node, OFFSET_MS);
        node.launchWith(List.of(), List.of(ClockedNode.class.getName()));
      }
      cluster.start();
      Map<String, Object> facts = run(cluster);
      try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(Path.of(args[1])));
          Stream<Path> files = Files.walk(cluster.dir())) {
        zip.setLevel(Deflater.BEST_COMPRESSION);
        for (Path file : files.sorted().toList()) {
          String name = cluster.dir().relativize(file).toString();
          if (name.matches("n\\d/(data.*|node.toml)|secrets/.*token.*|backup.*") && !name.endsWith("/ballast")) {
            zip.putNextEntry(new ZipEntry(Files.isDirectory(file) ? name + "/" : name));
            zip.write(Files.isDirectory(file) ? new byte[0] : Files.readAllBytes(file));
          }
        }
        zip.putNextEntry(new ZipEntry("facts.json"));
        zip.write(Json.toBytes(facts));
      }
    } finally {
      cluster.kill();
    }
    System.exit(0);
  }

  static Map<String, Object> run(LocalCluster cluster) throws Exception {
    NodeApi api = cluster.node("n1").api();
    Path token = cluster.secrets().token(Scope.INGEST);
    List<MagpieClient> clients = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      clients.add(
          MagpieClient.builder("api-" + i, cluster.urls().stream().map(Object::toString).toList())
              .credentials(new Credentials(cluster.secrets().ca(), null, token))
              .clock(() -> Instant.ofEpochMilli(now()))
              .listener(new Recorder())
              .build());
    }
    api.send("PUT", "/v1/views/calls", "{\"name\": \"calls\", \"by\": [\"endpoint\", \"status\"]}".getBytes(UTF_8));
    api.send("PUT", "/v1/views/shops", "{\"name\": \"shops\", \"by\": [\"merchant\", \"status\"]}".getBytes(UTF_8));
    api.send("PUT", "/v1/slos/quick", "{\"under_us\": 90000, \"target\": 0.8, \"period_ms\": 86400000}".getBytes(UTF_8));
    Random random = new Random(1);
    long labelledFrom = 0;
    long first = LAYOUT.windowOf(now());
    for (int tick = 0; tick < 450; tick++) {
      long lateMs = tick % 50 == 49 ? 3000 : 0;
      clients
          .get(tick % 3)
          .record(
              now() - lateMs,
              "acct_" + random.nextInt(1 + random.nextInt(20)),
              random.nextBoolean() ? "eu" : "us",
              random.nextInt(100_000));
      labelledFrom = tick == 60 ? LAYOUT.windowOf(now()) : labelledFrom;
      for (int i = 0; tick >= 60 && tick < 140 && i < 400; i++) {
        Map<String, Object> labels =
            Map.of("endpoint", "/e" + random.nextInt(3), "status", i % 20 == 0 ? 500 : 200);
        clients
            .get(3)
            .record("shop_" + random.nextInt(30), "eu", 1000 * random.nextInt(100), i % 20 == 0, labels, i, "USD");
      }
      if (tick == 50) {
        exportNestedSpans(api);
      }
      if (tick == 200) {
        cluster.node("n3").kill();
        cluster.start();
      }
      Thread.sleep(100);
    }
    for (MagpieClient client : clients) {
      client.flush().get();
    }
    long endNanos = now() * 1_000_000;
    String trace =
        """
        {"resourceSpans": [{"resource": {"attributes": [
          {"key": "service.instance.id", "value": {"stringValue": "traced"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
          "scopeSpans": [{"spans": [{"kind": 2, "name": "pay",
            "traceId": "5b8efff798038103d269b633813fc60c", "spanId": "eee19b7ec3c1b174",
            "startTimeUnixNano": "%d", "endTimeUnixNano": "%d",
            "attributes": [{"key": "merchant.id", "value": {"stringValue": "acct_1"}}]}]}]}]}
        """
            .formatted(endNanos - 5_000_000, endNanos);
    api.send("POST", "/v1/traces", trace.getBytes(UTF_8));
    Thread.sleep(5000);

    long last = api.latest().orElseThrow().window();
    Map<String, Object> facts = new TreeMap<>();
    Map<Long, String> results = new TreeMap<>();
    for (long window = first; window <= last; window++) {
      results.put(window, new String(api.get("/v1/windows/" + window), UTF_8));
    }
    for (int group = 0; group < LAYOUT.groups(); group++) {
      api.replay(
          group,
          first,
          last,
          saved -> {
            if (saved.batch().id().source().equals("traced") && saved.batch().size() > 0) {
              List<Event> events = saved.batch().events();
              List<Receipt.Redated> moved = new ArrayList<>();
              for (int i = 0; i < events.size(); i++) {
                long own = LAYOUT.windowOf(events.get(i).timeMs());
                if (saved.open().place(own) != own) {
                  moved.add(new Receipt.Redated(i, saved.open().place(own)));
                }
              }
              SAVED.add(new Saved(saved.batch().bytes(), new Receipt(events.size(), moved)));
            }
          });
    }
    facts.put("results", results);
    facts.put("rollup", Json.MAPPER.readTree(api.get("/v1/rollup?from=" + first + "&to=" + last)));
    facts.put("regions", Json.MAPPER.readTree(api.get("/v1/regions")));
    facts.put("trace", trace);
    long founded = Json.read(api.get("/v1/restore"), Restore.class).firstWindow();
    String hour = "/v1/rollup?from=" + founded + "&to=" + (founded - founded % 3600 + 3599);
    facts.put("answers", Map.of(hour, Json.MAPPER.readTree(api.get(hour))));
    String range = "from=" + labelledFrom + "&to=" + (labelledFrom + 9);
    Map<String, Object> ofViews = new TreeMap<>();
    for (String path :
        List.of(
            "/v1/views",
            "/v1/breakdown?by=endpoint,status&" + range,
            "/v1/breakdown?by=merchant,status&" + range,
            "/v1/slos/quick?" + range)) {
      ofViews.put(path, Json.MAPPER.readTree(api.get(path)));
    }
    facts.put("of_views", ofViews);
    facts.put("listed_batches", listedBatches);
    backUp(cluster);
    facts.put("opening", Frames.opening(Files.readString(token).strip()));

    // One batch is saved in a window that stays open, and the next is sent to no avail.
    Thread.sleep(1050 - Math.floorMod(now(), 1000));
    clients.get(0).record(now(), "acct_last", "eu", 1);
    clients.get(0).flush().get();
    facts.put("answered", lastSent);
    facts.put("exports", EXPORTS);
    for (LocalNode node : cluster.nodes()) {
      node.pauseAndWait();
    }
    clients.get(0).record(now(), "acct_unanswered", "us", 2);
    clients.get(0).flush();
    Thread.sleep(200);
    facts.put("unanswered", lastSent);
    facts.put("saved", List.copyOf(SAVED));
    facts.put("stopped_ms", now());
    clients.forEach(client -> client.closeAsync(Duration.ZERO).join());
    cluster.node("n1").kill();
    cluster.node("n2").kill();
    cluster.node("n3").resume();
    cluster.node("n3").stop();
    return facts;
  }

  static void exportNestedSpans(NodeApi api) throws Exception {
    Thread.sleep(1050 - Math.floorMod(now(), 1000));
    long end = now();
    // Only the outer span names the merchant, as the guide says.
    export(api, span(1, 1, 0, "acct_outer", end, 9), span(1, 2, 1, null, end - 1, 5));
    // Both do, and only the outer one counts.
    export(api, span(2, 1, 0, "acct_both", end, 9), span(2, 2, 1, "acct_both", end - 1, 5));
    // The inner span comes first and is held, and the outer one takes its place.
    export(api, span(3, 2, 1, "acct_apart", end - 1, 5));
    export(api, span(3, 1, 0, "acct_apart", end, 9));
    // The span between these two is missing, so one is doubtful.
    export(api, span(4, 1, 0, "acct_doubt", end, 9), span(4, 3, 2, "acct_doubt", end - 1, 5));
  }

  /** A server span. Its flags say that it is sampled, and that its parent, if any, is local. */
  static String span(int trace, int id, int parent, String merchant, long endMs, int tookMs) {
    return """
        {"kind": 2, "name": "pay", "traceId": "%032x", "spanId": "%016x", "parentSpanId": "%s",
          "flags": 257, "startTimeUnixNano": "%d", "endTimeUnixNano": "%d", "attributes": [%s]}"""
        .formatted(
            trace,
            id,
            parent == 0 ? "" : "%016x".formatted(parent),
            (endMs - tookMs) * 1_000_000,
            endMs * 1_000_000,
            merchant == null
                ? ""
                : "{\"key\": \"merchant.id\", \"value\": {\"stringValue\": \"" + merchant + "\"}}");
  }

  static void export(NodeApi api, String... spans) throws Exception {
    String export =
        """
        {"resourceSpans": [{"resource": {"attributes": [
          {"key": "service.instance.id", "value": {"stringValue": "traced"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
          "scopeSpans": [{"spans": [%s]}]}]}
        """
            .formatted(String.join(",", spans));
    api.send("POST", "/v1/traces", export.getBytes(UTF_8));
    EXPORTS.add(export);
  }

  static void backUp(LocalCluster cluster) throws Exception {
    String command =
        "java -cp %s dev.magpie.cli.Magpie backup --to %s --url %s --ca %s --token-file %s"
            .formatted(
                System.getProperty("java.class.path"),
                cluster.dir().resolve("backup"),
                cluster.urls().get(0),
                cluster.secrets().ca(),
                cluster.secrets().token(Scope.ADMIN));
    if (new ProcessBuilder(command.split(" ")).inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException("the backup failed");
    }
  }

  static class Recorder implements BatchListener {
    @Override
    public void sending(SentBatch batch) {
      if (batch.sentBytes() < batch.bytes().length) {
        listedBatches++;
      }
      lastSent = batch.id().source().equals("api-0") ? batch.bytes() : lastSent;
    }

    @Override
    public void settled(SentBatch batch, Outcome outcome) {
      if (outcome instanceof Outcome.Saved saved) {
        SAVED.add(new Saved(batch.bytes(), saved.receipt()));
      }
    }
  }
}
