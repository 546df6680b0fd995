package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes join, leave, and divide the roles. */
@EndToEnd
class MembershipIT {
  @Test
  void aNodeThatJoinsGetsItsShareAndOneThatStopsHandsItOver() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        LocalNode fourth = rig.cluster.addNode();
        rig.cluster.start();
        rig.awaitWhole();
        senders.awaitProgress();

        // A mere exit would also lead to takeovers, but not to ones that the owner asked for.
        long offersBefore = offersTaken(rig);
        assertThat(fourth.stop()).isTrue();
        assertThat(offersTaken(rig)).isGreaterThan(offersBefore);
        ClusterStatus status = rig.status();
        assertThat(status.groups()).noneMatch(group -> fourth.id().equals(group.owner()));
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void aNodeWithAnotherLayoutRefusesToJoinAndSaysWhy() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      LocalNode stranger = rig.cluster.addNode();
      String toml = Files.readString(stranger.configFile());
      for (var change : Map.of("window", "\"2s\"", "shards", "128", "spread", "32").entrySet()) {
        String line = change.getKey() + " = ";
        Files.writeString(
            stranger.configFile(),
            toml.replaceFirst("(?m)^" + line + ".*$", line + change.getValue()));
        Cli node = Cli.run("node", "--config", stranger.configFile());
        assertThat(node.exit()).isNotZero();
        assertThat(node.err()).contains(change.getKey(), change.getValue().replace("\"", ""));
      }
      assertThat(rig.status().nodes()).map(ClusterStatus.Node::id).containsOnly("n1", "n2", "n3");
    }
  }

  @Test
  void rolesCanLiveOnSeparateNodes() throws Exception {
    try (Rig rig = Rig.withThreeVoters(7, 1)) {
      rig.assignRoles(
          "voter storage", "voter storage", "voter storage", "shard", "shard", "ingest", "api");
      rig.cluster.start();
      rig.awaitWhole();
      assertThatThrownBy(
              () -> rig.post(rig.node(7), new BatchId("a", "s", 0), IngestIT.events(1, "eu")))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("ingest");
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        rig.node(4).kill();
        senders.awaitProgress();
        eventually(() -> assertThat(rig.status().groups()).allMatch(g -> "n5".equals(g.owner())));
        senders.finishAndAudit();
      }
    }
  }

  private static long offersTaken(Rig rig) throws IOException {
    long offers = 0;
    for (LocalNode node : rig.cluster.nodes().subList(0, 3)) {
      offers += node.logTail(1000).lines().filter(line -> line.contains("owner offers it")).count();
    }
    return offers;
  }
}
