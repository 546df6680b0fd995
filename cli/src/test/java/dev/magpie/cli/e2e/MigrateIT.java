package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.cli.Magpie;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.nemesis.ClockedNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Magpie 0.3.0 wrote the fixture, to an external ZooKeeper and BookKeeper. Its first events have
 * expired, so its groups' logs are trimmed. Bookie b1 missed the last four seconds, and then all
 * nodes were killed. journal/decisions/storage/external-stores.md says how it was made.
 */
@EndToEnd
class MigrateIT {
  private static final Path FIXTURE = Path.of("src/test/resources/external-0.3.0.zip");

  /** Results were saved from {@code start} to {@code last}, and replays from {@code first} on. */
  record Facts(long start, long first, long last, long stoppedMs) {}

  @Test
  void anInterruptedMigrationKeepsEveryResultAndAcknowledgedEvent(@TempDir Path old)
      throws Exception {
    unzip(old);
    Facts facts = Json.read(Files.readAllBytes(old.resolve("facts.json")), Facts.class);
    try (Rig rig = new Rig(3, 16)) {
      for (LocalNode node : rig.cluster.nodes()) {
        Files.createDirectories(node.dataDir());
        Files.copy(old.resolve(node.id() + "/identity"), node.dataDir().resolve("identity"));
      }
      try (ExternalServices services = new ExternalServices(old)) {
        migrateAtTheThirdTry(rig, services);
      }

      // The clocks are put back, or the cluster would first publish all the windows since.
      long offsetMs = facts.stoppedMs() + 5000 - System.currentTimeMillis();
      for (LocalNode node : rig.cluster.nodes()) {
        ClockedNode.setClock(node, offsetMs);
        node.launchWith(List.of(), List.of(ClockedNode.class.getName()));
      }
      rig.cluster.start();
      long lastAcknowledged = rig.layout.windowOf(facts.stoppedMs()) + 1;
      rig.awaitPublished(lastAcknowledged);

      assertThat(read(rig, "/v1/windows", facts.start(), facts.last()))
          .isEqualTo(Files.readString(old.resolve("results.ndjson")));
      assertThat(read(rig, "/v1/replay", facts.first(), facts.last()).lines())
          .extracting(MigrateIT::eventIn)
          .containsExactlyElementsOf(
              Files.readAllLines(old.resolve("replay.csv")).stream()
                  .map(MigrateIT::eventIn)
                  .toList());
      assertThat(read(rig, "/v1/replay", facts.first() - 1, lastAcknowledged).lines().skip(1))
          .extracting(row -> String.join(",", eventIn(row).subList(0, 5)))
          .containsExactlyInAnyOrderElementsOf(Files.readAllLines(old.resolve("acknowledged.csv")));
      assertThatThrownBy(
              () -> rig.node(1).api().replay(0, facts.start(), facts.start(), saved -> {}))
          .hasMessageContaining("expired");
      Cli.ok(
          "verify",
          "--rollup",
          "--from",
          facts.first(),
          "--to",
          lastAcknowledged,
          "--url",
          rig.node(1).url());
      Event event = new Event(System.currentTimeMillis() + offsetMs, "m", "eu", 1);
      assertThat(rig.save(rig.node(2), new BatchId("api", "s", 0), List.of(event)).saved()).isOne();
    }
  }

  /** These machines are new, so going back to 0.3 restores none of their folders. */
  @Test
  void nothingOfAMigrationIsUsedAfterGoingBackFromIt(@TempDir Path old) throws Exception {
    unzip(old);
    try (Rig rig = Rig.withOneVoter(3, 16);
        ExternalServices services = new ExternalServices(old)) {
      List<String> migrate = startAllBookies(services);
      assertDone(rig, migrate);

      services.liftFence("/shared/magpie/charter");
      assertRefused(rig, migrate, 1, "the voters hold the copy of an earlier migration");

      rig.node(1).wipe();
      assertRefused(rig, migrate, 2, "holds the logs of an earlier migration");

      for (LocalNode node : rig.cluster.nodes()) {
        node.wipe();
      }
      assertDone(rig, migrate);
    }
  }

  @Test
  void theOthersWaitForAVoterOnWhichTheCommandWasKilled(@TempDir Path old) throws Exception {
    unzip(old);
    try (Rig rig = new Rig(4, 16);
        ExternalServices services = new ExternalServices(old)) {
      List<String> migrate = startAllBookies(services);
      Map<String, CompletableFuture<Integer>> exits = start(migrate, rig.cluster.nodes());
      eventually(() -> assertThat(rig.node(1).logTail(1000)).contains("Moved log"));

      rig.node(2).kill();
      eventually(() -> assertThat(rig.node(1).logTail(1000)).contains("Waiting for n2 to learn"));
      assertThat(exitOf(exits, rig.node(4))).isZero();
      exits.putAll(start(migrate, List.of(rig.node(2))));

      assertAllSucceed(rig, exits);
    }
  }

  private static List<String> startAllBookies(ExternalServices services) throws Exception {
    for (int bookie = 1; bookie <= 3; bookie++) {
      services.startBookie(bookie);
    }
    return migrateFrom(services);
  }

  /** The first try lacks a bookie, after which no node can start. The second is killed. */
  private static void migrateAtTheThirdTry(Rig rig, ExternalServices services) throws Exception {
    List<String> before = services.entriesBelow("/shared");
    List<String> migrate = migrateFrom(services);
    LocalNode copier = rig.node(1);
    services.startBookie(1);
    services.startBookie(2);
    Map<String, CompletableFuture<Integer>> exits = start(migrate, rig.cluster.nodes());
    assertThat(exitOf(exits, copier)).isOne();
    assertThat(copier.logTail(20)).contains("bookie b3 does not answer");

    exits = start(List.of(Magpie.class.getName(), "node", "--config"), List.of(copier));
    assertThat(exitOf(exits, copier)).isOne();
    assertThat(copier.logTail(20)).contains("move the logs with `magpie migrate`");

    services.startBookie(3);
    start(migrate, List.of(copier));
    eventually(() -> assertThat(copier.logTail(1000)).contains("Moved log"));
    rig.cluster.kill();

    assertDone(rig, migrate);
    assertThat(services.entriesBelow("/shared")).containsExactlyInAnyOrderElementsOf(before);
  }

  private static void assertDone(Rig rig, List<String> migrate) throws Exception {
    assertAllSucceed(rig, start(migrate, rig.cluster.nodes()));
  }

  private static void assertAllSucceed(Rig rig, Map<String, CompletableFuture<Integer>> exits)
      throws Exception {
    for (LocalNode node : rig.cluster.nodes()) {
      assertThat(exitOf(exits, node)).as(node.logTail(20)).isZero();
    }
  }

  /** The other nodes may wait for the one that refuses. */
  private static void assertRefused(Rig rig, List<String> migrate, int node, String reason)
      throws Exception {
    Map<String, CompletableFuture<Integer>> exits = start(migrate, rig.cluster.nodes());
    assertThat(exitOf(exits, rig.node(node))).as(rig.node(node).logTail(5)).isOne();
    assertThat(rig.node(node).logTail(20)).contains(reason);
    assertThat(exits.values()).noneMatch(exit -> exit.getNow(1) == 0);
    rig.cluster.kill();
  }

  private static List<String> migrateFrom(ExternalServices services) {
    return List.of(
        // The release has fewer of BookKeeper's libraries than the tests have.
        "-cp",
        Path.of("target/lib/*").toAbsolutePath().toString(),
        Magpie.class.getName(),
        "migrate",
        "--zookeeper=" + services.zooKeeper() + "/shared/magpie",
        "--bookkeeper=" + services.ledgers(),
        "--config");
  }

  private static Map<String, CompletableFuture<Integer>> start(
      List<String> program, List<LocalNode> nodes) throws Exception {
    Map<String, CompletableFuture<Integer>> exits = new HashMap<>();
    for (LocalNode node : nodes) {
      CompletableFuture<Integer> exit = new CompletableFuture<>();
      exits.put(node.id(), exit);
      node.onOwnExit(exit::complete);
      node.launchWith(List.of(), program);
      node.start();
    }
    return exits;
  }

  private static int exitOf(Map<String, CompletableFuture<Integer>> exits, LocalNode node)
      throws Exception {
    return requireNonNull(exits.get(node.id())).get(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS);
  }

  /** The columns that 0.3.0 wrote. */
  private static List<String> eventIn(String row) {
    return List.of(row.split(",", -1)).subList(0, 7);
  }

  private static String read(Rig rig, String path, long from, long to) throws Exception {
    return new String(
        rig.readers().read(node -> node.get(path + "?from=" + from + "&to=" + to)), UTF_8);
  }

  private static void unzip(Path folder) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(FIXTURE);
        Stream<Path> all = Files.walk(zip.getPath("/"))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Path copy = folder.resolve(file.toString().substring(1));
        Files.createDirectories(copy.resolveSibling(""));
        Files.copy(file, copy);
      }
    }
  }
}
