package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Version;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.security.Scope;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts on the data folders that clusters of earlier releases left behind. {@code
 * WriteFixture.java}, beside them in the resources, tells how they were made.
 */
@EndToEnd(cores = 3)
class UpgradeIT {
  private static final int FIXTURES_FIRST_PORT = 7401;
  private static final Pattern FIXTURES_PORT = Pattern.compile("\\b74[01]\\d\\b");

  /** Since 0.6.0 each source goes to one group, which lists of names need. */
  private static ClusterSettings settingsOf(String fixture) {
    Layout layout = fixture.startsWith("0.6") ? new Layout(1000, 8, 2, 2) : Layout.of(1000, 8, 2);
    long forever = Durations.FOREVER_MS;
    return new ClusterSettings(layout, "auto", "auto", 300, forever, forever);
  }

  record Saved(byte[] batch, Receipt receipt) {}

  /**
   * What that cluster and its client said.
   *
   * @param answered the client's last batch with a receipt, whose window was left open
   * @param unanswered its next, which no node read
   * @param answers by path, to questions that the history answers. Since 0.5.0, like the next two
   * @param exports of nested spans, each of which has been answered
   * @param held the event of a span that was acknowledged, but still held for its outer span
   * @param ofViews by path, the answers of views and objectives. Since 0.6.0
   */
  record Facts(
      List<Saved> saved,
      SortedMap<Long, String> results,
      JsonNode rollup,
      JsonNode regions,
      String trace,
      byte[] opening,
      byte[] answered,
      byte[] unanswered,
      long stoppedMs,
      @Nullable Map<String, JsonNode> answers,
      @Nullable List<String> exports,
      @Nullable Event held,
      @Nullable Map<String, JsonNode> ofViews) {}

  @ParameterizedTest
  @CsvSource({
    "0.3.0/cluster, 8, false",
    "0.3.0/cluster, 8, true",
    "0.4.0/cluster, 9, false",
    "0.4.0/cluster, 9, true",
    "0.5.0/direct, 10, false",
    "0.5.0/direct, 10, true",
    "0.5.0/bookkeeper, 10, true",
    "0.6.0/direct, 11, false",
    "0.6.0/direct, 11, true"
  })
  void everyEventResultSummarySessionAndTokenIsKept(String fixture, int format, boolean finalized)
      throws Exception {
    try (Rig rig = new Rig(3, settingsOf(fixture))) {
      Facts facts = unpackInto(rig, fixture);
      List<Event> labelled = new ArrayList<>();
      for (Saved saved : facts.saved()) {
        Batch batch = Batch.parse(saved.batch());
        rig.receipts.add(batch.id(), batch.spelt().events(), saved.receipt());
        batch.events().stream().filter(event -> event.amount() != null).forEach(labelled::add);
      }
      for (LocalNode node : rig.cluster.nodes()) {
        assertThat(Identity.of(node.dataDir()).orElseThrow().format()).isEqualTo(format);
      }
      if (facts.held() != null) {
        rig.receipts.add(
            new BatchId("traced", "held", 0), List.of(facts.held()), new Receipt(1, List.of()));
      }
      Fixtures.setClocks(rig, facts.stoppedMs() + 1000);

      rig.cluster.start();

      NodeApi api = rig.node(1).api();
      for (LocalNode node : rig.cluster.nodes()) {
        assertThat(Identity.of(node.dataDir()).orElseThrow().format()).isEqualTo(11);
        assertThat(node.api().status().format()).isEqualTo(11);
      }
      // A node that answers the survey late is listed without its release.
      eventually(
          () ->
              assertThat(api.status().nodes())
                  .hasSize(3)
                  .allMatch(node -> Version.RELEASE.equals(node.release())));
      if (finalized) {
        Cli.ok(
            "upgrade",
            "--finalize",
            "--url",
            rig.node(1).url(),
            "--ca",
            rig.cluster.secrets().ca(),
            "--token-file",
            rig.cluster.secrets().token(Scope.ADMIN));
        for (LocalNode node : rig.cluster.nodes()) {
          eventually(() -> assertThat(node.api().status().format()).isEqualTo(Version.FORMAT));
        }
      }
      sendAsTheOldClient(rig, facts);
      eventually(() -> api.send("POST", "/v1/traces", facts.trace().getBytes(UTF_8)));
      for (String export : requireNonNullElse(facts.exports(), List.<String>of())) {
        eventually(() -> api.send("POST", "/v1/traces", export.getBytes(UTF_8)));
      }
      long last = Math.max(rig.receipts.lastWindow(), rig.layout.windowOf(api.timeMs()) + 1);
      rig.awaitPublished(last);

      assertServesItsPast(rig, facts);
      assertAnswers(rig, requireNonNullElse(facts.ofViews(), Map.of()));
      for (long window = facts.results().firstKey(); window <= last; window++) {
        rig.auditReplay(window);
        rig.auditResult(window);
      }
      String replay = "/v1/replay?format=json&from=" + facts.results().firstKey() + "&to=" + last;
      List<Event> replayed = new ArrayList<>(LabelsIT.inJson(LabelsIT.get(rig, replay)));
      replayed.removeIf(event -> event.amount() == null);
      assertThat(HashMultiset.create(replayed)).isEqualTo(HashMultiset.create(labelled));
      new QueryAudit(rig, facts.results().firstKey(), last).checkFilters();
      assertHasAllOf("regions", Json.MAPPER.readTree(api.get("/v1/regions")), facts.regions());
    }
  }

  @Test
  void aBackupOf050Restores(@TempDir Path old) throws Exception {
    String fixture = "0.5.0/direct";
    Fixtures.unzip(fixture, old);
    Facts facts = Json.read(Files.readAllBytes(old.resolve("facts.json")), Facts.class);
    try (Rig rig = new Rig(1, settingsOf(fixture))) {
      rig.cluster.start();

      Cli.ok("restore", "--from", old.resolve("backup"), "--url", rig.node(1).url());

      assertServesItsPast(rig, facts);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.3.0/cluster, 8, window, 2s, window",
    "0.3.0/cluster, 8, id, n9, holds the data of n1",
    "0.4.0/cluster, 9, window, 2s, window"
  })
  void aVoterThatIsRefusedKeepsItsFormat(
      String fixture, int format, String key, String value, String reason) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      unpackInto(rig, fixture);
      LocalNode node = rig.node(1);
      String old = key.equals("id") ? "n1" : "1s";
      Rig.edit(node, toml -> toml.replace(key + " = \"" + old, key + " = \"" + value));

      node.start();

      eventually(() -> assertThat(node.isRunning()).isFalse());
      assertThat(node.logTail(20)).contains(reason);
      assertThat(Identity.of(node.dataDir()).orElseThrow().format()).isEqualTo(format);
    }
  }

  /** The folders of 0.3.0 are all voters', so this node gets only the mark of that release. */
  @Test
  void aNodeWithoutAVoteThatIsRefusedKeepsItsFormat() throws Exception {
    try (Rig rig = Rig.withOneVoter(2, 16)) {
      rig.cluster.start();
      LocalNode node = rig.node(2);
      node.kill();
      String names = Identity.of(node.dataDir()).orElseThrow().clusterId() + " n2@format-8";
      CRC32C checksum = new CRC32C();
      checksum.update(names.getBytes(UTF_8));
      Files.writeString(
          node.dataDir().resolve("identity"), "%s %x\n".formatted(names, checksum.getValue()));
      Rig.edit(node, toml -> toml.replace("window = \"1s", "window = \"2s"));

      node.start();

      eventually(() -> assertThat(node.isRunning()).isFalse());
      assertThat(node.logTail(20)).contains("window");
      assertThat(Identity.of(node.dataDir()).orElseThrow().format()).isEqualTo(8);

      Rig.edit(node, toml -> toml.replace("window = \"2s", "window = \"1s"));
      node.start();
      eventually(() -> assertThat(node.api().status().ready()).isTrue());
    }
  }

  private static void assertServesItsPast(Rig rig, Facts facts) throws Exception {
    for (Map.Entry<Long, String> result : facts.results().entrySet()) {
      byte[] bytes = rig.node(1).api().get("/v1/windows/" + result.getKey());
      assertThat(new String(bytes, UTF_8)).isEqualTo(result.getValue());
    }
    Map<String, JsonNode> answers = new HashMap<>(requireNonNullElse(facts.answers(), Map.of()));
    String range = "?from=" + facts.results().firstKey() + "&to=" + facts.results().lastKey();
    answers.put("/v1/rollup" + range, facts.rollup());
    assertAnswers(rig, answers);
  }

  private static void assertAnswers(Rig rig, Map<String, JsonNode> answers) throws Exception {
    for (Map.Entry<String, JsonNode> answer : answers.entrySet()) {
      byte[] now = rig.readers().read(node -> node.get(answer.getKey()));
      assertHasAllOf(answer.getKey(), Json.MAPPER.readTree(now), answer.getValue());
    }
  }

  /** The nodes keep their configurations, but for the ports, and get certificates of today. */
  private static Facts unpackInto(Rig rig, String fixture) throws IOException {
    rig.cluster.secure();
    int shift = rig.node(1).url().getPort() - FIXTURES_FIRST_PORT;
    Path dir = rig.cluster.dir();
    Fixtures.unzip(fixture, dir);
    for (LocalNode node : rig.cluster.nodes()) {
      Files.writeString(
          node.configFile(),
          FIXTURES_PORT
              .matcher(Files.readString(node.configFile()))
              .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + shift)));
    }
    return Json.read(Files.readAllBytes(dir.resolve("facts.json")), Facts.class);
  }

  /** Sends that client's own bytes, and reads the replies field by field, as it does. */
  private static void sendAsTheOldClient(Rig rig, Facts facts) throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, Pem.trust(rig.cluster.secrets().ca()).getTrustManagers(), null);
    URI url = rig.node(2).url();
    String clusterId = Identity.of(rig.node(2).dataDir()).orElseThrow().clusterId();
    for (byte[] bytes : List.of(facts.answered(), facts.unanswered())) {
      Batch batch = Batch.parse(bytes);
      assertThat(batch.size()).isOne();
      eventually(
          () -> {
            try (Socket socket =
                tls.getSocketFactory().createSocket(url.getHost(), url.getPort())) {
              socket.setSoTimeout((int) Eventually.LIMIT_MS);
              DataOutputStream out = new DataOutputStream(socket.getOutputStream());
              out.write(facts.opening());
              ByteSource greeting = read(socket);
              assertThat(List.of(greeting.unsigned(), greeting.unsigned(), greeting.unsigned()))
                  .containsExactly(0L, rig.layout.windowMs(), 0L);
              assertThat(greeting.signed()).isGreaterThan(facts.stoppedMs());
              assertThat(greeting.text()).isEqualTo(clusterId);
              out.writeInt(bytes.length);
              out.write(bytes);
              rig.receipts.add(batch.id(), batch.events(), receiptIn(socket, batch));
            }
          });
    }
  }

  private static Receipt receiptIn(Socket socket, Batch batch) throws IOException {
    ByteSource reply = read(socket);
    long kind = reply.unsigned();
    // A sender of form 6 is greeted again, with the node that would take its group over.
    if (kind == 0 && batch.coded() != null) {
      reply = read(socket);
      kind = reply.unsigned();
    }
    assertThat(kind).as("a receipt").isOne();
    assertThat(reply.signed()).isEqualTo(batch.id().sequence());
    assertThat(reply.text()).isEmpty();
    int saved = (int) reply.unsigned();
    List<Receipt.Redated> redated = new ArrayList<>();
    if (reply.count() > 0) {
      redated.add(new Receipt.Redated((int) reply.unsigned(), reply.signed()));
    }
    return new Receipt(saved, redated);
  }

  private static ByteSource read(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return new ByteSource(in.readNBytes(in.readInt()));
  }

  /** Later releases may add fields, and change none. */
  private static void assertHasAllOf(String path, JsonNode now, JsonNode old) {
    if (old.isObject()) {
      old.properties()
          .forEach(
              field ->
                  assertHasAllOf(
                      path + "." + field.getKey(), now.path(field.getKey()), field.getValue()));
    } else if (old.isArray()) {
      assertThat(now.size()).as(path).isEqualTo(old.size());
      for (int i = 0; i < old.size(); i++) {
        assertHasAllOf(path + "[" + i + "]", now.path(i), old.get(i));
      }
    } else {
      assertThat(now.toString()).as(path).isEqualTo(old.toString());
    }
  }
}
