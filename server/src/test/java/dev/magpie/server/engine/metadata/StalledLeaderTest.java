package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.metadata.voter.Voter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader's main thread gets no processor just after its server has begun to take requests. */
@Timeout(180)
@Tag("slow")
class StalledLeaderTest {
  private static final String[] ALL = {"v0", "v1", "v2"};

  @TempDir Path dir;
  private final CountDownLatch processor = new CountDownLatch(1);

  @Test
  void aTermThatEndsWithItsFirstWriteUnderWayLeavesNoHoles() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.restart(ALL);
      String first = cluster.leader();
      cluster.write(first, 5);
      List<String> others = Stream.of(ALL).filter(id -> !id.equals(first)).toList();
      QuorumPeer one = peerOf(cluster, others.get(0));
      QuorumPeer other = peerOf(cluster, others.get(1));

      QuorumPeer leader;
      // No epoch begins without this lock.
      synchronized (historyLockOf(one)) {
        synchronized (historyLockOf(other)) {
          cluster.stop(first);
          await("another is elected", () -> leads(one) || leads(other));
          leader = leads(one) ? one : other;
          stallAfterItsStart(leader);
        }
      }
      String follower = others.get(leader.equals(one) ? 1 : 0);
      String address = "127.0.0.1:" + cluster.endpoint(follower).ports().metadata();
      try {
        cluster.awaitServing(follower);
        // A new session is a write.
        try (ZooKeeper ignored = new ZooKeeper(address, 10_000, event -> {})) {
          await(
              "the write has its position",
              () -> ZxidUtils.getCounterFromZxid(leader.getActiveServer().getZxid()) > 0);
          cluster.stop(follower);
        }
      } finally {
        processor.countDown();
      }
      await("the term ends", () -> !leads(leader));

      cluster.start(ALL);
      cluster.awaitServing(ALL);
      cluster.write(follower, 5);
      cluster.restart(ALL);
      cluster.assertNothingLost(ALL);
    }
  }

  /** ZooKeeper copies its vote right after it has started the server. */
  private void stallAfterItsStart(QuorumPeer leader) {
    Vote vote = leader.getCurrentVote();
    leader.setCurrentVote(
        new Vote(vote.getId(), vote.getZxid(), vote.getElectionEpoch(), vote.getPeerEpoch()) {
          @Override
          public long getElectionEpoch() {
            if (Thread.currentThread().equals(leader)) {
              Uninterruptibles.awaitUninterruptibly(processor);
            }
            return super.getElectionEpoch();
          }
        });
  }

  private static boolean leads(QuorumPeer peer) {
    return peer.getPeerState() == ServerState.LEADING && peer.getActiveServer() != null;
  }

  private static QuorumPeer peerOf(VoterCluster cluster, String id) {
    Object voter = Internals.get(SeatKeeper.class, "voter", cluster.node(id).seatKeeper);
    return (QuorumPeer) Internals.get(Voter.class, "peer", voter);
  }

  private static Object historyLockOf(QuorumPeer peer) {
    Object database = Internals.get(QuorumPeer.class, "zkDb", peer);
    return Internals.get(database.getClass(), "historyFileLock", database);
  }
}
