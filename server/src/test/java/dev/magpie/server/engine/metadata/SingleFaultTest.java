package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.metadata.voter.Voter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One bad disk, link or port does not stop the voters. Among equals, v2 wins the election. */
@Timeout(180)
@Tag("slow")
class SingleFaultTest {
  private static final String[] ALL = {"v0", "v1", "v2"};
  // A leader of 0.4.0 does not serve it, so only the election can get around that one's port.
  private static final String CALL_BACK = "voter.call-back";

  @TempDir Path dir;

  @Test
  void aLeaderWhoseDiskHangsResignsAndSaysWhy() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      String leader = cluster.leader();
      List<String> others = Stream.of(ALL).filter(id -> !id.equals(leader)).toList();

      // Every write to the log takes this lock.
      synchronized (logOf(cluster.node(leader).seatKeeper)) {
        cluster.write(others.get(0), 5);
        await(
            "another leads",
            () -> others.stream().anyMatch(id -> cluster.node(id).seatKeeper.leads()));
        cluster.write(others.get(0), 5);
        await("it says why", () -> cluster.node(leader).waitingFor().contains("for its disk"));
      }

      cluster.assertNothingLost(ALL);
    }
  }

  /** Only v1 reaches both others, but it lags, and so cannot lead. */
  @Test
  void threeVotersStartBesideACutLink() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v1");
      cluster.write("v2", 5);
      cluster.stopAll();

      cluster.startCutFrom("v0", "v2");
      cluster.startCutFrom("v2", "v0");
      cluster.start("v1");

      cluster.write("v1", 5);
      cluster.assertNothingLost("v1", cluster.leader());
    }
  }

  /** Its own port is blocked too, or it might lead before it next says why it waits. */
  @Test
  void aVoterNamesThePortOfALeaderThatItCannotReach() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3)) {
      for (String id : List.of("v2", "v0")) {
        int port = cluster.endpoint(id).ports().quorum();
        cluster.startWithout(CALL_BACK, cluster.withOtherPorts(id, port));
      }
      cluster.overrule("v0", "v2");

      int blocked = cluster.endpoint("v2").ports().quorum();
      cluster.awaitWaiting("v0", "could not reach the quorum_port " + blocked + " of v2");
    }
  }

  @Test
  void theOthersPassOverALeaderWhosePortTheyCannotReach() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3)) {
      int blocked = cluster.endpoint("v2").ports().quorum();
      cluster.startWithout(CALL_BACK, cluster.withOtherPorts("v2", blocked));
      // Or by chance v1 might be elected at once.
      cluster.start("v0");
      cluster.overrule("v0", "v2");
      cluster.servesUnless("v0", "could not reach the quorum_port " + blocked + " of v2");

      long startMs = RunningTime.nowMs();
      cluster.start("v1");
      cluster.awaitServing(ALL);

      assertThat(RunningTime.nowMs() - startMs).isLessThan(20_000);
    }
  }

  @Test
  void twoVotersElectTheOneWhosePortIsOpenWhileTheThirdIsDown() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.restart(ALL);
      cluster.write("v0", 5);
      cluster.restart(ALL);
      cluster.stopAll();

      int blocked = cluster.endpoint("v2").ports().quorum();
      cluster.startWithout(CALL_BACK, cluster.withOtherPorts("v2", blocked));
      cluster.start("v0");
      cluster.overrule("v0", "v2");

      cluster.assertNothingLost("v0", "v2");
    }
  }

  @Test
  void twoVotersGoOnThoughTheOneWithTheLastWritesHasItsPortBlocked() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v2", 5);
      cluster.stopAll();

      startV0AndABlockedV2(cluster);

      RunningTime.sleep(15_000);
      assertThat(cluster.node("v0").waitingFor()).isEmpty();
      cluster.write("v0", 5);
      cluster.assertNothingLost("v0", "v2");
    }
  }

  @Test
  void afterAStopOfAllTheVoterWithTheLastWritesLeadsThoughItsPortIsBlocked() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v2", 5);
      cluster.stop("v1");
      cluster.stop("v2");
      Rig.delete(cluster.dataDir("v1"));

      int blocked = cluster.endpoint("v2").ports().quorum();
      cluster.start(cluster.withOtherPorts("v2", blocked));
      cluster.start("v0", "v1");

      cluster.assertNothingLost(ALL);
    }
  }

  /** That program takes connections, and says nothing. */
  @Test
  void theVoterWithTheLastWritesLeadsThoughAnotherProgramHasItsPort() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v2", 5);
      cluster.stopAll();
      Rig.delete(cluster.dataDir("v1"));

      try (ServerSocket other = new ServerSocket()) {
        other.setReuseAddress(true);
        other.bind(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.endpoint("v2").ports().quorum()),
            500);
        cluster.start(ALL);

        cluster.assertNothingLost(ALL);
      }
    }
  }

  private static void startV0AndABlockedV2(VoterCluster cluster) throws Exception {
    int blocked = cluster.endpoint("v2").ports().quorum();
    cluster.start(cluster.withOtherPorts("v2", blocked));
    cluster.start("v0");
    cluster.overrule("v0", "v2");
  }

  private static Object logOf(SeatKeeper keeper) {
    Object voter = Internals.get(SeatKeeper.class, "voter", keeper);
    QuorumPeer peer = (QuorumPeer) Internals.get(Voter.class, "peer", voter);
    return Internals.get(FileTxnSnapLog.class, "txnLog", peer.getTxnFactory());
  }
}
