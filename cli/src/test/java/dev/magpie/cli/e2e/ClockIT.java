package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.nemesis.ClockedNode;
import dev.magpie.protocol.BatchId;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All clocks wrong alike, as one bad time server makes them. */
@EndToEnd
class ClockIT {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void secondsOfWrongTimeAreReportedAndChangeNothing() throws Exception {
    try (Rig rig = new Rig(3, 16, HOUR_MS)) {
      startWithMovableClocks(rig);
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        setClocks(rig, 6 * HOUR_MS);
        Thread.sleep(3000);
        assertThat(latest(rig)).isLessThanOrEqualTo(rig.now());
        eventually(() -> assertThat(waitingFor(rig)).contains("clocks are 6h ahead"));
        assertThat(new String(rig.node(2).api().get("/metrics"), UTF_8))
            .containsPattern("magpie_clock_voters_ahead_seconds (21599|21600)");

        rig.node(1).kill();
        rig.node(1).start();
        eventually(() -> assertThat(rig.node(1).api().status().ready()).isTrue());
        senders.awaitProgress();
        assertThat(latest(rig)).isLessThanOrEqualTo(rig.now());

        setClocks(rig, 0);
        rig.awaitWhole();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void aWrongLeapExpiresNothingAndResultsGoOnAfterIt() throws Exception {
    long retentionMs = 300_000;
    long leapMs = 2 * retentionMs;
    try (Rig rig = new Rig(3, 16, retentionMs)) {
      for (LocalNode node : rig.cluster.nodes()) {
        Rig.edit(
            node,
            toml -> toml.replaceFirst("results_retention = .*", "results_retention = \"5m\""));
      }
      startWithMovableClocks(rig);
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));
      long window = rig.receipts.lastWindow();
      rig.awaitPublished(window);

      URI url = rig.node(2).url();
      setClocks(rig, leapMs);
      eventually(
          () -> assertThat(Cli.run("leap", "--url", url).err()).contains("10m ahead", "--yes"));
      assertThat(Cli.run("leap", "--yes", "--max-windows", 100, "--url", url).err())
          .contains("empty windows");
      assertThat(latest(rig)).isLessThanOrEqualTo(rig.now());
      Cli.ok("leap", "--yes", "--url", url);
      rig.awaitPublished(rig.now() + leapMs / rig.layout.windowMs());

      setClocks(rig, 0);
      rig.cluster.kill();
      rig.cluster.start();
      eventually(() -> assertThat(waitingFor(rig)).contains("behind the cluster's time"));
      Cli.ok("leap", "--yes", "--url", url);
      eventually(() -> assertThat(Cli.ok("status", "--url", url).out()).contains("at half speed;"));
      rig.save(rig.node(3), new BatchId("api", "s", 1), IngestIT.events(500, "eu"));
      long later = rig.receipts.lastWindow();
      rig.awaitPublished(later);

      for (long each : List.of(window, later)) {
        assertThat(rig.replayOf(each)).isEqualTo(rig.receipts.rowsOf(each));
        rig.auditResult(each);
      }
      Cli.ok("verify", "--url", url, "--rollup", "--from", window, "--to", window);
    }
  }

  @Test
  void giveUpRevivesTwoVotersWhoseClocksDisagree() throws Exception {
    try (Rig rig = new Rig(3, 16, HOUR_MS)) {
      startWithMovableClocks(rig);
      rig.cluster.kill();
      ClockedNode.setClock(rig.node(2), 2000);
      rig.node(1).start();
      rig.node(2).start();
      for (int number : List.of(1, 2)) {
        eventually(() -> assertThat(rig.node(number).api().status().ready()).isFalse());
      }
      eventually(() -> Cli.ok("give-up", "n3", "--yes", "--url", rig.node(1).url()));
      rig.save(rig.node(2), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));
      rig.audit();
    }
  }

  static void startWithMovableClocks(Rig rig) throws Exception {
    setClocks(rig, 0);
    for (LocalNode node : rig.cluster.nodes()) {
      node.launchWith(List.of(), List.of(ClockedNode.class.getName()));
    }
    rig.cluster.start();
    rig.awaitWhole();
  }

  static void setClocks(Rig rig, long offsetMs) throws IOException {
    for (LocalNode node : rig.cluster.nodes()) {
      ClockedNode.setClock(node, offsetMs);
    }
  }

  private static long latest(Rig rig) throws Exception {
    return rig.readers().read(NodeApi::latest).orElseThrow().window();
  }

  private static String waitingFor(Rig rig) throws IOException {
    return String.join("\n", rig.status().waitingFor());
  }
}
