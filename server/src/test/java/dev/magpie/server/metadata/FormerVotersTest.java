package dev.magpie.server.metadata;

import static dev.magpie.server.metadata.Rig.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.cluster.Documents;
import dev.magpie.server.metadata.voter.Voter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seats pass on only while that is safe, and those who had them cannot take them back. */
@Timeout(180)
@Tag("slow")
class FormerVotersTest {
  @TempDir Path dir;

  @Test
  void noSeatPassesWhileAnotherVoterIsProvenButLags() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v1");
      TestNode lagging = cluster.rig.start(cluster.rig.withElectionsCutOff(1));
      await("it is up", () -> Voter.hasDatabase(cluster.endpoint("v1"), lagging.peers).get());
      Voter.overrule(List.of(cluster.endpoint("v1")), lagging.peers).get();
      cluster.start("x");
      cluster.node("x").join();
      cluster.write("v0", 5);

      assertThatThrownBy(cluster.node("x").askToReplace("v0")::join)
          .hasMessageContaining("caught up: v1");
    }
  }

  /** For all that these three can tell, their seats have long passed to others. */
  @Test
  void twoEmptyVotersDoNotReviveTheDiskOfTheThird() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stopAll();
      Rig.delete(cluster.dataDir("v1"));
      Rig.delete(cluster.dataDir("v2"));
      cluster.start("v0", "v1", "v2");

      for (String voter : List.of("v0", "v1", "v2")) {
        cluster.awaitWaiting(voter, "more than one voter has an empty database");
      }
    }
  }

  @Test
  void anErasedFounderIsToldThatItHasNoSeatThoughAllThatItListsAreGone() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      for (int seat = 0; seat < 3; seat++) {
        cluster.handOver("v" + seat, "heir" + seat);
      }
      cluster.stop("v1", "v2");
      String clusterId;
      try (Metadata lingering = cluster.crash("v0")) {
        clusterId = lingering.clusterId();
        Rig.delete(cluster.dataDir("v0"));
        cluster.start("v0");

        await("it knows", () -> !cluster.node("v0").hasSeat());
      }
      assertThat(cluster.node("v0").join().clusterId()).isEqualTo(clusterId);
    }
  }

  @Test
  void aNodeWritesNothingToAnotherClusterAtItsVotersAddress() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      Metadata member = cluster.rig.startOther("n").join();
      cluster.stopAll();
      Rig.delete(cluster.dataDir("v0"));
      Documents theirs = cluster.found().node("v0").join().documents();

      await(
          "it has met the other cluster",
          () ->
              member.documents().write("stray", new byte[0], -1).exceptionally(no -> false).get()
                  || member.evicted().isDone());
      assertThat(theirs.readLatest("stray").get().exists()).isFalse();
      assertThat(member.evicted().get(1, SECONDS)).hasMessageContaining("belongs to cluster");
    }
  }
}
