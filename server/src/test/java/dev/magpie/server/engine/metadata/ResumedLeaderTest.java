package dev.magpie.server.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader's machine is resumed from a snapshot, and logs other writes at positions that are
 * committed. Here its disk is put back and given those writes, and an overrule stands in for a
 * memory in which a voter is proven.
 */
@Timeout(180)
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class ResumedLeaderTest {
  private static final int COMMITTED = 20;
  private static final int FEWER = 3;
  private static final int MORE = 60;

  @TempDir Path dir;
  private VoterCluster cluster;
  private String[] all;
  private String leader;
  private List<String> followers;
  private Path snapshot;

  @AfterEach
  void close() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"3," + FEWER, "3," + MORE, "5," + FEWER, "5," + MORE})
  void itsWritesReplaceNoCommittedOnes(int voters, int strays) throws Exception {
    takeSnapshotAmong(voters);
    commitAndResume(strays);

    cluster.start(all);
    cluster.assertNothingLost(all);
  }

  @ParameterizedTest
  @ValueSource(ints = {FEWER, MORE})
  void aResumedLeaderDoesNotKeepItsWritesIfItReturnsAfterAnElection(int strays) throws Exception {
    takeSnapshotAmong(5);
    commitAndResume(strays);
    cluster.restart(followers.toArray(String[]::new));

    cluster.start(leader);
    cluster.assertNothingLost(all);
  }

  /** The leader's seat is needed for a quorum plus one, and only one other has the writes. */
  @Test
  void oneVoterOutvotesItThoughTwoLagAndOneIsLost() throws Exception {
    takeSnapshotAmong(5);
    cluster.stop(followers.get(0), followers.get(1));
    commitAndResume(MORE);

    String[] left = {leader, followers.get(0), followers.get(1), followers.get(2)};
    cluster.start(left);
    cluster.assertNothingLost(left);
  }

  /** It and the two that lag are a quorum, and all three believe that they are proven. */
  @ParameterizedTest
  @ValueSource(ints = {0, MORE})
  void aBareQuorumAroundItYieldsToOneVoterThatKnowsBetter(int strays) throws Exception {
    takeSnapshotAmong(5);
    cluster.stop(followers.get(0), followers.get(1));
    commitAndResume(strays);

    String[] left = {leader, followers.get(0), followers.get(1), followers.get(2)};
    cluster.start(followers.get(2), followers.get(0));
    cluster.overrule(followers.get(2), followers.get(0));
    cluster.start(left);
    cluster.overrule(left);
    cluster.assertNothingLost(left);
  }

  /** Without a third voter, nobody can take the place of the leader's disk. */
  @Test
  void twoOfThreeWaitForTheThird() throws Exception {
    takeSnapshotAmong(3);
    commitAndResume(MORE);

    cluster.start(leader, followers.get(0));
    cluster.overrule(followers.get(0));
    cluster.awaitWaiting(followers.get(0), "has other writes than " + leader);

    cluster.start(all);
    cluster.assertNothingLost(all);
  }

  private void takeSnapshotAmong(int voters) throws Exception {
    all = IntStream.range(0, voters).mapToObj(i -> "v" + i).toArray(String[]::new);
    cluster = new VoterCluster(dir, voters).found();
    // Without the nodes' sessions, only this test writes.
    cluster.restart(all);
    leader = cluster.leader();
    followers = new ArrayList<>(List.of(all));
    followers.remove(leader);
    cluster.write(leader, 1);
    snapshot = cluster.backUp(leader);
  }

  private void commitAndResume(int strays) throws Exception {
    cluster.write(leader, COMMITTED);
    // The leader last, so that no later epoch begins.
    cluster.stop(followers.toArray(String[]::new));
    cluster.stop(leader);
    Rig.copy(snapshot, cluster.dataDir(leader));
    try (FileTxnLog log =
        new FileTxnLog(cluster.files(leader, "log.").get(0).resolveSibling("").toFile())) {
      long last = log.getLastLoggedZxid();
      assertThat(last).isPositive();
      for (int i = 1; i <= strays; i++) {
        TxnHeader header = new TxnHeader(1, i, last + i, 0, ZooDefs.OpCode.create);
        CreateTxn write =
            new CreateTxn("/stray-" + i, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
        log.append(new Request(1, i, ZooDefs.OpCode.create, header, write, last + i));
      }
      log.commit();
    }
    // So that it takes the new log for its own.
    Files.delete(cluster.files(leader, "inventory").get(0));
  }
}
