package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.cli.Magpie;
import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Role;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades one node at a time, from the last release and to the next. */
@EndToEnd(lengthy = true)
class RollingUpgradeIT {
  private static final int FORMAT = Version.RELEASE.newestFormat();
  private static final String OURS = System.getProperty("java.class.path");

  /** A built checkout of the last release, which the full run of {@code scripts/test} makes. */
  private static final Path LAST = Path.of("..", "target", "last-release").toAbsolutePath();

  @Test
  void theLastReleaseRunsBesideThisOneAndTakesAllBackUntilFinalizing() throws Exception {
    assumeTrue(Files.exists(LAST.resolve("cli/target/lib")), "the last release is not built");
    String last = LAST + "/cli/target/lib/*";
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.nodes().forEach(node -> choose(node, last));
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 500)) {
        for (String release : List.of(OURS, last, OURS)) {
          for (int node = 1; node <= 3; node++) {
            restart(rig, node, release);
            senders.awaitProgress();
          }
          assertThat(rig.status().format()).isEqualTo(Version.RELEASE.oldestFormat());
        }
        Cli.ok("upgrade", "--finalize", "--url", rig.node(1).url());
        restart(rig, 1, OURS);
        senders.awaitProgress();
        assertThat(rig.node(1).api().status().format()).isEqualTo(FORMAT);
        senders.finishAndAudit();
      }
      for (Language language : Language.values()) {
        String url = rig.node(1).url().toString();
        try (ClientProcess client = ClientProcess.ofCheckout(LAST, language, url)) {
          assertThat(client.record("m", "eu", 1, false)).isTrue();
          assertThat(client.flush()).isEqualTo(Counts.onlySaved(1));
        }
      }
    }
  }

  /** A killed node hands nothing over, so the other release recovers its logs and its sessions. */
  @Test
  void eachReleaseTakesOverFromTheOtherAndKnowsItsRetries() throws Exception {
    assumeTrue(Files.exists(LAST.resolve("cli/target/lib")), "the last release is not built");
    String last = LAST + "/cli/target/lib/*";
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.nodes().forEach(node -> choose(node, last));
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 500)) {
        Retries retries = new Retries(rig);
        retries.sendOldAndNew();

        restart(rig, 1, OURS);
        killAnOwner(rig, 1, senders, retries);

        restart(rig, 1, OURS);
        restart(rig, 2, OURS);
        killAnOwner(rig, 3, senders, retries);

        restart(rig, 3, OURS);
        retries.sendOldAndNew();
        Cli.ok("upgrade", "--finalize", "--url", rig.node(1).url());
        retries.sendOldAndNew();
        killAnOwner(rig, 2, senders, retries);
        assertThat(rig.status().format()).isEqualTo(FORMAT);
        senders.finishAndAudit();
      }
    }
  }

  /** The load is enough for lists, and each release reads the other's entries back in the audit. */
  @Test
  void aLoadedClusterCanGoBackUntilItIsFinalizedAndKeepsItsLists() throws Exception {
    assumeTrue(Files.exists(LAST.resolve("cli/target/lib")), "the last release is not built");
    String last = LAST + "/cli/target/lib/*";
    long never = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(new Layout(1000, 8, 2, 2), "auto", "auto", 300, never, never);
    try (Rig rig = new Rig(3, settings)) {
      rig.cluster.nodes().forEach(node -> choose(node, last));
      rig.cluster.start();
      RawSession raw = new RawSession(rig);
      try (Senders senders = new Senders(rig, 6000)) {
        for (String release : List.of(OURS, last)) {
          raw.save(raw.nextInColumns());
          raw.save(raw.nextInForm6(raw.awaitList()));
          for (int node = 1; node <= 3; node++) {
            restart(rig, node, release);
          }
          senders.awaitProgress();
          raw.retryAll();
          assertThat(raw.offeredForm()).isEqualTo(Batch.CODED_FORM);
        }
        senders.finishAndAudit();
      }
      try (Senders senders = new Senders(rig, 6000)) {
        for (int node = 1; node <= 3; node++) {
          restart(rig, node, OURS);
        }
        raw.save(raw.nextInForm6(NameList.NONE));

        Cli.ok("upgrade", "--finalize", "--url", rig.node(1).url());
        raw.retryAll();
        NameList list = raw.awaitList();
        raw.save(raw.nextInForm6(list));
        byte[] stray = raw.nextInForm6(NameList.of(1, List.of("eu"), List.of("m"), List.of()));
        assertThat(raw.finalRefusalOf(stray).field()).isEqualTo(Batch.WITHDRAWN_LIST);

        for (int node = 1; node <= 3; node++) {
          rig.node(node).kill();
          raw.retryAll();
          assertThat(raw.finalRefusalOf(stray).field()).isEqualTo(Batch.WITHDRAWN_LIST);
          restart(rig, node, OURS);
        }
        senders.finishAndAudit();
      }
    }
  }

  /** A long window keeps the logs from sealing too soon. */
  @Test
  void labelsAreKeptAtEveryStepAndNoRetryCountsTwice() throws Exception {
    assumeTrue(Files.exists(LAST.resolve("cli/target/lib")), "the last release is not built");
    long never = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(new Layout(10_000, 8, 2, 2), "auto", "auto", 300, never, never);
    try (Rig rig = new Rig(1, settings)) {
      LocalNode node = rig.node(1);
      choose(node, LAST + "/cli/target/lib/*");
      rig.cluster.start();
      long first = rig.now();
      List<Event> bare =
          Stream.of("old", "early", "new")
              .map(name -> new Event(System.currentTimeMillis(), name, "eu", 1))
              .toList();
      List<Event> labelled =
          bare.stream()
              .map(one -> one.describedBy(Labels.of(Map.of("v", "42")), new Amount(5, "USD")))
              .toList();
      List<byte[]> bodies =
          labelled.stream()
              .map(one -> Rig.json(new BatchId("api", one.merchant(), 0), List.of(one)))
              .toList();

      assertThat(LabelsIT.post(node, bodies.get(0)).ignored()).isEmpty();
      restart(rig, 1, OURS);
      assertThat(LabelsIT.post(node, bodies.get(1)).ignored()).isEmpty();
      Cli.ok("upgrade", "--finalize", "--url", node.url());
      eventually(() -> assertThat(rig.status().format()).isEqualTo(FORMAT));
      for (byte[] body : bodies) {
        assertThat(LabelsIT.post(node, body).saved()).isOne();
      }
      long last = rig.now();
      rig.awaitPublished(last);

      assertThat(
              LabelsIT.inJson(
                  LabelsIT.get(rig, "/v1/replay?format=json&from=" + first + "&to=" + last)))
          .isEqualTo(labelled);
    }
  }

  /** Batches of many sources, each of which must get the same receipt whenever it is sent again. */
  private static final class Retries {
    private static final int SOURCES = 32;

    private final Rig rig;
    private final Map<BatchId, List<Event>> sent = new LinkedHashMap<>();
    private long sequence;

    Retries(Rig rig) {
      this.rig = rig;
    }

    void sendOldAndNew() throws Exception {
      for (int source = 0; source < SOURCES; source++) {
        long nowMs = System.currentTimeMillis();
        // The second event is late, so that the receipt names a window.
        sent.put(
            new BatchId("retrying-" + source, "s", sequence),
            List.of(new Event(nowMs, "m", "eu", 1), new Event(nowMs - 20_000, "late", "eu", 2)));
      }
      sequence++;
      List<LocalNode> nodes = rig.awake(Role.INGEST);
      int turn = 0;
      for (Map.Entry<BatchId, List<Event>> batch : sent.entrySet()) {
        rig.save(nodes.get(turn++ % nodes.size()), batch.getKey(), batch.getValue());
      }
    }
  }

  private static void killAnOwner(Rig rig, int number, Senders senders, Retries retries)
      throws Exception {
    LocalNode node = rig.node(number);
    eventually(
        () ->
            assertThat(rig.status().groups())
                .anyMatch(group -> group.serving() && node.id().equals(group.owner())));
    senders.awaitProgress();
    retries.sendOldAndNew();
    node.kill();
    retries.sendOldAndNew();
    senders.awaitProgress();
  }

  /** The next release is this one with another {@link Version}, which knows one more format. */
  @Test
  void releasesRunSideBySideUnderLoadAndOnlyFinalizingEndsTheWayBack(@TempDir Path dir)
      throws Exception {
    String next = buildNextRelease(dir);
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      URI url = rig.node(1).url();
      try (Senders senders = new Senders(rig, 500)) {
        restart(rig, 1, next);
        restart(rig, 2, next);
        senders.awaitProgress();
        // A restarted node gets its logs back over several windows, as its handicap falls.
        eventually(() -> assertThat(rig.status().nodes()).allMatch(node -> node.handicap() == 0));
        rig.awaitWhole();
        assertThat(Cli.ok("status", "--url", url).out())
            .contains("format " + FORMAT)
            .containsPattern("n1 +up.* next ")
            .containsPattern("n3 +up.* " + Version.NUMBER + " ");
        assertThat(Cli.run("upgrade", "--finalize", "--url", url).err())
            .contains("upgrade them first: n3");

        restart(rig, 3, next);
        assertThat(Cli.ok("upgrade", "--url", url).out())
            .contains("in format " + FORMAT, "--finalize");
        restart(rig, 3, OURS);
        senders.awaitProgress();

        rig.node(3).stop();
        assertThat(Cli.run("upgrade", "--finalize", "--url", url).err())
            .contains("start or remove them first: n3");
        restart(rig, 3, next);
        Cli.ok("upgrade", "--finalize", "--url", url);
        for (LocalNode node : rig.cluster.nodes()) {
          eventually(() -> assertThat(node.api().status().format()).isEqualTo(FORMAT + 1));
        }
        senders.finishAndAudit();
      }

      assertRefused(rig.cluster.addNode(), "the cluster has format " + (FORMAT + 1));
      rig.node(3).kill();
      assertRefused(rig.node(3), "data has format " + (FORMAT + 1));
    }
  }

  /** Returns its class path. */
  private static String buildNextRelease(Path dir) throws IOException {
    Path source =
        Files.writeString(
            dir.resolve("Version.java"),
            """
            package dev.magpie.protocol;

            public final class Version {
              public static final Release RELEASE = new Release("next", %d, %d);
            }
            """
                .formatted(FORMAT, FORMAT + 1));
    String[] arguments = {"-proc:none", "-cp", OURS, "-d", dir.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return dir + File.pathSeparator + OURS;
  }

  private static void restart(Rig rig, int number, String release) throws Exception {
    rig.node(number).stop();
    choose(rig.node(number), release);
    rig.cluster.start();
    rig.awaitVoters();
    eventually(
        () -> assertThat(rig.status().nodes()).allMatch(n -> n.up() && n.shortSegments() == 0));
  }

  private static void assertRefused(LocalNode node, String reason) throws Exception {
    choose(node, OURS);
    node.start();
    eventually(() -> assertThat(node.isRunning()).isFalse());
    assertThat(node.logTail(5)).contains(reason);
  }

  private static void choose(LocalNode node, String release) {
    node.launchWith(List.of(), List.of("-cp", release, Magpie.class.getName(), "node", "--config"));
  }
}
