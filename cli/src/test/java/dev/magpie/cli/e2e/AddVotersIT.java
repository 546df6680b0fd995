package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The steps of "Adding voters" in docs/guide/operations.md. */
@EndToEnd
class AddVotersIT {
  @Test
  void oneVoterBecomesThreeAndThenFiveAndAHalfDoneChangeWaits() throws Exception {
    try (Rig rig = Rig.withOneVoter(5, 16)) {
      assertThat(addVotersOn(rig.node(1)).err()).contains("start it first");
      rig.cluster.start();
      save(rig, 0);
      assertThat(addVotersOn(rig.node(1)).err()).contains("another node is using");
      rig.cluster.stop();

      listVoters(rig, 3);
      assertThat(addVotersOn(rig.node(1)).out()).contains("n1, n2, n3");
      rig.cluster.start();
      rig.awaitVoters();
      save(rig, 1);
      rig.cluster.stop();

      listVoters(rig, 5);
      assertThat(addVotersOn(rig.node(1)).exit()).isZero();
      assertThat(addVotersOn(rig.node(2)).exit()).isZero();
      for (LocalNode node : rig.cluster.nodes()) {
        node.start();
      }
      awaitReason(rig.node(3), "seats were added on n1, n2 but not here");
      awaitReason(rig.node(5), "does not hear n3");

      rig.node(3).kill();
      assertThat(addVotersOn(rig.node(3)).exit()).isZero();
      rig.cluster.start();
      rig.awaitVoters();
      assertThat(rig.status().nodes()).allMatch(node -> node.has("voter"));
      save(rig, 2);
      rig.audit();
    }
  }

  private static void save(Rig rig, int sequence) throws Exception {
    rig.save(rig.node(4), new BatchId("api", "s", sequence), IngestIT.events(500, "eu"));
  }

  private static Cli addVotersOn(LocalNode node) throws Exception {
    return Cli.run("add-voters", "--config", node.configFile());
  }

  private static void awaitReason(LocalNode node, String reason) throws Exception {
    eventually(
        () -> assertThat(node.api().status().waitingFor()).anyMatch(one -> one.contains(reason)));
  }

  private static void listVoters(Rig rig, int count) throws IOException {
    List<Endpoint> voters =
        rig.cluster.nodes().stream().limit(count).map(node -> node.config().self()).toList();
    for (LocalNode node : rig.cluster.nodes()) {
      NodeConfig old = node.config();
      Files.writeString(
          node.configFile(),
          NodeConfig.local(old.self(), old.dataDir(), voters, old.copies(), old.settings())
              .toToml());
    }
  }
}
