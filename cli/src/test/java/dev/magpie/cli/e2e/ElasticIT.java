package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.DrainStatus;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cluster grows and shrinks under load, by the commands that an operator would give. */
@EndToEnd
class ElasticIT {
  /** The founders go, so every log, every stored copy and every vote has to move. */
  @Test
  void doublingAndThenHalvingLosesNothingAndMakesNoWindowPartial() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      List<LocalNode> founders = rig.cluster.nodes();
      for (LocalNode node : founders) {
        Rig.edit(node, toml -> toml.replaceFirst("partial_after = .*", "partial_after = \"8s\""));
      }
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        assertThat(Cli.run("drain", "n1", "--url", rig.node(1).url()).err())
            .contains("storage would be up on 2 machines");
        for (int i = 0; i < 3; i++) {
          rig.cluster.addNode();
        }
        rig.cluster.start();
        rig.awaitWhole();
        senders.awaitProgress();

        URI url = rig.node(4).url();
        assertThat(Cli.ok("drain", "n1", "n2", "n3", "--no-wait", "--url", url).out())
            .contains("a vote")
            .doesNotContain("switched off");
        for (int i = 1; i <= 3; i++) {
          Cli.ok("replace-voter", "n" + i, "n" + (i + 3), "--url", url);
        }
        assertThat(Cli.ok("drain", "n1", "n2", "n3", "--url", url).out())
            .contains("n3 is drained, and may be switched off");
        founders.forEach(node -> node.process().orElseThrow().destroyForcibly());
        for (LocalNode node : founders) {
          node.kill();
          node.wipe();
        }
        senders.awaitProgress();
        Cli.ok("remove", "n1", "n2", "n3", "--url", url);
        eventually(
            () ->
                assertThat(rig.status().nodes())
                    .hasSize(3)
                    .allMatch(node -> node.roles().contains("voter") && node.shortSegments() == 0));

        senders.finishAndAudit();
        Cli.ok(
            "verify",
            "--rollup",
            "--from",
            rig.receipts.firstWindow(),
            "--to",
            rig.receipts.lastWindow(),
            "--url",
            url);
        for (long window = rig.receipts.firstWindow();
            window <= rig.receipts.lastWindow();
            window++) {
          assertThat(rig.sameOnEveryNode(window).missingShards()).isEmpty();
        }
      }
    }
  }

  @Test
  void aDrainCanBeCancelledAndOutlivesACrashOfAllAndARemovedNodeStaysOut() throws Exception {
    try (Rig rig = Rig.withThreeVoters(5, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      URI url = rig.node(1).url();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        assertThat(Cli.run("give-up", "n4", "--yes", "--url", url).err())
            .contains("n4 is up and healthy");
        assertThat(Cli.run("remove", "n4", "--url", url).err()).contains("not drained");
        Cli.ok("drain", "n4", "--url", url);
        assertThatThrownBy(() -> rig.node(4).api().get("/-/ready")).isInstanceOf(Refusal.class);
        Cli.ok("drain", "n4", "--cancel", "--url", url);
        rig.awaitWhole();

        rig.node(1).api().send("PUT", "/v1/nodes/n5/drain", null);
        rig.cluster.kill();
        rig.cluster.start();
        eventually(
            () ->
                assertThat(
                        Json.read(rig.node(2).api().get("/v1/nodes/n5/drain"), DrainStatus.class)
                            .drained())
                    .isTrue());
        rig.node(5).stop();
        Cli.ok("remove", "n5", "--url", url);
        assertThat(Cli.run("node", "--config", rig.node(5).configFile()).err())
            .contains("n5 was removed from the cluster");
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }
}
