package dev.magpie.server.metadata;

import static dev.magpie.server.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.metadata.voter.Voter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A voter returns with a history that is no earlier state of the others'. */
@Timeout(180)
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class BranchTest {
  private static final String[] ALL = {"v0", "v1", "v2"};
  private static final String CONFLICT = "its history conflicts with that of";

  @TempDir Path dir;
  private VoterCluster cluster;

  @BeforeEach
  void layOut() {
    cluster = new VoterCluster(dir.resolve("real"), 3);
  }

  @AfterEach
  void close() throws Exception {
    cluster.close();
  }

  @Test
  void foundersThatNeverRestartedKeepAnotherClustersDiskOut() throws Exception {
    Path foreign;
    try (VoterCluster other = new VoterCluster(dir.resolve("other"), 3).found()) {
      other.restart(ALL);
      other.restart(ALL);
      other.stopAll();
      foreign = other.backUp("v2");
    }
    cluster.found().write("v0", 20);

    assertKeptOut(foreign);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDiskOfARestoreDrillIsKeptOut(boolean withAHandover) throws Exception {
    cluster.found().stopAll();
    List<Path> backups = new ArrayList<>();
    for (String voter : ALL) {
      backups.add(cluster.backUp(voter));
    }
    for (int election = 0; election < 3; election++) {
      cluster.restart(ALL);
    }
    if (withAHandover) {
      cluster.handOver("v0", "x");
      Path seats = cluster.dataDir("v2").resolve("voters");
      await(
          "v2 has noted it",
          () -> Files.exists(seats) && Files.readString(seats, ISO_8859_1).contains("\"x\""));
    }
    cluster.stopAll();
    Path drill = cluster.backUp("v2");
    for (int voter = 0; voter < ALL.length; voter++) {
      Rig.copy(backups.get(voter), cluster.dataDir(ALL[voter]));
    }
    cluster.restart(ALL);
    cluster.write("v0", 20);

    assertKeptOut(drill);
  }

  @Test
  void aVoterKeepsCommittedWritesThatTheOthersHaveGoneOnWithout() throws Exception {
    resumeV1FromASnapshotBesideTheLaggingV0();
    cluster.awaitServing("v0", "v1");

    cluster.start("v2");
    cluster.awaitWaiting("v2", CONFLICT);
    assertThat(cluster.node("v2").seatKeeper.hasAnotherHistory()).isTrue();

    // The way on that the documents give, for an operator who chooses the history of v2.
    cluster.stop("v0", "v1");
    Rig.delete(cluster.dataDir("v0"));
    Rig.delete(cluster.dataDir("v1"));
    cluster.start("v0");
    Voter.goOnWithout("v1", cluster.rig.voters, cluster.node("v0").peers).get();
    cluster.awaitServing("v0", "v2");
    cluster.start("v1");
    cluster.assertNothingLost(ALL);
  }

  @Test
  @ExpectedToFail(
      value = "A voter that is resumed with its memory cannot know that it has gone back",
      withExceptions = AssertionError.class)
  void aMachineThatIsResumedFromASnapshotLosesNoWrite() throws Exception {
    resumeV1FromASnapshotBesideTheLaggingV0();

    cluster.assertNothingLost("v0", "v1");
  }

  /** Both still believe that they are proven. The overrule stands in for their memory of that. */
  private void resumeV1FromASnapshotBesideTheLaggingV0() throws Exception {
    cluster.found().stopAll();
    Path snapshot = cluster.backUp("v1");
    cluster.restart(ALL);
    cluster.stop("v0");
    cluster.write("v2", 20);
    cluster.stopAll();
    Rig.copy(snapshot, cluster.dataDir("v1"));
    cluster.start("v0", "v1");
    await(
        "both trust their disks",
        () -> Voter.overrule(cluster.rig.voters, cluster.node("v0").peers).get().size() == 2);
  }

  private void assertKeptOut(Path disk) throws Exception {
    cluster.stop("v2");
    Rig.copy(disk, cluster.dataDir("v2"));
    cluster.start("v2");

    cluster.awaitWaiting("v2", CONFLICT);
    // A node that has not joined asks all that it lists for their seats once a second.
    Thread.sleep(1500);
    cluster.assertNothingLost("v0", "v1");
    assertThat(cluster.node("v2").seatKeeper.hasAnotherHistory()).isTrue();
    assertThat(cluster.node("v0").seatKeeper.hasAnotherHistory()).isFalse();

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }
}
