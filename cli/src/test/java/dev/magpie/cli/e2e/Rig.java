package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A cluster with one-second windows, and a record of what it promised, to hold it to. */
final class Rig implements AutoCloseable {
  final Layout layout;
  final LocalCluster cluster;
  final PromisedEvents receipts;

  private final TemporaryCluster temporary;
  private final Map<Long, String> resultsSeen = new ConcurrentHashMap<>();

  /** Starts nothing, so that a test can first edit the nodes' files. */
  Rig(int nodes, int spread, long retentionMs) throws IOException {
    this(nodes, settingsOf(spread, retentionMs));
  }

  Rig(int nodes, ClusterSettings settings) throws IOException {
    this(TemporaryCluster.create(nodes, settings), settings);
  }

  private Rig(TemporaryCluster temporary, ClusterSettings settings) {
    layout = settings.layout();
    this.temporary = temporary;
    cluster = temporary.cluster();
    // These nodes live for seconds, too briefly for the optimising compiler to pay.
    cluster.setJavaOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));
    receipts = new PromisedEvents(layout);
  }

  Rig(int nodes, int spread) throws IOException {
    this(nodes, spread, Durations.FOREVER_MS);
  }

  /** For a test that needs nodes without a vote. Five nodes or more would have five voters. */
  static Rig withThreeVoters(int nodes, int spread, long retentionMs) throws IOException {
    ClusterSettings settings = settingsOf(spread, retentionMs);
    return new Rig(TemporaryCluster.create(nodes, 3, settings), settings);
  }

  static Rig withThreeVoters(int nodes, int spread) throws IOException {
    return withThreeVoters(nodes, spread, Durations.FOREVER_MS);
  }

  static Rig withOneVoter(int nodes, int spread) throws IOException {
    ClusterSettings settings = settingsOf(spread, Durations.FOREVER_MS);
    return new Rig(TemporaryCluster.create(nodes, 1, settings), settings);
  }

  private static ClusterSettings settingsOf(int spread, long retentionMs) {
    // With no deadline for partial results, a slow machine makes a test slow and not wrong.
    return new ClusterSettings(
        Layout.of(1000, 256, spread), "auto", "auto", 300, Durations.FOREVER_MS, retentionMs);
  }

  static void edit(LocalNode node, UnaryOperator<String> change) throws IOException {
    String before = Files.readString(node.configFile());
    assertThat(change.apply(before)).isNotEqualTo(before);
    Files.writeString(node.configFile(), change.apply(before));
  }

  static byte[] json(BatchId id, List<Event> events) {
    return Json.toBytes(
        Map.of(
            "source",
            id.source(),
            "session",
            id.session(),
            "sequence",
            id.sequence(),
            "events",
            events));
  }

  /** For each node, its roles with spaces between. */
  void assignRoles(String... roles) throws IOException {
    for (int i = 0; i < roles.length; i++) {
      String line = "roles = [\"" + roles[i].replace(" ", "\", \"") + "\"]";
      edit(node(i + 1), toml -> toml.replaceFirst("(?m)^roles = .*$", line));
    }
  }

  LocalNode node(int number) {
    return cluster.node("n" + number);
  }

  /** The nodes with this role that can answer now. */
  List<LocalNode> awake(Role role) {
    return cluster.nodes().stream()
        .filter(node -> node.isRunning() && !node.isPaused() && node.config().has(role))
        .toList();
  }

  ClusterApi readers() {
    return new ClusterApi(awake(Role.API).stream().map(LocalNode::url).toList());
  }

  ClusterStatus status() throws IOException {
    return readers().readOnce(NodeApi::status);
  }

  /** One attempt over HTTP. A receipt is recorded, and a refusal thrown. */
  Receipt post(LocalNode node, BatchId id, List<Event> events) throws IOException {
    Receipt receipt =
        Json.read(node.api().send("POST", "/v1/events", json(id, events)), Receipt.class);
    receipts.add(id, events, receipt);
    return receipt;
  }

  /** Sends the batch again for as long as the outcome is unknown, as a sender must. */
  Receipt save(LocalNode node, BatchId id, List<Event> events) throws Exception {
    long deadlineMs = System.currentTimeMillis() + Eventually.LIMIT_MS;
    while (true) {
      try {
        return post(node, id, events);
      } catch (IOException | Refusal e) {
        if ((e instanceof Refusal refusal && !refusal.retryable())
            || System.currentTimeMillis() > deadlineMs) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  long now() {
    return layout.windowOf(System.currentTimeMillis());
  }

  void awaitPublished(long window) throws Exception {
    eventually(
        () -> {
          if (readers().readOnce(node -> node.result(window)).isEmpty()) {
            throw new AssertionError("window " + window + " is not published: " + status());
          }
        });
  }

  /**
   * Waits until each voter that is awake serves. Results do not show that, since they need no
   * voters, and until then one more fault is one too many.
   */
  void awaitVoters() throws Exception {
    eventually(
        () -> {
          for (LocalNode voter : awake(Role.VOTER)) {
            assertThat(voter.api().status().waitingFor())
                .noneMatch(wait -> wait.contains("voter " + voter.id() + " "));
          }
        });
  }

  /**
   * Waits until every node is up, owns a fair share of the logs (the publisher's is one), and holds
   * all the copies that it should.
   */
  void awaitWhole() throws Exception {
    awaitWholeApartFrom(reason -> false);
  }

  /**
   * The same, but the status may go on naming these waits of the results. Logs are evened out only
   * just after a result, so their shares may stay as they are while it names one.
   */
  void awaitWholeApartFrom(Predicate<String> lastingWait) throws Exception {
    eventually(
        () -> {
          for (LocalNode asked : awake(Role.API)) {
            ClusterStatus status = asked.api().status();
            assertThat(status.ready()).as("%s", status).isTrue();
            assertThat(status.waitingFor()).allMatch(lastingWait);
            assertThat(status.copies()).isGreaterThanOrEqualTo(cluster.nodes().size() < 3 ? 1 : 3);
            assertThat(status.groups())
                .allMatch(group -> group.serving() && group.copies() == status.copies());
            assertThat(status.nodes())
                .hasSameSizeAs(cluster.nodes())
                .allMatch(node -> node.up() && node.shortSegments() == 0);
            List<String> owners = awake(Role.SHARD).stream().map(LocalNode::id).toList();
            List<String> holders = new ArrayList<>(Collections.singleton(status.publisher()));
            status.groups().forEach(group -> holders.add(group.owner()));
            assertThat(holders).isSubsetOf(owners);
            if (status.waitingFor().isEmpty()) {
              assertFairShares(status, owners, holders);
            }
          }
        });
  }

  /**
   * No log would be better off elsewhere, so without handicaps the shares differ by one at most. On
   * a busy machine nodes do get handicaps, and so does one that has just started.
   */
  private static void assertFairShares(
      ClusterStatus status, List<String> owners, List<String> holders) {
    Map<String, Integer> loads = new HashMap<>();
    for (ClusterStatus.Node node : status.nodes()) {
      if (owners.contains(node.id())) {
        loads.put(
            node.id(),
            node.handicap()
                + ClusterStatus.Node.ONE_LOG * Collections.frequency(holders, node.id()));
      }
    }
    if (owners.size() >= 5) {
      // The voters' leader is then kept free of logs.
      status.nodes().stream()
          .filter(node -> node.has("voter") && owners.contains(node.id()))
          .filter(node -> !holders.contains(node.id()))
          .findFirst()
          .ifPresent(leader -> loads.remove(leader.id()));
    }
    int tooMuch = Collections.min(loads.values()) + ClusterStatus.Node.ONE_LOG * 3 / 2;
    assertThat(holders).as("%s", status).allMatch(id -> requireNonNull(loads.get(id)) < tooMuch);
  }

  /**
   * Holds the cluster to all receipts. Every batch that was sent must have been settled, so the
   * replay must hold exactly what was acknowledged, up to now, and the results must be true of it.
   */
  void audit() throws Exception {
    long last = Math.max(now(), receipts.lastWindow());
    awaitPublished(last);
    for (long window = receipts.firstWindow(); window <= last; window++) {
      auditReplay(window);
      auditResult(window);
    }
  }

  /** The replay holds exactly what was acknowledged. */
  void auditReplay(long window) throws Exception {
    Map<Row, Integer> surplus = replayOf(window);
    receipts.rowsOf(window).forEach((row, times) -> surplus.merge(row, -times, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(row -> row.getValue() != 0).limit(5))
        .as("saved more or less often than acknowledged, in window %d", window)
        .isEmpty();
  }

  /** The result is true of the receipts from the shards that it includes. */
  void auditResult(long window) throws Exception {
    WindowResult result = sameOnEveryNode(window);
    assertThat(result.window()).isEqualTo(window);
    if (node(1).config().settings().partialAfterMs() == Durations.FOREVER_MS) {
      assertThat(result.missingShards()).isEmpty();
    }
    assertThat(ResultChecker.check(layout, result, receipts.tallyFor(result)).violations())
        .as("window %d", window)
        .isEmpty();
  }

  /** The result, which must have the same bytes on every node and each time that it is read. */
  WindowResult sameOnEveryNode(long window) throws Exception {
    for (LocalNode node : awake(Role.API)) {
      // A node may be unable to answer for a while, but it may never say "not published".
      byte[] bytes =
          new ClusterApi(List.of(node.url())).read(api -> api.get("/v1/windows/" + window));
      String text = new String(bytes, UTF_8);
      assertThat(text).isEqualTo(resultsSeen.computeIfAbsent(window, unused -> text));
    }
    return Json.read(requireNonNull(resultsSeen.get(window)).getBytes(UTF_8), WindowResult.class);
  }

  Map<Row, Integer> replayOf(long window) throws Exception {
    return readers()
        .read(
            node -> {
              Map<Row, Integer> rows = new HashMap<>();
              for (int group = 0; group < layout.groups(); group++) {
                node.replay(
                    group,
                    window,
                    window,
                    saved -> {
                      for (Event event : saved.batch().events()) {
                        if (saved.open().place(layout.windowOf(event.timeMs())) == window) {
                          rows.merge(new Row(saved.batch().id().source(), event), 1, Integer::sum);
                        }
                      }
                    });
              }
              return rows;
            });
  }

  /** Every event that is saved by now, from this window on. */
  List<Row> replaySince(long first) throws Exception {
    long last = now() + 1;
    awaitPublished(last);
    List<Row> rows = new ArrayList<>();
    for (long window = first; window <= last; window++) {
      replayOf(window).forEach((row, times) -> rows.addAll(Collections.nCopies(times, row)));
    }
    return rows;
  }

  /** Keeps the nodes' logs under target/node-logs, named by the test, and removes all else. */
  @Override
  public void close() throws IOException {
    try (temporary) {
      String test =
          StackWalker.getInstance()
              .walk(frames -> frames.filter(f -> f.getClassName().endsWith("IT")).findFirst())
              .map(StackWalker.StackFrame::getMethodName)
              .orElse("cluster");
      Path kept = Path.of("target", "node-logs", test, cluster.dir().getFileName().toString());
      NodeReports.expectIn(kept, layout.toString());
      cluster.keepLogsIn(kept);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
