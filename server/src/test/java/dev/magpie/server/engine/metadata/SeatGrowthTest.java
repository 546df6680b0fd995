package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.metadata.voter.SeatGrowth;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two voters are added to a stopped cluster. By their ids, they would come before the others. */
@Timeout(180)
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class SeatGrowthTest {
  private static final String[] THREE = {"a", "b", "v0"};
  private static final String[] FIVE = {"a", "b", "v0", "v1", "v2"};
  private static final String NOT_HERE = "seats were added on";
  private static final String OUTGROWN = "from before the cluster had 3 voters";

  @TempDir Path dir;
  private VoterCluster cluster;

  @AfterEach
  void close() throws Exception {
    cluster.close();
  }

  @Test
  void aSingleVoterBecomesThreeAndItsOldDiskDoesNotServeAlone() throws Exception {
    foundAndStop(1);
    Path old = cluster.backUp("v0");
    grow(THREE, "v0");
    startListing(THREE, THREE);
    cluster.assertNothingLost(THREE);

    cluster.stop("v0");
    cluster.write("a", 5);
    Rig.copy(old, cluster.dataDir("v0"));
    startListing(THREE, "v0");
    cluster.awaitWaiting("v0", "a cluster with 1 voters, but its configuration lists 3");

    cluster.stop("v0");
    grow(THREE, "v0");
    startListing(THREE, "v0");
    cluster.assertNothingLost(THREE);
  }

  @Test
  void theFirstVoterDoesNotServeAloneIfItsConfigurationHasGoneBackToo() throws Exception {
    Path old = growToThree();

    restoreFirstVoter(old);
    cluster.awaitWaiting("v0", OUTGROWN);

    cluster.stop("v0");
    grow(THREE, "v0");
    startListing(THREE, "v0");
    cluster.assertNothingLost(THREE);
  }

  @Test
  void aFirstVoterThatServesThePastStopsForGoodOnceAnotherVoterIsBack() throws Exception {
    Path old = growToThree();
    cluster.stopAll();
    restoreFirstVoter(old);
    Metadata past = cluster.node("v0").join();

    startListing(THREE, "a");
    await("its node must stop", past.evicted()::isDone);
    await("its voter has stopped", () -> cluster.node("v0").waitingFor().contains(OUTGROWN));

    cluster.stopAll();
    cluster.start("v0");
    cluster.awaitWaiting("v0", OUTGROWN);

    cluster.stopAll();
    Rig.delete(cluster.dataDir("v0"));
    startListing(THREE, THREE);
    cluster.assertNothingLost(THREE);
  }

  @Test
  void aSingleVoterListensForAddedOnesWithTheDefaultCopiesToo() throws Exception {
    foundAndStop(1);
    cluster.storageCopies = Copies.AUTO;
    long startNanos = System.nanoTime();

    cluster.start("v0");
    cluster.awaitServing("v0");

    assertThat(Futures.millisSince(startNanos)).isGreaterThanOrEqualTo(2500);
  }

  /** Its configuration still lists the single voter. */
  @Test
  void aNodeWithoutAVoteStopsAFirstVoterThatServesThePastAndDoesNotUseIt() throws Exception {
    Path old = growToThree();
    cluster.node("v0").join();
    cluster.start("n");
    cluster.node("n").join();
    cluster.awaitNoted("n", "a");
    cluster.stopAll();
    restoreFirstVoter(old);
    cluster.awaitServing("v0");

    cluster.start("n");

    await(
        "the voter has stopped",
        () -> {
          assertThat(cluster.node("n").seatKeeper.servers()).doesNotContain(cluster.endpoint("v0"));
          return cluster.node("v0").waitingFor().contains(OUTGROWN);
        });
    assertThat(cluster.node("n").seatKeeper.seating().holders()).hasSize(3);
  }

  /** Its old disk does not know that node, and both other voters are down. */
  @Test
  void aNodeWithoutAVoteThatHasKeptRunningStopsTheFirstVoter() throws Exception {
    Path old = growToThree();
    cluster.node("v0").join();
    cluster.start("n");
    cluster.node("n").join();
    cluster.awaitNoted("n", "a");
    await("it uses all", () -> cluster.node("n").seatKeeper.servers().size() == 3);
    cluster.stop(THREE);

    restoreFirstVoter(old);

    await("the voter has stopped", () -> cluster.node("v0").waitingFor().contains(OUTGROWN));
  }

  @Test
  @ExpectedToFail(
      value = "It has the files of a single voter after a power cut, and hears the same",
      withExceptions = AssertionError.class)
  void aFirstVoterThatNobodyReachesDoesNotServeThePast() throws Exception {
    Path old = growToThree();
    cluster.stopAll();

    restoreFirstVoter(old);

    cluster.awaitWaiting("v0", OUTGROWN);
  }

  @Test
  void threeBecomeFiveBesideOneOldDisk() throws Exception {
    foundAndStop(3);
    Path old = cluster.backUp("v0");
    cluster.restart("v0", "v1", "v2");
    cluster.write("v1", 5);
    cluster.awaitAttendance("v1");
    cluster.awaitNoted("v1", "v1");
    cluster.awaitNoted("v2", "v2");
    cluster.stopAll();
    Rig.copy(old, cluster.dataDir("v0"));

    grow(FIVE, "v0", "v1", "v2");
    startListing(FIVE, FIVE);

    cluster.assertNothingLost(FIVE);
  }

  /** The voter that is left out holds writes that another lacks. */
  @Test
  void aHalfDoneChangeWaitsOnBothSidesAndCanBeFinished() throws Exception {
    cluster = new VoterCluster(dir, 3).found();
    cluster.awaitNoted("v0", "v0");
    cluster.stop("v0");
    cluster.write("v2", 5);
    cluster.awaitNoted("v1", "v1");
    cluster.awaitNoted("v2", "v2");
    cluster.stopAll();

    grow(FIVE, "v0");
    startListing(FIVE, FIVE);
    cluster.awaitWaiting("v0", "1 more of the voters v1, v2");
    cluster.awaitWaiting("v1", NOT_HERE);
    cluster.awaitWaiting("v2", NOT_HERE);
    assertThat(VoterRequests.goOnWithout("v0", cluster.rig.voters, cluster.node("v1").peers).get())
        .isEmpty();

    cluster.stop("v1");
    grow(FIVE, "v1");
    startListing(FIVE, "v1");
    cluster.awaitWaiting("v0", "does not hear v2");
    cluster.awaitWaiting("v2", NOT_HERE);

    cluster.stop("v2");
    grow(FIVE, "v2", "v2");
    startListing(FIVE, "v2");
    cluster.assertNothingLost(FIVE);

    cluster.stop("v1", "v2");
    cluster.write("a", 5);
  }

  /** One new voter and a node without a vote have the three seats on their disks. */
  @Test
  void seatsAreAddedAfterAHandoverAndNodesWithOldConfigurationsLearnOfThem() throws Exception {
    cluster = new VoterCluster(dir, 3).found();
    cluster.start("a", "n");
    cluster.handOver("v1", "x");
    for (String node : List.of("a", "n", "v0", "x", "v2")) {
      cluster.awaitNoted(node, "x");
    }
    cluster.write("x", 5);
    cluster.stopAll();

    String[] voters = {"a", "b", "v0", "v2", "x"};
    grow(voters, "v0", "v2", "x");
    startListing(voters, voters);
    cluster.assertNothingLost(voters);

    cluster.node("v0").join();
    cluster.start("n");
    cluster.node("n").join();
    await("it knows", () -> cluster.node("n").seatKeeper.seating().isVoter("b"));
    cluster.handOver("b", "n");
    cluster.assertNothingLost("n");
  }

  @Test
  void aChangeThatCouldForkTheClusterIsRefused() throws Exception {
    foundAndStop(1);

    assertThatThrownBy(() -> grow(FIVE, "v0")).hasMessageContaining("must list 2 more");
    assertThatThrownBy(() -> grow(THREE, "a")).hasMessageContaining("not one of today's voters");
    grow(THREE, "v0");
    assertThatThrownBy(() -> grow(new String[] {"a", "c", "v0"}, "v0"))
        .hasMessageContaining("must list all of today's voters");
    assertThatThrownBy(() -> grow(FIVE, "v0")).hasMessageContaining("has not served");
  }

  /** Its definition would refuse the new configuration, and its voter the old one. */
  @Test
  void aNodeWithOneCopyIsLeftAsItIs() throws Exception {
    cluster = new VoterCluster(dir, 1);
    cluster
        .start(
            NodeConfig.local(
                cluster.endpoint("v0"), cluster.dataDir("v0"), cluster.rig.voters, 1, Rig.SETTINGS))
        .join();
    cluster.write("v0", 5);
    cluster.awaitNoted("v0", "v0");
    cluster.stopAll();

    assertThatThrownBy(() -> grow(THREE, "v0")).hasMessageContaining("storage.copies = 1");
    cluster.start("v0");
    cluster.assertNothingLost("v0");
  }

  private void foundAndStop(int voters) throws Exception {
    cluster = new VoterCluster(dir, voters).found();
    cluster.write("v0", 5);
    cluster.awaitNoted("v0", "v0");
    cluster.stopAll();
  }

  /** Gives the first voter's disk from before. */
  private Path growToThree() throws Exception {
    foundAndStop(1);
    Path old = cluster.backUp("v0");
    grow(THREE, "v0");
    startListing(THREE, THREE);
    cluster.write("a", 5);
    cluster.assertNothingLost(THREE);
    return old;
  }

  private void restoreFirstVoter(Path old) throws IOException {
    cluster.stop("v0");
    Rig.copy(old, cluster.dataDir("v0"));
    cluster.start("v0");
  }

  private void grow(String[] voters, String... nodes) throws Exception {
    for (String node : nodes) {
      SeatGrowth.apply(cluster.configListing(node, voters));
    }
  }

  private void startListing(String[] voters, String... nodes) throws IOException {
    for (String node : nodes) {
      cluster.startListing(node, voters);
    }
  }
}
