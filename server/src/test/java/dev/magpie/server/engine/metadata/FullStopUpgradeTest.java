package dev.magpie.server.engine.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Release;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What happens while a node of an earlier release still runs. {@code UpgradeIT} has the upgrade
 * itself.
 */
@Timeout(120)
class FullStopUpgradeTest {
  @Test
  void aFolderStaysInFormat8WhileAVoterStillRunsVersion030(@TempDir Path dir) throws Exception {
    assertRaisedAfterTheLastLook(dir, 8, "oo-");
  }

  @Test
  void aVoterOfVersion030ThatFallsSilentHasNotStopped(@TempDir Path dir) throws Exception {
    assertRaisedAfterTheLastLook(dir, 8, "o---", "o-nn", "o??n");
  }

  @Test
  void votersThatWereNeverHeardMayHaveAQuorumOfVersion030(@TempDir Path dir) throws Exception {
    assertRaisedAfterTheLastLook(dir, 8, "nnn", "??-", "???");
  }

  @Test
  void aVoterThatTheConfigurationDoesNotListIsAwaitedToo(@TempDir Path dir) throws Exception {
    assertRaisedAfterTheLastLook(dir, 8, "oo-", "nnn", "nnn");
  }

  @Test
  void aFolderStaysInFormat9WhileAVoterStillRunsVersion040(@TempDir Path dir) throws Exception {
    assertRaisedAfterTheLastLook(dir, 9, "44-", "nnn", "nnn");
  }

  @Test
  void aFolderStaysInFormat9WhileAVoterRunsVersion050WithoutHavingFinalized(@TempDir Path dir)
      throws Exception {
    assertRaisedAfterTheLastLook(dir, 9, "55-", "nnn", "nnn");
  }

  @ParameterizedTest
  @ValueSource(strings = {"55-", "66-"})
  void aFolderStaysInFormat10WhileAVoterRunsAnEarlierRelease(String looks, @TempDir Path dir)
      throws Exception {
    assertRaisedAfterTheLastLook(dir, 10, looks, "nnn", "nnn");
  }

  @Test
  void aClusterOnAnExternalBookKeeperIsRefusedWithTheCommandThatMovesIt(@TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      NodeConfig config = NodeConfig.local(Rig.endpoint("n"), dir, rig.voters, 3, Rig.SETTINGS);
      byte[] definition =
          Json.toBytes(ClusterDefinition.found(Rig.SETTINGS, new StorageKind(3, "/ledgers"), 0));

      // A node makes this check before it marks its folder.
      assertThatThrownBy(() -> Metadata.checkSettings(config, definition))
          .hasMessageContaining("`magpie migrate` of Magpie 0.5.0");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 10})
  void theClusterKeepsItsFormatWhileAnOldNodeIsPresent(int format, @TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      TestNode voter = rig.startVoter(0);
      voter.join().close();
      FutureTask<Metadata> joining = new FutureTask<>(rig.startOther("n")::join);
      try (ZooKeeper old = connectTo(voter)) {
        WriteAccess.claim(old);
        Document definition = new Document(old.getData(Metadata.DEFINITION_PATH, false, null), 0);
        old.setData(Metadata.DEFINITION_PATH, ClusterDefinition.inFormat(format, definition), -1);
        old.create(
            "/magpie/view/present/old",
            new byte[0],
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            CreateMode.EPHEMERAL);

        new Thread(joining).start();

        assertThatThrownBy(() -> joining.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
        assertThat(ClusterDefinition.formatOf(old.getData(Metadata.DEFINITION_PATH, false, null)))
            .isEqualTo(format);
      }
      assertThat(joining.get().format()).isEqualTo(11);
    }
  }

  @Test
  void aNodeOfAnEarlierReleaseCanReadTheDefinitionButWriteNothing(@TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      TestNode voter = rig.startVoter(0);
      voter.join().documents().write("manifest", new byte[] {1}, -1).get();
      String manifest = "/magpie/documents/manifest";
      try (ZooKeeper old = connectTo(voter)) {
        assertThat(old.getData(Metadata.DEFINITION_PATH, false, null)).isNotEmpty();
        assertThatThrownBy(() -> old.setData(manifest, new byte[0], -1))
            .isInstanceOf(NoAuthException.class);
        assertThatThrownBy(() -> old.delete(manifest, -1)).isInstanceOf(NoAuthException.class);
        assertThatThrownBy(
                () ->
                    old.create(
                        "/magpie/view/owners/results",
                        new byte[0],
                        ZooDefs.Ids.OPEN_ACL_UNSAFE,
                        CreateMode.PERSISTENT))
            .isInstanceOf(NoAuthException.class);
      }
    }
  }

  /**
   * Each voter has a letter for each look: o for 0.3.0, 4 for 0.4.0, 5 for 0.5.0, 6 for 0.6.0, n
   * for this release, - for a closed port and ? for silence.
   */
  private static void assertRaisedAfterTheLastLook(Path dir, int format, String... voters)
      throws Exception {
    try (Rig rig = new Rig(dir, voters.length)) {
      // Only the folder knows the others, as after `replace-voter`.
      List<Endpoint> listed = rig.voters.subList(voters.length - 1, voters.length);
      NodeConfig config =
          NodeConfig.local(Rig.endpoint("n"), dir.resolve("n"), listed, 3, Rig.SETTINGS);
      Path data = Files.createDirectories(config.dataDir());
      new Identity("c", "n", format).writeTo(Identity.fileIn(data));
      List<String> addresses = rig.voters.stream().map(Endpoint::peerAddress).toList();
      List<Integer> formats = new ArrayList<>();
      Peers scripted =
          new Peers() {
            @Override
            public <R> CompletableFuture<R> ask(String address, Request<R> request, long ms) {
              int look = formats.size() / voters.length;
              formats.add(formatOf(data));
              return switch (voters[addresses.indexOf(address)].charAt(look)) {
                case 'o' ->
                    failedFuture(
                        new NoAnswer(address, "it runs Magpie 0.3.0, which speaks only format 8"));
                case '4' ->
                    failedFuture(
                        new NoAnswer(address, "it runs Magpie 0.4.0, which speaks only format 9"));
                case '5' ->
                    failedFuture(
                        new NoAnswer(
                            address, "it runs Magpie 0.5.0, which speaks only format 9 or 10"));
                case '6' -> completedFuture(request.replyType().cast(new Release("0.6.0", 10, 11)));
                case 'n' -> completedFuture(request.replyType().cast(Version.RELEASE));
                case '-' -> failedFuture(new NoAnswer(address, "Connection refused", true));
                default -> failedFuture(new NoAnswer(address, ms + " ms passed"));
              };
            }

            @Override
            public <R, Q extends Request<R>> void serve(
                Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
          };

      new FullStopUpgrade(scripted).raiseFolder(config, rig.voters);

      assertThat(formats).containsOnly(format).hasSize(voters.length * voters[0].length());
      assertThat(formatOf(data)).isEqualTo(11);
    }
  }

  private static ZooKeeper connectTo(TestNode voter) throws IOException {
    return new ZooKeeper("127.0.0.1:" + voter.config.ports().metadata(), 30_000, event -> {});
  }

  private static int formatOf(Path data) {
    try {
      return Identity.of(data).orElseThrow().format();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
