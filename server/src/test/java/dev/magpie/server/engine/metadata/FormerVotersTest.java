package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.engine.metadata.voter.StoredNotes;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seats pass on only while that is safe, and those who had them cannot take them back. */
@Timeout(180)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class FormerVotersTest {
  private static final String[] FOUNDERS = {"v0", "v1", "v2"};
  private static final String[] HEIRS = {"heir0", "heir1", "heir2"};
  private static final String SUPERSEDED = "from before the voters became heir0, heir1, heir2";
  private static final long OUT_OF_TOUCH_MS = 5500;

  @TempDir Path dir;

  @Test
  void noSeatPassesWhileAnotherVoterIsProvenButLags() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v1");
      TestNode lagging = cluster.rig.start(cluster.rig.withElectionsCutOff(1));
      await(
          "it is up", () -> VoterRequests.hasDatabase(cluster.endpoint("v1"), lagging.peers).get());
      VoterRequests.overrule(List.of(cluster.endpoint("v1")), lagging.peers).get();
      cluster.start("x");
      cluster.node("x").join();
      cluster.write("v0", 5);

      assertThatThrownBy(cluster.node("x").askToReplace("v0")::join)
          .hasMessageContaining("caught up: v1");
    }
  }

  /** Only the heir had heard when all crashed, and the leaver never returns. */
  @Test
  void theVotersFindInTheirDatabasesThatAnHeirWithAnEmptyOneIsRight() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.handOver("v0", "x");
      cluster.awaitNoted("x", "x");
      cluster.write("x", 5);
      cluster.stopAll();
      Rig.delete(cluster.dataDir("x").resolve("voter-1"));
      Rig.delete(cluster.dataDir("v1").resolve("voters"));
      Rig.delete(cluster.dataDir("v2").resolve("voters"));

      cluster.start("x", "v1", "v2");
      cluster.assertNothingLost("x", "v1", "v2");
    }
  }

  @Test
  void aHandoverThatOnlyTheLeaverHasNotedIsFinishedAfterACrashOfAll() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.write("v0", 5);
      cluster.handOver("v0", "x");
      cluster.awaitNoted("v0", "x");
      cluster.stopAll();
      Rig.delete(cluster.dataDir("x").resolve("voter-1"));
      for (String node : List.of("v1", "v2", "x")) {
        Rig.delete(cluster.dataDir(node).resolve("voters"));
      }

      cluster.start("v0", "v1", "v2", "x");
      cluster.assertNothingLost("v1", "v2", "x");
    }
  }

  /** All crash, and v1 never returns. Of the rest, only the leaver has the last writes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandoverOfWhichOnlyTheLeaverKnowsLeavesNoSeatEmpty(boolean heirHasNotedIt)
      throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      stopAllButTheLeaverV2BeforeItsHeirHasADatabase(cluster);
      cluster.stop("v2");
      if (!heirHasNotedIt) {
        Rig.delete(cluster.dataDir("x").resolve("voters"));
      }
      cluster.start("v0", "v2", "x");

      // Each node searches for the voters once a second.
      Thread.sleep(2000);
      assertThat(cluster.node("v2").hasSeat()).isTrue();
      giveUpV1(cluster);
      if (!heirHasNotedIt) {
        cluster.node("v0").join();
      }

      await("the handover goes ahead", () -> !cluster.node("v2").hasSeat());
      cluster.assertNothingLost("v0", "x");
    }
  }

  @Test
  void aHandoverWhoseLeaverRunsOnLeavesNoSeatEmpty() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      stopAllButTheLeaverV2BeforeItsHeirHasADatabase(cluster);
      cluster.start("v0", "x");
      await("the leaver votes again", () -> cluster.node("v2").hasSeat());
      giveUpV1(cluster);

      cluster.assertNothingLost("v0", "x");
    }
  }

  /** Otherwise x and v0 could commit writes behind the back of v2, who would trust x again. */
  @Test
  void anOverruleIsNotPassedOnToTheHeirOfTheVoterThatWasGivenUp() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stopAll();
      cluster.start("v0", "v2");
      giveUpV1(cluster);
      cluster.awaitServing("v0", "v2");
      // The heir goes down before any voter has heard from it.
      List<Seat> seats =
          List.of(
              cluster.endpoint("v0").inSeat(0, 0),
              cluster.endpoint("x").inSeat(1, 0),
              cluster.endpoint("v2").inSeat(0, 0));
      cluster.node("v0").join().directory().amend(old -> old.withSeats(seats)).get();
      cluster.awaitNoted("v0", "x");
      cluster.stop("v2");
      RunningTime.sleep(OUT_OF_TOUCH_MS);

      StoredNotes.setSeats(cluster.dataDir("x"), seats);
      cluster.startOneWay("x");
      cluster.awaitWaiting("x", "cannot know that its disk is current");
      Thread.sleep(2000);
      assertThat(cluster.node("x").waitingFor()).contains("cannot know that its disk is current");
    }
  }

  /** The process that v2 has replaced claimed the seat for its own address before it ended. */
  @Test
  void aVoterThatIsElectingTakesItsAddressBack() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.restart(FOUNDERS);
      cluster.stop("v0", "v1");
      List<Seat> seats =
          List.of(
              cluster.endpoint("v0").inSeat(0, 0),
              cluster.endpoint("v1").inSeat(0, 0),
              Rig.endpoint("v2").inSeat(0, 1));
      StoredNotes.setSeats(cluster.dataDir("v0"), seats);
      StoredNotes.setSeats(cluster.dataDir("v1"), seats);

      cluster.start("v0", "v1");
      cluster.assertNothingLost(FOUNDERS);
    }
  }

  /** Until it does, no seat can pass to x. */
  @Test
  void aNodeLearnsAnAddressThatWasChangedInTheConfigurationsOfAllVoters() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.start("x");
      cluster.stop(FOUNDERS);
      cluster.moveTo("v1", Rig.endpoint("v1"));
      cluster.start(FOUNDERS);
      cluster.awaitServing(FOUNDERS);

      // Each node searches for the voters once a second.
      Thread.sleep(2000);
      assertThat(cluster.node("x").seatKeeper.servers()).contains(cluster.endpoint("v1"));
    }
  }

  /** It uses the other two voters, so it has no cause to search. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasJoinedLearnsAnAddressThatWasChangedInTheVotersConfigurations(
      boolean movedVoterJoins) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.start("x");
      Metadata member = cluster.node("x").join();
      cluster.stop(FOUNDERS);
      cluster.moveTo("v1", Rig.endpoint("v1"));
      cluster.start(FOUNDERS);
      cluster.awaitServing(FOUNDERS);
      await("x is in touch again", member::connected);

      if (movedVoterJoins) {
        cluster.node("v1").join();
        await(
            "x knows",
            () -> cluster.node("x").seatKeeper.servers().contains(cluster.endpoint("v1")));
      }
      cluster.handOver("v0", "x");
      cluster.assertNothingLost("x", "v1", "v2");
    }
  }

  /** A rolling restart, after all voters were given other ports in every file. */
  @Test
  void newPortsForAllVotersAreRolledOutOnceTheyAreInEveryFile() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.awaitNoted("v0", "v1");
      Stream.of(FOUNDERS).forEach(voter -> cluster.moveTo(voter, Rig.endpoint(voter)));
      List<Endpoint> listed = Stream.of(FOUNDERS).map(cluster::endpoint).toList();
      for (String voter : FOUNDERS) {
        cluster.node(voter).seatKeeper.seating().rereadWith(() -> listed);
      }

      for (String voter : FOUNDERS) {
        cluster.stop(voter);
        cluster.start(voter);
        cluster.write(voter, 5);
        cluster.node(voter).join();
      }
      cluster.assertNothingLost(FOUNDERS);
    }
  }

  @Test
  void suchARolloutAlsoWorksIfTheFilesStillListAReplacedVoter() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.handOver("v2", "x");
      cluster.awaitNoted("v0", "x");
      cluster.awaitServing("v0", "v1", "x");
      Stream.of(FOUNDERS).forEach(voter -> cluster.moveTo(voter, Rig.endpoint(voter)));
      List<Endpoint> listed = Stream.of(FOUNDERS).map(cluster::endpoint).toList();
      for (String voter : List.of("v1", "x")) {
        cluster.node(voter).seatKeeper.seating().rereadWith(() -> listed);
      }

      for (String voter : List.of("v0", "v1")) {
        cluster.stop(voter);
        cluster.start(voter);
        cluster.write(voter, 5);
        cluster.node(voter).join();
      }
      cluster.assertNothingLost("v0", "v1", "x");
    }
  }

  /** The others' files still have v2 at an earlier address, where a drill from its disk starts. */
  @Test
  void aDrillDoesNotTakeASeatFromAnAddressThatOldFilesStillList() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.awaitNoted("v2", "v1");
      cluster.stop("v2");
      cluster.moveTo("v2", Rig.endpoint("v2"));
      List<Endpoint> stale = Stream.of(FOUNDERS).map(cluster::endpoint).toList();
      for (String voter : List.of("v0", "v1")) {
        cluster.node(voter).seatKeeper.seating().rereadWith(() -> stale);
        cluster.moveTo(voter, Rig.endpoint(voter));
      }

      cluster.start("v2");

      // The others would ignore its move for five seconds.
      RunningTime.sleep(3 * OUT_OF_TOUCH_MS);
      assertThat(cluster.node("v0").seatKeeper.seating().holders()).doesNotContain(stale.get(2));
      assertThat(cluster.node("v2").serves()).isFalse();
    }
  }

  /** The same rollout, but the others' files are still the old ones. */
  @Test
  @ExpectedToFail(
      value = "A voter that has moved, and lists the others only elsewhere, looks like a copy",
      withExceptions = AssertionError.class)
  void aVoterRejoinsThoughItListsTheOthersAtTheirFutureAddresses() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.awaitNoted("v0", "v1");
      cluster.stop("v0");
      Stream.of(FOUNDERS).forEach(voter -> cluster.moveTo(voter, Rig.endpoint(voter)));
      cluster.start("v0");

      // The others would ignore its move for five seconds.
      RunningTime.sleep(2 * OUT_OF_TOUCH_MS);
      assertThat(cluster.node("v0").waitingFor()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only a voter looks for the voters at their former addresses",
      withExceptions = AssertionError.class)
  void aRolloutOfNewPortsMayBeginWithANodeWithoutAVote() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.start("plain");
      cluster.node("plain").join();
      Stream.of("v0", "v1", "v2", "plain").forEach(id -> cluster.moveTo(id, Rig.endpoint(id)));
      List<Endpoint> listed = Stream.of(FOUNDERS).map(cluster::endpoint).toList();
      for (String voter : FOUNDERS) {
        cluster.node(voter).seatKeeper.seating().rereadWith(() -> listed);
      }

      cluster.stop("plain");
      cluster.start("plain");

      RunningTime.sleep(2 * OUT_OF_TOUCH_MS);
      assertThat(cluster.node("plain").seatKeeper.votersWaitFor()).isEmpty();
    }
  }

  /** It has just started, so it must hear both others before it may vote. */
  @Test
  void aVoterThatWasDownLearnsAnAddressThatTheOthersHaveFromTheirConfigurations() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      Endpoint former = cluster.endpoint("v0");
      cluster.stop(FOUNDERS);
      cluster.moveTo("v0", Rig.endpoint("v0"));
      cluster.start("v0", "v1");
      cluster.overrule("v0", "v1");
      cluster.awaitServing("v0", "v1");
      cluster.node("v0").join();
      cluster.node("v1").join();
      cluster.moveTo("v0", former);
      cluster.start("v2");

      RunningTime.sleep(2 * OUT_OF_TOUCH_MS);
      assertThat(cluster.node("v2").waitingFor()).isEmpty();
    }
  }

  @Test
  void aVoterThatWasDownLearnsTheNewAddressesOfBothOthers() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop(FOUNDERS);
      cluster.moveTo("v0", Rig.endpoint("v0"));
      cluster.moveTo("v1", Rig.endpoint("v1"));
      cluster.start("v0", "v1");
      cluster.overrule("v0", "v1");
      cluster.awaitServing("v0", "v1");
      cluster.rig.voters.forEach(former -> cluster.moveTo(former.id(), former));
      cluster.start("v2");

      RunningTime.sleep(2 * OUT_OF_TOUCH_MS);
      assertThat(cluster.node("v2").waitingFor()).isEmpty();
    }
  }

  /** A copy would take the role of a voter from the members, and so stop the reminders. */
  @Test
  void aVoterThatMovesAndHasOtherNamesForTheRestBeginsNoCopy() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.stop("v0");
      cluster.moveTo("v0", Rig.endpoint("v0"));
      cluster.rename("v1");
      cluster.rename("v2");
      cluster.start("v0");
      Metadata moved = cluster.node("v0").join();

      assertThat(moved.directory().view().members().values())
          .allMatch(member -> member.has(Role.VOTER));
      cluster.assertNothingLost(FOUNDERS);
    }
  }

  @Test
  void aNodeThatHasAnotherNameForAVoterKeepsIt() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      List<Endpoint> own = cluster.rig.voters;
      Stream.of(FOUNDERS).forEach(cluster::rename);
      cluster.start("x");
      cluster.node("x").join();
      cluster.stop("v2");

      // Each node searches for the voters once a second.
      Thread.sleep(2000);
      assertThat(cluster.node("x").seatKeeper.servers())
          .isEqualTo(Stream.of(FOUNDERS).map(cluster::endpoint).toList());
      assertThat(cluster.node("v0").seatKeeper.servers()).isEqualTo(own);
    }
  }

  @Test
  void aNewNodeMayListTheHeirsUnderOtherNames() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      retireTheFounders(cluster);
      cluster.stop(FOUNDERS);
      Stream.of(HEIRS).forEach(cluster::rename);

      VoterCluster.Node node = cluster.startListing("n", HEIRS);
      await(
          "it may use them where they say that they are",
          () ->
              node.seatKeeper
                  .servers()
                  .equals(cluster.node("heir2").seatKeeper.seating().holders()));
      node.join();
    }
  }

  @Test
  void theLeaverOfSuchAHandoverCanBeGivenItsSeatBack() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      crashWhenOnlyV1AndTheLeaverV2HaveTheHandover(cluster);
      Rig.delete(cluster.dataDir("v2").resolve("voters"));
      Rig.delete(cluster.retirement("v2"));
      cluster.start("v0", "v2");
      cluster.overrule("v0", "v2");

      cluster.assertNothingLost("v0");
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
      retireTheFounders(cluster);
      cluster.stop("v1", "v2");
      String clusterId;
      try (Metadata lingering = cluster.crash("v0")) {
        clusterId = lingering.clusterId();
        Rig.delete(cluster.dataDir("v0"));
        Rig.delete(cluster.retirement("v0"));
        cluster.start("v0");

        await("it knows", () -> !cluster.node("v0").hasSeat());
      }
      assertThat(cluster.node("v0").join().clusterId()).isEqualTo(clusterId);
    }
  }

  @Test
  void erasedFoundersThatTheClusterDoesNotReachFoundNoOther() throws Exception {
    assertRetiredFoundersWaitForTheCluster(false);
  }

  @Test
  void restoredFoundersThatTheClusterDoesNotReachDoNotReviveThePast() throws Exception {
    assertRetiredFoundersWaitForTheCluster(true);
  }

  /** They were removed, so nobody reminds them, and their notes have gone back with their disks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoredMachinesAskTheMembersThatTheyKnowBeforeTheyServe(int restored) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.start(HEIRS);
      for (String heir : HEIRS) {
        cluster.node(heir).join();
      }
      putBackRetiredFounders(cluster, true);
      loseTheNotes(cluster);
      // Heirs that have not joined, and do not list the founders, say nothing to them.
      for (String heir : HEIRS) {
        cluster.startListing(heir, HEIRS);
      }
      cluster.awaitServing(HEIRS);
      String[] started = Arrays.copyOf(FOUNDERS, restored);
      cluster.start(started);

      List<VoterCluster.Node> founders = Stream.of(started).map(cluster::node).toList();
      await(
          "they have decided",
          () -> founders.stream().allMatch(founder -> !founder.hasSeat() || founder.serves()));
      assertThat(founders).noneMatch(VoterCluster.Node::hasSeat);
    }
  }

  /** The heirs are down, and n joined after the backups, so the founders do not know it. */
  @Test
  void aNodeWithoutAVoteStopsRestoredFoundersAndAllThatHaveJoinedThem() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      putBackRetiredFounders(cluster, true);
      loseTheNotes(cluster);
      letNMeetTheHeirs(cluster);
      cluster.start("v0", "v1", "v2", "worker");
      List<Metadata> past = new ArrayList<>();
      for (String node : List.of("v0", "v1", "v2", "worker")) {
        past.add(cluster.node(node).join());
      }

      cluster.start("n");
      await("all must stop", () -> past.stream().allMatch(node -> node.evicted().isDone()));

      cluster.stopAll();
      cluster.start(FOUNDERS);
      cluster.awaitWaiting("v0", SUPERSEDED);
      cluster.start(HEIRS);
      cluster.assertNothingLost(HEIRS);
    }
  }

  /** Here only they know an address, since n lists the heirs. */
  @Test
  void restoredFoundersKeepAskingTheMembersThatTheyKnow() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.start("n");
      cluster.node("n").join();
      putBackRetiredFounders(cluster, true);
      loseTheNotes(cluster);
      letNMeetTheHeirs(cluster);
      cluster.start("v0", "v1");
      cluster.awaitWaiting("v0", "cannot know that its disk is current");

      cluster.startListing("n", HEIRS);

      cluster.awaitWaiting("v0", SUPERSEDED);
    }
  }

  private static void letNMeetTheHeirs(VoterCluster cluster) throws Exception {
    cluster.start(HEIRS);
    cluster.startListing("n", HEIRS).join();
    Path note = cluster.dataDir("n").resolve("latest-voters");
    await(
        "n has noted the heirs and their history",
        () -> Files.exists(note) && Files.readString(note, ISO_8859_1).contains("mark"));
    cluster.stopAll();
  }

  @Test
  @ExpectedToFail(
      value = "New machines that hear from nobody cannot tell their start from the first one",
      withExceptions = AssertionError.class)
  void foundersOnNewMachinesThatTheClusterDoesNotReachFoundNoOther() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      startRetiredFoundersAlone(cluster, false);

      cluster.awaitWaiting("v0", "waits for an operator");
    }
  }

  /**
   * They cannot tell that from a power cut. {@code RestoredFoundersIT} has the callers' refusal.
   */
  @Test
  void restoredMachinesThatTheClusterDoesNotReachShowAnOlderGeneration() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      startRetiredFoundersAlone(cluster, true);
      assertThat(cluster.node("v0").join().directory().view().guidance().generation()).isZero();

      cluster.start(HEIRS);
      assertThat(cluster.node(HEIRS[0]).join().directory().view().guidance().generation())
          .isEqualTo(3);
    }
  }

  /** A term of the guarantees: until then they may serve the past. */
  @Test
  void restoredMachinesStopOnceTheirSuccessorsReachThemAndThoseLoseNothing() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      startRetiredFoundersAlone(cluster, true);
      cluster.writeInACopy("v0");

      cluster.start(HEIRS);
      cluster.node(HEIRS[0]).join();

      await("none serves", () -> Stream.of(FOUNDERS).noneMatch(id -> cluster.node(id).serves()));
      cluster.assertNothingLost(HEIRS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm(boolean fromBackups) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      String clusterId = cluster.node("v0").join().clusterId();
      startRetiredFoundersAlone(cluster, fromBackups);
      cluster.node("v0").join();

      cluster.start(HEIRS);
      cluster.assertNothingLost(HEIRS);
      assertThat(cluster.node(HEIRS[0]).join().clusterId()).isEqualTo(clusterId);
    }
  }

  /** Its disk may hold the only copies of what the metadata has forgotten. */
  @Test
  void aNodeThatOlderMetadataHasNeverSeenIsNotTakenForRemoved() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      cluster.stopAll();
      Path backup = cluster.backUp("v0");
      cluster.start("v0", "n");
      cluster.node("n").join();
      cluster.stop("n", "v0");
      Rig.copy(backup, cluster.dataDir("v0"));
      cluster.start("v0", "n");

      assertThatCode(cluster.node("n")::join).doesNotThrowAnyException();
    }
  }

  @Test
  void aNodeThatWasKilledBeforeItRegisteredInOlderMetadataIsNotTakenForRemoved() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      // It confirms the single voter while the other is away.
      cluster.start("m", "n");
      cluster.node("m").join();
      cluster.node("n").join();
      cluster.stop("n");
      cluster.forget("v0", Metadata.MEMBERS_PATH + "/n");
      cluster.start("n");
      assertThatCode(cluster.node("n")::join).doesNotThrowAnyException();

      cluster.stop("n");
      cluster.node("v0").join().directory().expel("n").get();
      cluster.start("n");
      assertThatCode(cluster.node("n")::join).hasMessageContaining("was removed");
    }
  }

  /** It would claim the log under an epoch that the metadata may never reach. */
  @Test
  void aNodeThatRemembersWhatTheMetadataHasLostStops() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      Metadata member = cluster.node("v0").join();
      assertThat(member.directory().claim("log", 0).get()).isTrue();
      assertThat(member.directory().claim("log", 0).get()).isFalse();
      cluster.forget("v0", "/magpie/view/owners/log");

      assertThat(member.directory().claim("log", 1).get()).isFalse();
      await("it is told to stop", member.evicted()::isDone);
      assertThat(member.evicted().get()).hasMessageContaining("erase nothing");
    }
  }

  /** It would ignore each new owner, drain or region until the versions had caught up. */
  @ParameterizedTest
  @ValueSource(strings = {"owner", "guidance", "regions"})
  void aNodeThatOnlyWatchesStopsIfItRemembersWhatTheMetadataHasLost(String lost) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      cluster.start("n");
      Metadata watcher = cluster.node("n").join();
      cluster.stop("v0");
      Path backup = cluster.backUp("v0");
      cluster.start("v0");
      Metadata writer = cluster.node("v0").join();
      switch (lost) {
        case "owner" -> writer.directory().claim("log", 0).get();
        case "guidance" -> writer.directory().amend(old -> old.withDrainOf("n")).get();
        default -> writer.regions().register(List.of("eu"), RetryInfo.NO_TOKEN, 1).get();
      }
      await(
          "it has heard",
          () ->
              watcher.directory().view().owners().containsKey("log")
                  || watcher.directory().view().guidance().isDraining("n")
                  || watcher.regions().knowsAll(List.of("eu")));
      assertThat(watcher.evicted()).isNotDone();

      cluster.stop("v0");
      Rig.copy(backup, cluster.dataDir("v0"));
      cluster.start("v0");
      await("it is told to stop", watcher.evicted()::isDone);
      assertThat(watcher.evicted().get()).hasMessageContaining("erase nothing");
    }
  }

  /** The node was removed, and joined again with an empty disk, which has held copies since. */
  @Test
  void aNodeThatJoinedAgainAfterTheRemovalWhichOlderMetadataShowsIsNotTakenForRemoved()
      throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 1).found()) {
      // It confirms the single voter while the other is away.
      cluster.start("m", "n");
      cluster.node("m").join();
      cluster.node("n").join();
      cluster.stop("n");
      cluster.node("v0").join().directory().expel("n").get();
      cluster.stopAll();
      Path backup = cluster.backUp("v0");
      Rig.delete(cluster.dataDir("n"));
      cluster.start("v0", "m", "n");
      cluster.node("n").join();
      cluster.stop("n", "m", "v0");
      Rig.copy(backup, cluster.dataDir("v0"));
      cluster.start("v0", "m", "n");

      assertThatCode(cluster.node("n")::join).doesNotThrowAnyException();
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

  /** Gives the command once, when both voters that are left are up. */
  private static void giveUpV1(VoterCluster cluster) throws Exception {
    for (String voter : List.of("v0", "v2")) {
      await(
          "it is up",
          () -> VoterRequests.hasDatabase(cluster.endpoint(voter), cluster.node("v0").peers).get());
    }
    assertThat(VoterRequests.goOnWithout("v1", cluster.rig.voters, cluster.node("v0").peers).get())
        .containsExactly("v0", "v2");
  }

  private static void crashWhenOnlyV1AndTheLeaverV2HaveTheHandover(VoterCluster cluster)
      throws Exception {
    cluster.write("v2", 5);
    cluster.stopAll();
    Path lagging = cluster.backUp("v0");
    cluster.restart(FOUNDERS);
    cluster.handOver("v2", "x");
    cluster.awaitNoted("v2", "x");
    cluster.stopAll();
    Rig.copy(lagging, cluster.dataDir("v0"));
    Rig.delete(cluster.dataDir("x"));
  }

  /** The disk of v0 is put back, as if it had lagged. */
  private static void stopAllButTheLeaverV2BeforeItsHeirHasADatabase(VoterCluster cluster)
      throws Exception {
    cluster.stopAll();
    Path lagging = cluster.backUp("v0");
    cluster.restart(FOUNDERS);
    cluster.write("v2", 5);
    cluster.assertNothingLost("v2");
    cluster.start("x");
    VoterCluster.Node heir = cluster.node("x");
    heir.join();
    Path inTheWay = Files.createFile(cluster.dataDir("x").resolve("voter-1"));
    await(
        "the heir has the seat",
        () -> heir.hasSeat() || heir.askToReplace("v2").handle((now, no) -> no == null).get());
    cluster.awaitNoted("x", "x");
    // The leaver must have logged the handover before it hears of it.
    cluster.tryToWrite(cluster.node("v2"));
    cluster.node("v2").join();
    await(
        "the leaver has left",
        () -> !VoterRequests.hasDatabase(cluster.endpoint("v2"), heir.peers).get());
    cluster.stop("x", "v0", "v1");
    Files.delete(inTheWay);
    Rig.copy(lagging, cluster.dataDir("v0"));
  }

  /** The node has joined the new cluster, and crashes before it has saved that one's seats. */
  @Test
  void anEarlierClustersNoteLeavesNoSeatsInTheDataFolder() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.handOver("v0", "x");
      cluster.awaitNoted("v0", "x");
      cluster.stopAll();
      Path note = cluster.retirement("v0");
      Path spare = Files.move(note, dir.resolve("spare"));
      for (String node : List.of("v0", "v1", "v2", "x")) {
        Rig.delete(cluster.dataDir(node));
      }
      cluster.found().stopAll();
      Path joined = cluster.backUp("v0");
      Rig.delete(cluster.dataDir("v0"));
      Files.move(spare, note);

      cluster.start("v0");
      await("it has searched", () -> !cluster.node("v0").seatKeeper.votersWaitFor().isEmpty());
      cluster.stop("v0");
      Files.createDirectories(cluster.dataDir("v0"));
      Files.copy(joined.resolve("identity"), cluster.dataDir("v0").resolve("identity"));

      cluster.restart(FOUNDERS);
    }
  }

  @Test
  void anEarlierClustersNoteKeepsNoVoterOut() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.handOver("v0", "x");
      Path note = cluster.retirement("v0");
      Rig.await("v0 has its note", () -> Files.exists(note));
      cluster.stopAll();
      Path spare = Files.move(note, dir.resolve("spare"));
      for (String node : List.of("v0", "v1", "v2", "x")) {
        Rig.delete(cluster.dataDir(node));
      }
      cluster.found();
      cluster.stop("v0");
      Rig.delete(cluster.dataDir("v0"));
      Files.move(spare, note);

      cluster.start("v0");
      cluster.node("v0").join();
      Path epoch = cluster.dataDir("v0").resolve("voter/version-2/currentEpoch");
      Rig.await("v0 has a database", () -> Files.exists(epoch));
      cluster.awaitServing("v0", "v1", "v2");
      cluster.restart("v0", "v1", "v2");
      cluster.stop("v1");
      cluster.write("v2", 5);
    }
  }

  @Test
  void anEarlierClustersNoteKeepsNoVoterOutIfTheNewClusterHasPassedOnAnotherSeat()
      throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      Path spare = foundAnewAfterAHandover(cluster);
      cluster.handOver("v1", "y");
      cluster.stop("v0");
      Rig.delete(cluster.dataDir("v0"));
      Files.move(spare, cluster.retirement("v0"));

      cluster.start("v0");
      Rig.await(
          "v0 has heard of y before it joins",
          () -> cluster.node("v0").seatKeeper.servers().contains(cluster.endpoint("y")));
      cluster.node("v0").join();
      Path epoch = cluster.dataDir("v0").resolve("voter/version-2/currentEpoch");
      Rig.await("v0 has a database", () -> Files.exists(epoch));
      cluster.awaitServing("v0", "y", "v2");
    }
  }

  @Test
  void anEarlierClustersNoteDoesNotKeepOutAVoterThatTheOthersWaitFor() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      Path spare = foundAnewAfterAHandover(cluster);
      cluster.stop("v0", "v1");
      Rig.delete(cluster.dataDir("v0"));
      Files.move(spare, cluster.retirement("v0"));

      cluster.start("v0", "v1");
      cluster.awaitServing("v0", "v1", "v2");
    }
  }

  /** Returns where the note lies that v0 wrote in the earlier cluster. */
  private Path foundAnewAfterAHandover(VoterCluster cluster) throws Exception {
    cluster.handOver("v0", "x");
    Path note = cluster.retirement("v0");
    Rig.await("v0 has its note", () -> Files.exists(note));
    cluster.stopAll();
    Path spare = Files.move(note, dir.resolve("spare"));
    for (String node : List.of("v0", "v1", "v2", "x")) {
      Rig.delete(cluster.dataDir(node));
    }
    cluster.found();
    return spare;
  }

  private static void retireTheFounders(VoterCluster cluster) throws Exception {
    for (int seat = 0; seat < FOUNDERS.length; seat++) {
      cluster.handOver(FOUNDERS[seat], HEIRS[seat]);
    }
  }

  private void assertRetiredFoundersWaitForTheCluster(boolean fromBackups) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      String clusterId = cluster.node("v0").join().clusterId();
      putBackRetiredFounders(cluster, fromBackups);
      cluster.start(FOUNDERS);
      for (String founder : FOUNDERS) {
        cluster.awaitWaiting(founder, "waits for an operator");
      }

      cluster.start(HEIRS);
      assertThat(cluster.node("v0").join().clusterId()).isEqualTo(clusterId);
      cluster.assertNothingLost(HEIRS);
    }
  }

  /** Their whole machines are new, or from before the handovers. The real voters are down. */
  private static void startRetiredFoundersAlone(VoterCluster cluster, boolean fromBackups)
      throws Exception {
    putBackRetiredFounders(cluster, fromBackups);
    loseTheNotes(cluster);
    cluster.start(FOUNDERS);
  }

  private static void loseTheNotes(VoterCluster cluster) throws IOException {
    for (String founder : FOUNDERS) {
      Rig.delete(cluster.retirement(founder));
    }
  }

  /** Leaves all stopped, and the founders' data folders empty or from before the handovers. */
  private static void putBackRetiredFounders(VoterCluster cluster, boolean fromBackups)
      throws Exception {
    Map<String, Path> backups = new HashMap<>();
    cluster.stopAll();
    for (String founder : FOUNDERS) {
      backups.put(founder, cluster.backUp(founder));
    }
    cluster.restart(FOUNDERS);
    retireTheFounders(cluster);
    cluster.write(HEIRS[0], 5);
    for (String heir : HEIRS) {
      cluster.awaitNoted(heir, HEIRS[2]);
    }
    for (int seat = 0; seat < FOUNDERS.length; seat++) {
      cluster.awaitNoted(FOUNDERS[seat], HEIRS[seat]);
    }
    cluster.stopAll();
    for (Map.Entry<String, Path> backup : backups.entrySet()) {
      Rig.delete(cluster.dataDir(backup.getKey()));
      if (fromBackups) {
        Rig.copy(backup.getValue(), cluster.dataDir(backup.getKey()));
      }
    }
  }
}
