package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A voter never returns, and the others restart. */
@Timeout(180)
@Tag("slow")
class LostVoterTest {
  private static final String[] LEFT_OF_FIVE = {"v1", "v2", "v3", "v4"};

  @TempDir Path dir;

  @Test
  void fourOfFiveResumeAfterACrashOfAllAndAfterARestartThoughOneDiskIsOld() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 5).found()) {
      cluster.stopAll();
      Path old = cluster.backUp("v1");
      cluster.restart("v0", "v1", "v2", "v3");
      cluster.stop("v3");
      cluster.write("v0", 5);
      cluster.stopAll();
      Rig.copy(old, cluster.dataDir("v1"));

      cluster.start(LEFT_OF_FIVE);
      cluster.assertNothingLost(LEFT_OF_FIVE);

      String leader = cluster.leader();
      cluster.stop(leader);
      cluster.start(leader);
      cluster.assertNothingLost(LEFT_OF_FIVE);
    }
  }

  @Test
  void twoOfThreeWaitAndANodeWithoutAVoteSaysForWhom() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stopAll();
      cluster.start("v1", "v2", "n");

      await(
          "it has asked",
          () ->
              reasons(cluster).stream()
                      .filter(reason -> reason.contains("1 more of the voters v0"))
                      .count()
                  == 2);
      assertThat(reasons(cluster)).contains("voter v0 does not answer");
    }
  }

  private static List<String> reasons(VoterCluster cluster) {
    return cluster.node("n").seatKeeper.votersWaitFor();
  }
}
