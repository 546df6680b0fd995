package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** Only v4 has the writes, and it starts a little after the others. */
  @Test
  void fiveVotersOutlastTwoOldDisks() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 5).found()) {
      startFourWithoutTheLastWrites(cluster);
      cluster.servesUnless("v0", "waits a few seconds for v4");
      cluster.start("v4");

      cluster.assertNothingLost("v0", "v1", "v2", "v3");
    }
  }

  /** v4 was killed before it noted the writes as committed. It answers, but is late to vote. */
  @Test
  void fourOfFiveWaitForAFifthThatHasOnlyLoggedTheLastWrites() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 5).found()) {
      cluster.stop("v0", "v1");
      cluster.write("v4", 1);
      Path second = cluster.backUp("v2");
      Path third = cluster.backUp("v3");
      Path note = cluster.dataDir("v4").resolve("voter/version-2/history");
      byte[] earlier = Files.readAllBytes(second.resolve("voter/version-2/history"));
      cluster.write("v4", 20);
      cluster.stopAll();
      Rig.copy(second, cluster.dataDir("v2"));
      Rig.copy(third, cluster.dataDir("v3"));
      Files.write(note, earlier);

      cluster.startOneWay("v4");
      cluster.start("v0", "v1", "v2", "v3");
      RunningTime.sleep(5000);
      cluster.awaitWaiting("v2", "lacks writes that v4 has");

      cluster.stop("v4");
      cluster.start("v4");
      cluster.assertNothingLost("v0", "v1", "v2", "v3", "v4");
    }
  }

  /** A term of the guarantees. {@link #fiveVotersOutlastTwoOldDisks} has the remedy. */
  @Test
  void fourOfFiveWithTwoOldDisksLoseOnlyWhatNoneOfThemHas() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 5).found()) {
      startFourWithoutTheLastWrites(cluster);

      cluster.allowLossOfLast(20);
      cluster.assertNothingLost("v0", "v1", "v2", "v3");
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

  @Test
  @ExpectedToFail(
      value = "A voter that has restarted cannot know that its disk is current",
      withExceptions = AssertionError.class)
  void oneOfThreeRestartsBesideALostVoter() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v1", 5);
      RunningTime.sleep(10_000);

      cluster.stop("v1");
      cluster.start("v1");

      RunningTime.sleep(10_000);
      assertThat(cluster.node("v1").serves()).as(cluster.node("v1").waitingFor()).isTrue();
    }
  }

  private static void startFourWithoutTheLastWrites(VoterCluster cluster) throws Exception {
    cluster.stop("v0", "v1");
    cluster.write("v4", 1);
    Path second = cluster.backUp("v2");
    Path third = cluster.backUp("v3");
    cluster.write("v4", 20);
    cluster.stopAll();
    Rig.copy(second, cluster.dataDir("v2"));
    Rig.copy(third, cluster.dataDir("v3"));

    cluster.start("v0", "v1", "v2", "v3");
  }

  private static List<String> reasons(VoterCluster cluster) {
    return cluster.node("n").seatKeeper.votersWaitFor();
  }
}
