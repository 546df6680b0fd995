package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.engine.metadata.voter.SeatGrowth;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two voters are added to a stopped cluster. By their ids, they would come before the others. */
@Timeout(180)
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class SeatGrowthTest {
  private static final String[] THREE = {"a", "b", "v0"};
  private static final String[] FIVE = {"a", "b", "v0", "v1", "v2"};
  private static final String NOT_HERE = "seats were added on";
  private static final String OUTGROWN = "from before the cluster had 3 voters";
  private static final String UNCONFIRMED = "to confirm that it is still the only voter";
  // Several rounds of reports, which nodes send once a second.
  private static final long QUIET_MS = 5000;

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
    serveThePast(old);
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

  @ParameterizedTest
  @ValueSource(ints = {Copies.AUTO, 2, 3})
  void aSingleVoterThatKnowsNoMemberWaitsUntilAStorageNodeCalls(int copies) throws Exception {
    foundAndStop(1);
    cluster.storageCopies = copies;

    cluster.start("v0");
    assertKeepsWaiting("v0", UNCONFIRMED);

    cluster.start("n");
    cluster.assertNothingLost("v0");
  }

  @Test
  void aSingleVoterThatKnowsStorageMembersWaitsForOneOfThemAndNotForANewNode() throws Exception {
    foundWithMembersAndStop("m", "n");

    cluster.start("v0", "new");
    assertKeepsWaiting("v0", "(m or n) " + UNCONFIRMED);

    cluster.start("n");
    cluster.assertNothingLost("v0");
  }

  @Test
  void aStorageNodeOnTheVotersOwnMachineDoesNotConfirmIt() throws Exception {
    foundAndStop(1);
    String toml = cluster.configListing("n", "v0").toToml();

    cluster.start("v0");
    cluster.start(NodeConfig.parse(toml.replace("machine = \"n\"", "machine = \"v0\""), dir));

    assertKeepsWaiting("v0", UNCONFIRMED);
  }

  /** A node of 0.5 only answers. */
  @Test
  void aSingleVoterAsksAStorageMemberThatSendsNoReport() throws Exception {
    foundWithMembersAndStop("n");

    cluster.start("v0");
    cluster.startCutFrom("n", "v0");

    cluster.assertNothingLost("v0");
  }

  @Test
  void aSingleVoterIsConfirmedThoughAllNodesHaveMoved() throws Exception {
    foundWithMembersAndStop("n");
    cluster.moveTo("v0", Rig.endpoint("v0"));
    cluster.moveTo("n", Rig.endpoint("n"));

    cluster.start("v0", "n");

    cluster.assertNothingLost("v0");
  }

  /** The member never joins the grown cluster, and its configuration goes back to one voter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void growthWaitsForEachStorageMemberWhichThenConfirmsNoRestoredVoter(boolean listsAll)
      throws Exception {
    foundWithMembersAndStop("n");
    Path old = cluster.backUp("v0");
    // With this order of ids, the member's configuration already has the seats as they will be.
    String[] voters = {"v0", "x", "y"};
    grow(voters, "v0");
    startListing(voters, voters);
    assertKeepsWaiting("v0", "noted the added voters, which n has not");
    assertThat(List.of("x", "y")).noneMatch(added -> cluster.node(added).serves());

    startListing(listsAll ? voters : new String[] {"v0"}, "n");
    cluster.write("x", 5);
    cluster.stopAll();
    restoreFirstVoter(old);
    cluster.start("n");

    assertKeepsWaiting("v0", UNCONFIRMED);
  }

  @Test
  void anEmptyNodeWithALostMembersIdEndsTheWaitOfAGrowth() throws Exception {
    foundWithMembersAndStop("n");
    grow(THREE, "v0");
    startListing(THREE, THREE);
    cluster.awaitWaiting("v0", "which n has not");

    Rig.delete(cluster.dataDir("n"));
    cluster.moveTo("n", Rig.endpoint("n"));
    startListing(THREE, "n");

    cluster.assertNothingLost(THREE);
  }

  /** Members that are connected to the other voters send no report. */
  @Test
  void aRestoredFirstVoterThatGrowsAgainDoesNotWaitForTheMembers() throws Exception {
    foundWithMembersAndStop("n");
    Path old = cluster.backUp("v0");
    grow(THREE, "v0");
    startListing(THREE, "a", "b", "v0", "n");
    cluster.write("a", 5);
    cluster.stop("v0", "n");
    Rig.copy(old, cluster.dataDir("v0"));

    grow(THREE, "v0");
    startListing(THREE, "v0");

    cluster.assertNothingLost(THREE);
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
    serveThePast(old);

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
  void aFirstVoterThatNobodyReachesDoesNotServeThePast() throws Exception {
    Path old = growToThree();
    cluster.stopAll();

    restoreFirstVoter(old);
    assertKeepsWaiting("v0", UNCONFIRMED);

    startListing(THREE, "new");
    assertKeepsWaiting("v0", UNCONFIRMED);

    startListing(THREE, "a");
    cluster.awaitWaiting("v0", OUTGROWN);
  }

  /**
   * The first process stands for the snapshot. It idles and hears nothing, while the cluster grows
   * from a copy of its disk.
   */
  @ParameterizedTest
  @CsvSource({"false, m n", "true, m n", "false, n", "true, n"})
  void aFirstVoterThatIsResumedWithItsMemoryCommitsNothing(boolean membersRun, String names)
      throws Exception {
    String[] members = names.split(" ", -1);
    AtomicBoolean frozen = new AtomicBoolean();
    cluster = new VoterCluster(dir, 1);
    cluster.startFreezing("v0", frozen::get).join();
    join(members);
    cluster.write("v0", 5);
    cluster.awaitNoted("v0", "v0");
    cluster.stop(members);
    frozen.set(true);
    Path disk = cluster.backUp("v0");

    try (VoterCluster.Node resumed = cluster.disown("v0")) {
      Rig.copy(disk, cluster.dataDir("v0"));
      grow(THREE, "v0");
      startListing(THREE, "a", "b", "v0");
      startListing(THREE, members);
      cluster.write("a", 5);
      if (!membersRun) {
        cluster.stopAll();
      }
      assertThat(resumed.serves()).isTrue();

      frozen.set(false);
      cluster.tryToWrite(resumed);

      if (!membersRun) {
        startListing(THREE, THREE);
      }
      cluster.assertNothingLost(THREE);
      await("it has stopped", () -> !resumed.serves());
    }
  }

  @Test
  void aSingleVoterGoesOnWithoutEitherOfTwoMembersAndResumesAfterBothWereAway() throws Exception {
    cluster = new VoterCluster(dir, 1).found();
    join("m", "n");
    String epoch = epochOfFirstVoter();
    for (String away : List.of("m", "n")) {
      cluster.stop(away);
      cluster.write("v0", 5);
      join(away);
    }
    assertThat(epochOfFirstVoter()).isEqualTo(epoch);

    cluster.stop("m", "n");
    cluster.tryToWrite(cluster.node("v0"));
    await("it waits", () -> cluster.node("v0").waitingFor().contains("(m or n) " + UNCONFIRMED));

    join("n");
    cluster.assertNothingLost("v0");
  }

  @Test
  void aSingleVoterWaitsForItsOnlyOtherMemberAndThenGoesOn() throws Exception {
    cluster = new VoterCluster(dir, 1).found();
    join("n");
    cluster.stop("n");

    cluster.tryToWrite(cluster.node("v0"));
    await("it waits", () -> cluster.node("v0").waitingFor().contains(UNCONFIRMED));

    join("n");
    cluster.write("v0", 5);
    cluster.assertNothingLost("v0");
  }

  @Test
  void aRunningSingleVoterGoesOnOnceItsOnlyOtherMemberIsReplacedByAnEmptyNode() throws Exception {
    cluster = new VoterCluster(dir, 1).found();
    join("n");
    cluster.write("v0", 5);
    cluster.stop("n");
    cluster.tryToWrite(cluster.node("v0"));
    cluster.awaitWaiting("v0", UNCONFIRMED);

    Rig.delete(cluster.dataDir("n"));
    cluster.moveTo("n", Rig.endpoint("n"));
    join("n");

    cluster.write("v0", 5);
    cluster.assertNothingLost("v0");
  }

  @Test
  void anEmptyNodeAtANewAddressConfirmsASingleVoterInALostMembersPlace() throws Exception {
    foundWithMembersAndStop("m", "n");
    Rig.delete(cluster.dataDir("n"));
    cluster.moveTo("n", Rig.endpoint("n"));

    cluster.start("v0", "n");

    cluster.assertNothingLost("v0");
  }

  /** Nodes of 0.5 know only the older question. */
  @Test
  void membersOfTheLastReleaseConfirmASingleVotersWrites() throws Exception {
    foundWithMembersAndStop("m", "n");

    cluster.start("v0");
    cluster.startWithout("voter.storage-question", cluster.configListing("n", "v0"));

    cluster.assertNothingLost("v0");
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
    cluster.storageCopies = 1;
    cluster.start("v0");
    cluster.assertNothingLost("v0");
  }

  private void foundAndStop(int voters) throws Exception {
    cluster = new VoterCluster(dir, voters).found();
    cluster.write("v0", 5);
    cluster.awaitNoted("v0", "v0");
    cluster.stopAll();
  }

  private void foundWithMembersAndStop(String... members) throws Exception {
    cluster = new VoterCluster(dir, 1).found();
    join(members);
    cluster.write("v0", 5);
    cluster.awaitNoted("v0", "v0");
    cluster.stopAll();
  }

  private void join(String... members) throws Exception {
    for (String member : members) {
      cluster.start(member);
      cluster.node(member).join();
    }
  }

  private String epochOfFirstVoter() throws IOException {
    return Files.readString(cluster.files("v0", "currentEpoch").get(0));
  }

  private void assertKeepsWaiting(String voter, String reason) throws Exception {
    cluster.awaitWaiting(voter, reason);
    RunningTime.sleep(QUIET_MS);
    assertThat(cluster.node(voter).waitingFor()).contains(reason);
  }

  /** It takes a second fault: an empty node whose configuration is from before the growth. */
  private void serveThePast(Path old) throws Exception {
    restoreFirstVoter(old);
    cluster.start("unaware");
    cluster.awaitServing("v0");
    cluster.stop("unaware");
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
