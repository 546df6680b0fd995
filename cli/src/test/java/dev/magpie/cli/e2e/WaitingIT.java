package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When too much is away to know the truth, the cluster says so and does not guess. */
@EndToEnd
class WaitingIT {
  private static final long PARTIAL_AFTER_MS = 4_000;

  /** The operator goes by the short segments before replacing the next disk. */
  @Test
  void aNewDiskIsNotCalledRepairedWhileItsVoterIsEmpty() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      rig.assignRoles("voter", "voter storage shard ingest api", "voter storage", "storage");
      rig.cluster.start();
      LocalNode replaced = rig.node(1);
      replaced.kill();
      replaced.wipe();
      Path inTheWay =
          Files.createFile(Files.createDirectories(replaced.dataDir()).resolve("voter"));
      replaced.start();

      AtomicReference<ClusterStatus.Node> seen = new AtomicReference<>();
      eventually(
          () -> {
            seen.set(rig.node(2).api().status().nodes().get(0));
            assertThat(seen.get()).matches(ClusterStatus.Node::up);
          });
      assertThat(seen.get()).matches(node -> node.shortSegments() > 0, "not repaired");

      Files.delete(inTheWay);
      eventually(
          () ->
              assertThat(rig.node(2).api().status().nodes())
                  .allMatch(node -> node.up() && node.shortSegments() == 0));
    }
  }

  /** With two of three voters paused nobody can claim a log, so a dead owner's shards stay away. */
  @Test
  void unreachableShardsAreListedAndTheRestOfTheResultIsTrue() throws Exception {
    try (Rig rig = Rig.withThreeVoters(6, 16)) {
      rig.assignRoles(
          "voter storage ingest api", "voter", "voter", "storage shard", "storage shard", "shard");
      allowPartialResults(rig);
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        rig.node(2).pause();
        rig.node(3).pause();
        eventually(() -> assertThat(rig.node(2).isPaused() && rig.node(3).isPaused()).isTrue());
        ClusterStatus status = rig.status();
        LocalNode lost = rig.node("n6".equals(status.publisher()) ? 5 : 6);
        lost.kill();
        long window = rig.now() + 1;
        rig.awaitPublished(window);

        WindowResult partial = rig.sameOnEveryNode(window);
        assertThat(partial.status()).isEqualTo(WindowResult.PARTIAL);
        assertThat(partial.events()).isPositive();
        List<Integer> away = shardsOf(lost, status);
        assertThat(away).isNotEmpty();
        assertThat(partial.missingShards()).containsAll(away);
        // On a busy machine a live owner may miss a deadline too, but not every one.
        eventually(
            () -> {
              long next = rig.now();
              rig.awaitPublished(next);
              assertThat(rig.sameOnEveryNode(next).missingShards()).isEqualTo(away);
            });

        rig.node(2).resume();
        rig.node(3).resume();
        awaitCompleteResult(rig);
        assertThat(
                Cli.ok("verify", "--url", rig.node(1).url(), "--from", window, "--to", window)
                    .out())
            .contains("ok: partial");
        assertThat(Cli.ok("verify", "--url", rig.node(1).url(), "--rollup", "--from", window).out())
            .contains("ok: partial", "shards missing");
        String whole = "/v1/windows/" + window + "?complete_only=true";
        assertThatThrownBy(() -> rig.readers().read(node -> node.get(whole)))
            .hasMessageContaining("would be partial: window " + window);
        senders.finishAndAudit();
      }
    }
  }

  /**
   * Chance decides which logs have two copies on the dead nodes. So results may be complete,
   * partial or late, but each must be true, and no receipt may be broken.
   */
  @Test
  void losingTwoOfFiveNodesCostsNoEventAndNoTruth() throws Exception {
    try (Rig rig = Rig.withThreeVoters(5, 16)) {
      allowPartialResults(rig);
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        rig.node(4).kill();
        rig.node(5).kill();
        Thread.sleep(2 * PARTIAL_AFTER_MS);
        rig.cluster.start();
        rig.awaitWhole();
        senders.awaitProgress();
        awaitCompleteResult(rig);
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void afterACrashOfAllAnOperatorCanGiveUpANodeThatStaysAway() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      rig.save(rig.node(3), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));
      rig.cluster.kill();
      rig.node(1).start();
      rig.node(2).start();
      URI url = rig.node(1).url();
      eventually(() -> assertThat(String.join("\n", rig.status().waitingFor())).contains("n3"));
      Cli status = Cli.run("status", "--url", url);
      assertThat(status.exit()).isOne();
      assertThat(status.out()).contains("NOT READY", "waiting for", "n3");
      eventually(
          () -> assertThat(rig.node(2).api().status().waitingFor().toString()).contains("n3"));

      Cli.ok("give-up", "n3", "--yes", "--url", url);
      rig.save(rig.node(2), new BatchId("api", "s", 1), IngestIT.events(500, "eu"));
      rig.audit();
    }
  }

  @Test
  void afterACrashOfAllANodeThatComesBackWithoutTheRoleStorageCanBeGivenUp() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      String all = "voter storage shard ingest api";
      rig.assignRoles(all, all, all, "ingest");
      rig.cluster.start();
      rig.awaitWhole();
      rig.save(rig.node(3), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));
      rig.cluster.kill();
      Rig.edit(rig.node(3), toml -> toml.replace("\"storage\", ", ""));
      Rig.edit(rig.node(4), toml -> toml.replace("[\"ingest\"]", "[\"storage\"]"));
      for (LocalNode node : rig.cluster.nodes()) {
        node.start();
      }
      eventually(
          () ->
              assertThat(rig.node(3).api().status().waitingFor())
                  .anyMatch(reason -> reason.contains("waiting for storage node n3")));

      Cli.ok("give-up", "n3", "--yes", "--url", rig.node(3).url());
      rig.save(rig.node(2), new BatchId("api", "s", 1), IngestIT.events(500, "eu"));
      rig.audit();
    }
  }

  @Test
  void giveUpWithTheWrongNameMakesNoVoterTrustItsDisk() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.cluster.kill();
      List<LocalNode> back = List.of(rig.node(1), rig.node(2));
      for (LocalNode node : back) {
        node.start();
      }
      for (LocalNode node : back) {
        eventually(
            () ->
                assertThat(node.api().status().waitingFor())
                    .anyMatch(reason -> reason.contains("1 more of the voters n3")));
      }

      URI url = rig.node(1).url();
      String unknown = Cli.run("give-up", "n33", "--yes", "--url", url).err();
      String present = Cli.run("give-up", "n2", "--yes", "--url", url).err();
      for (LocalNode node : back) {
        assertThat(node.logTail(1000)).doesNotContain("vouches");
        assertThat(node.api().status().ready()).isFalse();
      }
      assertThat(unknown).contains("there is no voter n33");
      assertThat(present).contains("n2 is up with its database");
    }
  }

  static void allowPartialResults(Rig rig) throws IOException {
    String line = "partial_after = \"" + PARTIAL_AFTER_MS + "ms\"";
    for (LocalNode node : rig.cluster.nodes()) {
      Rig.edit(node, toml -> toml.replaceFirst("partial_after = .*", line));
    }
  }

  private static WindowResult latest(Rig rig) throws IOException {
    return rig.readers().readOnce(NodeApi::latest).orElseThrow();
  }

  private static void awaitCompleteResult(Rig rig) throws Exception {
    eventually(() -> assertThat(latest(rig)).matches(last -> last.complete() && last.events() > 0));
  }

  private static List<Integer> shardsOf(LocalNode owner, ClusterStatus status) {
    return status.groups().stream()
        .filter(group -> owner.id().equals(group.owner()))
        .flatMap(group -> IntStream.rangeClosed(group.firstShard(), group.lastShard()).boxed())
        .toList();
  }
}
