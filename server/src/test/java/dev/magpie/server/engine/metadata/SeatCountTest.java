package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No configuration changes what a quorum is. */
@Timeout(180)
@Tag("slow")
class SeatCountTest {
  @TempDir Path dir;

  @Test
  void aVoterThatListsOnlyItselfDoesNotLeadAlone() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      Path seats = cluster.dataDir("v0").resolve("voters");
      await("the seats are on disk", () -> Files.exists(seats));
      cluster.stop("v0");
      cluster.write("v1", 5);
      cluster.startListing("v0", "v0");
      cluster.assertNothingLost("v0");
    }
  }

  @Test
  void aVoterThatListsOnlyItselfAndHasLostItsListOfSeatsDoesNotLeadAlone() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stopAll();
      Files.deleteIfExists(cluster.dataDir("v0").resolve("voters"));
      cluster.startListing("v0", "v0");
      cluster.awaitWaiting("v0", "a cluster with 3 voters, but its configuration lists 1");
    }
  }

  /** Its disk may be from before the other two were added. */
  @Test
  void aSingleVoterWaitsAndStaysSingleWhenAllAreConfiguredForThree() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      cluster.write("v0", 5);
      await("the seats are on disk", () -> Files.exists(cluster.dataDir("v0").resolve("voters")));
      cluster.stopAll();
      for (String node : new String[] {"v0", "x", "y"}) {
        cluster.startListing(node, "v0", "x", "y");
      }
      cluster.awaitWaiting("v0", "a cluster with 1 voters, but its configuration lists 3");
      cluster.awaitWaiting("x", "1 more of the voters v0");

      cluster.stop("v0");
      cluster.start("v0", "n");
      cluster.assertNothingLost("v0");
      assertThat(cluster.node("v0").seatKeeper.seating().holders()).hasSize(1);
      await("the others know", () -> !cluster.node("x").hasSeat() && !cluster.node("y").hasSeat());
    }
  }

  /** As when a chart's default has changed. */
  @Test
  void fiveVotersStayFiveWhenEachRestartsWithAListOfFour() throws Exception {
    String[] five = {"v0", "v1", "v2", "v3", "v4"};
    try (VoterCluster cluster = new VoterCluster(dir, 5).found()) {
      cluster.write("v0", 5);
      for (String voter : five) {
        cluster.awaitNoted(voter, "v4");
        cluster.stop(voter);
        cluster.startListing(voter, "v0", "v1", "v2", "v3");
        cluster.awaitServing(five);
      }

      cluster.stop("v0", "v1");
      cluster.write("v4", 5);
      cluster.assertNothingLost("v2", "v3", "v4");
    }
  }

  @Test
  void aNewDiskThatListsFiveVotersTakesItsSeatAmongThree() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.write("v1", 5);
      Rig.delete(cluster.dataDir("v0"));
      cluster.startListing("v0", "v0", "v1", "v2", "x", "y");

      cluster.assertNothingLost("v0");
      // A server that counted five seats could not make a quorum with one other.
      cluster.stop("v1");
      cluster.write("v0", 5);
    }
  }
}
