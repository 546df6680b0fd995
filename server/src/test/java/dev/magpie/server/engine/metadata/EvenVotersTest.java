package dev.magpie.server.engine.metadata;

import dev.magpie.server.engine.metadata.voter.SeatGrowth;
import dev.magpie.server.engine.metadata.voter.StoredNotes;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four or six voters, of which any two quorums share two. */
@Timeout(180)
@Tag("slow")
class EvenVotersTest {
  @TempDir Path dir;

  /** As many lag as a write allows. They and the resumed v0 believe that they are proven. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aResumedMachineAndAllThatLagAreNoQuorum(int count) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, count).found()) {
      String[] half = voters(count / 2);
      cluster.stopAll();
      Path snapshot = cluster.backUp("v0");
      cluster.restart(voters(count));
      cluster.stop(Arrays.copyOfRange(half, 1, half.length));
      cluster.write("v0", 20);
      cluster.stopAll();
      Rig.copy(snapshot, cluster.dataDir("v0"));
      cluster.start(half);
      cluster.overrule(half);
      cluster.awaitWaiting("v0", "has no quorum");

      cluster.start(voters(count / 2 + 1));
      cluster.assertNothingLost(voters(count / 2 + 1));
    }
  }

  @Test
  void besideALostVoterThreeOutlastACrashOfAllAndAnEmptiedDiskAndReplaceIt() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 4).found()) {
      cluster.write("v3", 5);
      cluster.restart(voters(3));
      cluster.write("v0", 5);

      String leader = cluster.leader();
      cluster.stop(leader);
      Rig.delete(cluster.dataDir(leader).resolve("voter"));
      cluster.start(leader);
      cluster.assertNothingLost(voters(3));

      cluster.handOver("v3", "x");
      cluster.stop("v0");
      cluster.assertNothingLost("v1", "v2", "x");
    }
  }

  @Test
  void fourVotersOutlastTwoOldDisks() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 4).found()) {
      cluster.stop("v0");
      cluster.write("v3", 1);
      Path first = cluster.backUp("v1");
      Path second = cluster.backUp("v2");
      cluster.write("v3", 20);
      cluster.stopAll();
      Rig.copy(first, cluster.dataDir("v1"));
      Rig.copy(second, cluster.dataDir("v2"));

      cluster.start("v3", "v0", "v1", "v2");
      cluster.assertNothingLost(voters(4));
    }
  }

  @Test
  void twoOfFourDoNotFollowTheDiskOfADrill() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 4).found()) {
      cluster.stopAll();
      Path first = cluster.backUp("v0");
      Path second = cluster.backUp("v1");
      cluster.restart(voters(4));
      cluster.writeInACopy("v2");
      cluster.stopAll();
      Rig.copy(first, cluster.dataDir("v0"));
      Rig.copy(second, cluster.dataDir("v1"));
      StoredNotes.keepOnlyTheAdmission(cluster.dataDir("v2"));

      cluster.start(voters(3));
      cluster.awaitWaiting("v2", "a disk from a copy of the cluster");
    }
  }

  /** Only v2 has the last writes, and the three others would be a quorum. */
  @Test
  void aFourthVoterDoesNotStandInForAnEarlierOne() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v2", 1);
      cluster.awaitNoted("v1", "v0");
      Path old = cluster.backUp("v1");
      cluster.write("v2", 20);
      cluster.stopAll();
      Rig.copy(old, cluster.dataDir("v1"));
      addOne(cluster, 3);

      for (String id : new String[] {"v0", "v1", "v3"}) {
        cluster.startListing(id, voters(4));
      }
      RunningTime.sleep(8000);
      cluster.awaitWaiting("v1", "waits for v2, since voters have just been added");

      cluster.startListing("v2", voters(4));
      cluster.assertNothingLost(voters(4));
    }
  }

  @Test
  void fourVotersBecomeFiveAndThenSix() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 4).found()) {
      for (int count = 4; count < 6; count++) {
        cluster.write("v0", 5);
        cluster.stopAll();
        addOne(cluster, count);
        for (String id : voters(count + 1)) {
          cluster.startListing(id, voters(count + 1));
        }
        cluster.assertNothingLost(voters(count + 1));
      }
    }
  }

  private static void addOne(VoterCluster cluster, int count) throws Exception {
    for (String id : voters(count)) {
      SeatGrowth.apply(cluster.configListing(id, voters(count + 1)));
    }
  }

  private static String[] voters(int count) {
    return IntStream.range(0, count).mapToObj(i -> "v" + i).toArray(String[]::new);
  }
}
