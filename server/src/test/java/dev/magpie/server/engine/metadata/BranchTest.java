package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.engine.metadata.voter.StoredNotes;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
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
  // A node that has not joined asks all that it lists for their seats once a second.
  private static final long SEARCH_MS = 1500;
  private static final long CUT_MS = 5500;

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

  /** A node with an empty data folder lists an address that is now a voter's of this cluster. */
  @Test
  void theGiveUpOfAnotherClusterVouchesForNoVoterOfThisOne() throws Exception {
    cluster.found().stopAll();
    cluster.start("v0", "stranger");
    List<Endpoint> theirs = List.of(cluster.endpoint("v0"), Rig.endpoint("v1"), Rig.endpoint("v2"));
    cluster.awaitWaiting("v0", "cannot know that its disk is current");

    assertThat(VoterRequests.goOnWithout("v2", theirs, cluster.node("stranger").peers).get())
        .isEmpty();
    assertThat(
            VoterRequests.goOnWithout("v2", cluster.rig.voters, cluster.node("stranger").peers)
                .get())
        .containsExactly("v0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDiskOfARestoreDrillIsKeptOut(boolean withAHandover) throws Exception {
    assertKeptOut(diskFromADrill(withAHandover));
  }

  @Test
  void theDiskOfADrillBesideAStoppedClusterIsNotFollowed() throws Throwable {
    giveV2TheDiskOfADrillBesideAStoppedCluster(
        () -> {
          cluster.restart(ALL);
          cluster.awaitAttendance("v2");
        });

    cluster.start(ALL);
    for (String voter : ALL) {
      cluster.awaitWaiting(voter, "v0, v1 went back in time");
    }

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }

  @Test
  void theDiskOfADrillWithTwoVotersOnOtherMachinesIsNotFollowed() throws Exception {
    cluster.found().write("v0", 5);
    cluster.awaitAttendance("v2");
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      Rig.copy(cluster.dataDir("v1"), drill.dataDir("v1"));
      Rig.copy(cluster.dataDir("v2"), drill.dataDir("v2"));
      drill.start("v1", "v2");
      drill.overrule("v1", "v2");
      drill.awaitServing("v1", "v2");
      drill.awaitAttendance("v2", "voter", 1);
      drill.stopAll();
      Rig.copy(drill.dataDir("v2"), cluster.dataDir("v2"));
    }

    cluster.start(ALL);
    for (String voter : ALL) {
      cluster.awaitWaiting(voter, "v1 went back in time");
    }

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }

  /** This drill runs on the cluster's own machines. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDiskOfADrillWithTwoVotersIsNotFollowed(boolean realVotersHadBegunAnElection)
      throws Throwable {
    giveV2TheDiskOfADrillBesideAStoppedCluster(
        () -> {
          cluster.start("v1", "v2");
          cluster.overrule("v1", "v2");
          cluster.awaitServing("v1", "v2");
          if (realVotersHadBegunAnElection) {
            cluster.awaitAttendance("v2", "voter", 1);
          }
        });
    if (realVotersHadBegunAnElection) {
      for (String voter : List.of("v0", "v1")) {
        Files.writeString(cluster.files(voter, "acceptedEpoch").get(0), "99");
      }
    }

    cluster.start(ALL);
    cluster.awaitWaiting("v2", "went back in time");

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }

  /** It has written, but has not yet noted whom it has seen. */
  @Test
  void theDiskOfADrillWhichRanForAMomentIsNotFollowed() throws Throwable {
    giveV2TheDiskOfADrillBesideAStoppedCluster(
        () -> {
          cluster.restart(ALL);
          cluster.writeInACopy("v2");
        });
    StoredNotes.keepOnlyTheAdmission(cluster.dataDir("v2"));

    cluster.start(ALL);
    cluster.awaitWaiting("v2", "v0, v1 went back in time");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatWasGivenUpHelpsToMendADiskThatIsEmptyOrFromAfterThat(boolean empty)
      throws Exception {
    cluster.found().stopAll();
    cluster.start("v1", "v2");
    cluster.overrule("v1", "v2");
    cluster.write("v1", 1);
    cluster.stop("v1");
    Path old = cluster.backUp("v1");
    cluster.start("v1");
    cluster.overrule("v1");
    cluster.write("v2", 5);
    cluster.stopAll();
    Rig.delete(cluster.dataDir("v1"));
    if (!empty) {
      Rig.copy(old, cluster.dataDir("v1"));
    }

    cluster.start(ALL);
    cluster.assertNothingLost(ALL);
  }

  /**
   * The files are those of {@link #theDiskOfADrillWithTwoVotersIsNotFollowed}, but here v2 is
   * right.
   */
  @Test
  @ExpectedToFail(
      value = "The disk of v2 might be from a drill with two voters",
      withExceptions = AssertionError.class)
  void aVoterThatWasGivenUpHelpsToMendADiskFromBeforeThat() throws Exception {
    cluster.found().stopAll();
    Path old = cluster.backUp("v1");
    cluster.start("v1", "v2");
    cluster.overrule("v1", "v2");
    cluster.write("v2", 5);
    cluster.stopAll();
    Rig.copy(old, cluster.dataDir("v1"));

    cluster.start(ALL);
    assertThat(cluster.servesUnless("v2", "v0, v1 went back in time")).isTrue();
    cluster.assertNothingLost(ALL);
  }

  @Test
  void aDrillThatRanForAMomentIsNotFollowedAfterARealElectionThatCameToNothing() throws Throwable {
    giveV2TheDiskOfADrillBesideAStoppedCluster(
        () -> {
          cluster.restart(ALL);
          cluster.writeInACopy("v2");
        });
    StoredNotes.keepOnlyTheAdmission(cluster.dataDir("v2"));
    StoredNotes.promise(cluster.dataDir("v0"), 99);

    cluster.start(ALL);
    cluster.awaitWaiting("v2", "went back in time");
  }

  /** The drill leaves v0 out, and passes its seat on. Of the real voters, only v0 is up. */
  @Test
  void aHandoverInADrillUnseatsNoRealVoter() throws Exception {
    cluster.found().write("v0", 5);
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      Rig.copy(cluster.backUp("v1"), drill.dataDir("v1"));
      Rig.copy(cluster.backUp("v2"), drill.dataDir("v2"));
      Rig.copy(cluster.backUp("v0"), drill.dataDir("v0"));
      drill.start(ALL);
      drill.awaitServing(ALL);
      drill.handOver("v0", "x");
      drill.stop("v0");
      cluster.start("v0");
      VoterCluster.Node real = cluster.node("v0");
      await("v0 is up", () -> VoterRequests.hasDatabase(cluster.endpoint("v0"), real.peers).get());

      // Each leader of the drill tells v0 who votes now, and v0 believes the second.
      String[] seated = {"v2", "v1", "x"};
      for (int round = 0; round < 9 && real.hasSeat(); round++) {
        drill.start(seated);
        drill.awaitServing(seated);
        for (String voter : seated) {
          drill.node(voter).join();
        }
        Thread.sleep(SEARCH_MS);
        drill.stop(seated[round % seated.length]);
        Thread.sleep(SEARCH_MS);
      }
      assertThat(real.hasSeat()).isTrue();
    }
  }

  /** The real v0 had passed its seat on before the copy was made, and has run ever since. */
  @Test
  void aHandoverInADrillDoesNotMisleadARetiredFounder() throws Exception {
    String[] seated = {"v1", "v2", "x"};
    cluster.found().handOver("v0", "x");
    for (String voter : seated) {
      cluster.awaitNoted(voter, "x");
    }
    cluster.stop(seated);
    long stopMs = RunningTime.nowMs();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      startCopies(drill, seated);
      drill.handOver("x", "y");
      await("v0 has long heard no real voter", () -> RunningTime.nowMs() - stopMs > CUT_MS);

      assertKnowsOnlyRealVoters("v0");
    }
  }

  /** The copy's disks have the real address of x, whose seat stays its own in the drill. */
  @Test
  void aHandoverInADrillOfFiveVotersDoesNotMisleadARealHeirThatItLeavesOut() throws Exception {
    String[] copied = {"z", "v2", "v3", "v4"};
    cluster = new VoterCluster(dir.resolve("real"), 5);
    cluster.found().handOver("v0", "x");
    cluster.handOver("v1", "z");
    for (String node : List.of("x", "z", "v2", "v3", "v4")) {
      cluster.awaitNoted(node, "z");
    }
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 5)) {
      startCopies(drill, copied);
      drill.handOver("v2", "y");
      cluster.start("x");
      await(
          "x is up",
          () -> VoterRequests.hasDatabase(cluster.endpoint("x"), cluster.node("x").peers).get());

      assertKnowsOnlyRealVoters("x");
    }
  }

  /** No address in its configurations is left over for v3 and v4, and no seat has moved before. */
  @Test
  void aHandoverInADrillThatListsOnlyThreeOfFiveMisleadsNoRealVoter() throws Exception {
    cluster = new VoterCluster(dir.resolve("real"), 5);
    cluster.found().stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      for (String voter : ALL) {
        Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
      }
      drill.start(ALL);
      drill.overrule(ALL);
      drill.awaitServing(ALL);
      for (String voter : ALL) {
        drill.node(voter).join();
      }
      drill.handOver("v3", "y");
      cluster.start("v4");
      await(
          "v4 is up",
          () -> VoterRequests.hasDatabase(cluster.endpoint("v4"), cluster.node("v4").peers).get());

      assertKnowsOnlyRealVoters("v4");
      assertThat(drill.node("v0").seatKeeper.seating().holders())
          .doesNotContain(cluster.endpoint("v4"));
    }
  }

  @Test
  void aRealVoterDoesNotTakeItsSeatsFromTheDiskOfADrill() throws Throwable {
    giveV2TheDiskOfADrillInWhichXReplacedV0();

    cluster.start(ALL);
    await(
        "v2 has its database",
        () -> VoterRequests.hasDatabase(cluster.endpoint("v2"), cluster.node("v2").peers).get());
    Thread.sleep(2 * SEARCH_MS);
    assertThat(cluster.node("v0").hasSeat()).isTrue();
  }

  /** The real x has an empty disk, and believes the drill's that it is an heir. */
  @Test
  void theClusterGoesOnOnceTheDiskOfADrillIsErased() throws Throwable {
    giveV2TheDiskOfADrillInWhichXReplacedV0();
    Rig.delete(cluster.dataDir("x"));
    cluster.start("v2", "x");
    cluster.awaitNoted("x", "x");
    cluster.start(ALL);
    cluster.awaitWaiting("v0", "went back in time");

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    await("x has given the seat back", () -> !cluster.node("x").hasSeat());
    cluster.assertNothingLost(ALL);
  }

  @Test
  void theHeirOfSuchADrillIsNeitherBelievedNorIgnored() throws Throwable {
    cluster.found().start("x");
    cluster.node("x").join();
    cluster.stopAll();
    List<Path> backups = new ArrayList<>();
    for (String voter : ALL) {
      backups.add(cluster.backUp(voter));
    }
    cluster.restart(ALL);
    cluster.handOver("v0", "x");
    cluster.awaitAttendance("x", "voter-1", 2);
    cluster.stopAll();
    for (int voter = 0; voter < ALL.length; voter++) {
      Rig.copy(backups.get(voter), cluster.dataDir(ALL[voter]));
    }
    Rig.delete(cluster.retirement("v0"));
    cluster.start("x");
    await(
        "x is up",
        () -> VoterRequests.hasDatabase(cluster.endpoint("x"), cluster.node("x").peers).get());

    cluster.start(ALL);
    cluster.awaitWaiting("v1", "says that a seat has passed on");
    assertThat(cluster.node("v1").seatKeeper.seating().isVoter("v0")).isTrue();
    cluster.stop("x");
    cluster.assertNothingLost(ALL);
  }

  /** One old disk must still heal without an operator. */
  @Test
  void aVoterWhoseDiskIsFromBeforeAHandoverBelievesTwoOthers() throws Exception {
    cluster.found().stopAll();
    Path old = cluster.backUp("v1");
    cluster.restart(ALL);
    cluster.handOver("v0", "x");
    cluster.write("x", 5);
    cluster.awaitAttendance("x", "voter-1", 2);
    cluster.awaitNoted("v2", "x");
    cluster.stopAll();
    Rig.copy(old, cluster.dataDir("v1"));

    cluster.start("v1", "v2", "x");
    cluster.assertNothingLost("v1", "v2", "x");
  }

  @Test
  void aNodeWithoutAVoteDoesNotPassOnTheSeatsOfADrill() throws Exception {
    Path seats = diskFromADrill(true).resolve("voters");
    Files.copy(seats, Files.createDirectories(cluster.dataDir("n")).resolve("voters"));
    cluster.start("n");

    Thread.sleep(SEARCH_MS);
    assertThat(cluster.node("v0").hasSeat()).isTrue();
    cluster.assertNothingLost(ALL);
  }

  @Test
  void aVoterWhoseDatabaseAloneWasErasedDoesNotPassOnTheSeatsOfADrill() throws Exception {
    Path seats = diskFromADrill(true).resolve("voters");
    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    Files.copy(seats, Files.createDirectories(cluster.dataDir("v2")).resolve("voters"));
    cluster.start("v2");

    cluster.awaitWaiting("v2", "1 more of the voters x");
    assertThat(cluster.node("v1").seatKeeper.seating().isVoter("v0")).isTrue();
    cluster.assertNothingLost("v0", "v1");
  }

  @Test
  void theHeirOfADrillGivesItsSeatBackBeforeItServes() throws Exception {
    Path seats = diskFromADrill(true).resolve("voters");
    Rig.delete(cluster.dataDir("x"));
    Files.copy(seats, Files.createDirectories(cluster.dataDir("x")).resolve("voters"));
    cluster.stop("v0");
    cluster.start("x");

    await("it has decided", () -> !cluster.node("x").hasSeat() || cluster.node("x").serves());
    assertThat(cluster.node("x").hasSeat()).isFalse();
    cluster.start("v0");
    cluster.assertNothingLost(ALL);
  }

  @Test
  void aNodeDoesNotTakeTheSeatsOfADrillFromAVoterThatIsKeptOut() throws Exception {
    Path drill = diskFromADrill(true);
    cluster.stop("v2");
    Rig.copy(drill, cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.awaitWaiting("v2", CONFLICT);
    cluster.start("n");

    Thread.sleep(SEARCH_MS);
    assertThat(cluster.node("n").seatKeeper.seating().isVoter("v0")).isTrue();
    cluster.assertNothingLost("v0", "v1");
  }

  /** v1 has been down since before the copy was made, so it conflicts with neither side. */
  @Test
  void aLaggingVoterDoesNotPassOnTheSeatsOfADrill() throws Exception {
    cluster.found().stopAll();
    List<Path> backups = new ArrayList<>();
    for (String voter : ALL) {
      backups.add(cluster.backUp(voter));
    }
    cluster.restart(ALL);
    cluster.handOver("v0", "x");
    cluster.awaitNoted("v2", "x");
    cluster.stopAll();
    Path drill = cluster.backUp("v2");
    Rig.delete(cluster.retirement("v0"));
    for (int voter = 0; voter < ALL.length; voter++) {
      Rig.copy(backups.get(voter), cluster.dataDir(ALL[voter]));
    }
    cluster.start("v0", "v2");
    cluster.overrule("v0", "v2");
    cluster.write("v0", 20);
    cluster.stop("v2");
    Rig.copy(drill, cluster.dataDir("v2"));
    // Or v1 would not believe the drill's disk in the first place.
    cluster.forgetAttendance("v2");

    cluster.start("v2", "v1");
    cluster.awaitNoted("v1", "x");
    Thread.sleep(SEARCH_MS);
    assertThat(cluster.node("v0").hasSeat()).isTrue();
  }

  /** The copies list only each other, but their files of seats have the real heir's address. */
  @Test
  void aDrillAtOtherAddressesDoesNotTakeTheSeatsOfTheRunningCluster() throws Exception {
    String[] seated = {"v1", "v2", "x"};
    cluster.found().handOver("v0", "x");
    for (String voter : seated) {
      cluster.awaitNoted(voter, "x");
    }
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      for (String voter : seated) {
        Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
      }
      cluster.restart(seated);
      cluster.write("x", 20);

      for (String voter : seated) {
        drill.startListing(voter, seated);
      }
      drill.awaitServing(seated);
      for (String voter : seated) {
        assertThat(cluster.node(voter).seatKeeper.seating().holders())
            .allMatch(holder -> holder.equals(cluster.endpoint(holder.id())));
      }
      cluster.assertNothingLost(seated);
    }
  }

  /** An empty voter may replace a live one, but this one keeps company with a copy of v2. */
  @Test
  void aDrillInWhichAVoterStartsEmptyDoesNotTakeTheSeatsOfTheRunningCluster() throws Exception {
    String[] seated = {"v1", "v2", "x"};
    cluster.found().handOver("v0", "x");
    for (String voter : seated) {
      cluster.awaitNoted(voter, "x");
    }
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      cluster.stopAll();
      Rig.copy(cluster.dataDir("v2"), drill.dataDir("v2"));
      cluster.restart(seated);
      drill.startListing("v1", seated);
      drill.startListing("v2", seated);

      Seating real = cluster.node("x").seatKeeper.seating();
      long endNanos = System.nanoTime() + 20 * SEARCH_MS * 1_000_000;
      await(
          "the copy has had its chance",
          () -> !real.holders().contains(cluster.endpoint("v2")) || System.nanoTime() > endNanos);
      assertThat(real.holders()).contains(cluster.endpoint("v2"), cluster.endpoint("v1"));
      cluster.assertNothingLost(seated);
    }
  }

  /** The copy of v1 has the real x on its disk, and would look like v1 at a new address. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrillDoesNotTakeTheSeatOfAVoterThatIsDown(boolean startsEmpty) throws Exception {
    String[] seated = {"v1", "v2", "x"};
    cluster.found().handOver("v0", "x");
    for (String voter : seated) {
      cluster.awaitNoted(voter, "x");
    }
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      for (String voter : seated) {
        Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
      }
      if (startsEmpty) {
        Rig.delete(drill.dataDir("v1").resolve("voter"));
      }
      cluster.restart(seated);
      cluster.write("x", 20);
      cluster.stop("v1");

      VoterCluster.Node copy = drill.startListing("v1", seated);
      drill.awaitWaiting("v1", "unless this is a copy");
      assertThat(copy.seatKeeper.servers()).doesNotContain(cluster.endpoint("x"));
      drill.startListing("v2", seated);
      drill.startListing("x", seated);
      drill.awaitServing(seated);

      for (String voter : List.of("v2", "x")) {
        assertThat(cluster.node(voter).seatKeeper.seating().holders())
            .allMatch(holder -> holder.equals(cluster.endpoint(holder.id())));
      }
      cluster.start("v1");
      cluster.assertNothingLost(seated);
    }
  }

  /** The real configurations still list that machine, and x is the only real voter that is up. */
  @Test
  void aDrillOnTheMachineOfARetiredFounderDoesNotTakeTheSeatsOfTheRunningCluster()
      throws Exception {
    String[] seated = {"v1", "v2", "x"};
    cluster.found().handOver("v0", "x");
    for (String voter : seated) {
      cluster.awaitNoted(voter, "x");
    }
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      drill.moveTo("v2", cluster.endpoint("v0"));
      cluster.start("x");
      for (String voter : List.of("v1", "v2")) {
        Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
        drill.startListing(voter, seated);
      }

      Thread.sleep(2 * SEARCH_MS);
      assertThat(cluster.node("x").seatKeeper.seating().holders())
          .allMatch(holder -> holder.equals(cluster.endpoint(holder.id())));
    }
  }

  /** Its databases list the real x as a member, which has been given a seat since. */
  @Test
  void aDrillFromBeforeAHandoverDoesNotLookForTheRealHeir() throws Exception {
    cluster.found().start("x");
    cluster.node("x").join();
    cluster.write("v0", 1);
    cluster.assertNothingLost(ALL);
    cluster.stopAll();
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      for (String voter : ALL) {
        Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
      }
      cluster.restart(ALL);
      cluster.handOver("v0", "x");

      drill.start(ALL);
      await("v0 has decided", () -> drill.node("v0").serves() || !drill.node("v0").hasSeat());
      assertThat(drill.node("v0").hasSeat()).isTrue();
    }
  }

  @Test
  void aNodeOfADrillDoesNotUseTheRealMetadata() throws Exception {
    cluster.found().handOver("v0", "x");
    cluster.start("n");
    cluster.node("n").join();
    cluster.awaitNoted("n", "x");
    cluster.stop("n");
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      Rig.copy(cluster.dataDir("n"), drill.dataDir("n"));
      drill.start("n");

      drill.awaitWaiting("n", "unless this is a copy");
      assertThat(drill.node("n").seatKeeper.servers()).doesNotContain(cluster.endpoint("x"));
    }
    cluster.start("n");
    await("the real one does", () -> cluster.node("n").seatKeeper.servers().size() == 3);
  }

  /** Its second run is superseded by its first, and has the real n as a member. */
  @Test
  void aDrillThatIsRunTwiceStopsNoRealNode() throws Exception {
    cluster.found().start("n");
    Metadata real = cluster.node("n").join();
    cluster.assertNothingLost(ALL);
    cluster.stop(ALL);
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      startCopies(drill, ALL);
      drill.handOver("v1", "x");
      drill.handOver("v2", "y");
      drill.awaitNoted("y", "y");
      drill.write("y", 5);
      drill.stopAll();
      Rig.delete(drill.retirement("v1"));
      Rig.delete(drill.retirement("v2"));
      startCopies(drill, ALL);
      Metadata past = drill.node("v1").join();

      drill.start("x", "y");
      await("the drill has stopped", past.evicted()::isDone);
    }

    cluster.start(ALL);
    cluster.assertNothingLost(ALL);
    assertThat(real.evicted()).isNotDone();
    assertThat(cluster.files("n", "latest-voters"))
        .allSatisfy(note -> assertThat(note).content(ISO_8859_1).doesNotContain("\"y\""));
  }

  /** Each restarts with a name where there was a number, and the old address still reaches it. */
  @Test
  void aVoterWhoseHostGetsAnotherNameIsNotTakenForACopy() throws Exception {
    cluster.found().write("v0", 5);
    for (String voter : ALL) {
      cluster.stop(voter);
      cluster.rename(voter);
      cluster.start(voter);
      cluster.assertNothingLost(ALL);
    }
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
    VoterRequests.goOnWithout("v1", cluster.rig.voters, cluster.node("v0").peers).get();
    cluster.awaitServing("v0", "v2");
    cluster.start("v1");
    cluster.assertNothingLost(ALL);
  }

  /** v0 runs all along. An overrule stands in for the memory of v1, in which it is proven. */
  @Test
  void aMachineThatIsResumedFromASnapshotLosesNoWrite() throws Exception {
    cluster.found().restart(ALL);
    cluster.node("v1").peers.close();
    cluster.node("v2").peers.close();
    cluster.stop("v1", "v2");
    long cutMs = RunningTime.nowMs();
    try (VoterCluster beyondTheCut =
        new VoterCluster(Files.createDirectory(dir.resolve("beyond")), 3)) {
      Rig.copy(cluster.dataDir("v1"), beyondTheCut.dataDir("v1"));
      Rig.copy(cluster.dataDir("v2"), beyondTheCut.dataDir("v2"));
      beyondTheCut.start("v1", "v2");
      beyondTheCut.overrule("v1", "v2");
      beyondTheCut.write("v2", 20);
      beyondTheCut.stopAll();
      Rig.copy(beyondTheCut.dataDir("v2"), cluster.dataDir("v2"));
      // Real voters beyond a cut need no restart and no overrule.
      cluster.forgetAttendance("v2");
      cluster.expectWritesOf(beyondTheCut);
    }
    await("v0 has been cut off for a while", () -> RunningTime.nowMs() - cutMs > CUT_MS);

    cluster.start("v1");
    cluster.overrule("v1");
    Thread.sleep(SEARCH_MS);
    cluster.awaitWaiting("v0", "was out of touch");

    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }

  /** A term of the guarantees. {@link EvenVotersTest} has the remedy, which is a fourth voter. */
  @Test
  void oneOfThreeThatIsResumedBesideAFrozenOneLosesOnlyWhatBothMissed() throws Exception {
    cluster.found().write("v0", 5);
    resumeV1FromASnapshotBesideTheLaggingV0();

    cluster.allowLossOfLast(20);
    cluster.assertNothingLost("v0", "v1");
  }

  /** Among three, those two would be a quorum. All believe that they are proven. */
  @Test
  void aMachineThatIsResumedBesideOneThatWasFrozenLosesNoWriteAmongFive() throws Exception {
    cluster = new VoterCluster(dir.resolve("real"), 5);
    cluster.found().stopAll();
    Path snapshot = cluster.backUp("v1");
    cluster.restart("v0", "v1", "v2", "v3", "v4");
    cluster.stop("v0");
    cluster.write("v2", 20);
    cluster.stopAll();
    Rig.copy(snapshot, cluster.dataDir("v1"));
    cluster.start("v0", "v1");
    cluster.overrule("v0", "v1");
    cluster.awaitWaiting("v0", "has no quorum");

    cluster.start("v2", "v3");
    cluster.assertNothingLost("v0", "v1", "v2", "v3");
  }

  /** The copy still has the entries which say that the real nodes are up, and those say so too. */
  @Test
  void aDrillStartsFromASnapshotOfRunningNodes() throws Exception {
    cluster.found().write("v0", 5);
    try (VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      // Only then do the files stand still, so that they can be copied one by one.
      Thread.sleep(SEARCH_MS);
      startCopies(drill, ALL);

      drill.assertNothingLost(ALL);
      for (String voter : ALL) {
        assertThat(cluster.node(voter).join().evicted()).isNotDone();
      }
      cluster.assertNothingLost(ALL);
    }
  }

  private void startCopies(VoterCluster drill, String... voters) throws Exception {
    for (String voter : voters) {
      Rig.copy(cluster.dataDir(voter), drill.dataDir(voter));
    }
    drill.start(voters);
    drill.awaitServing(voters);
    for (String voter : voters) {
      drill.node(voter).join();
    }
  }

  private void assertKnowsOnlyRealVoters(String node) throws InterruptedException {
    Thread.sleep(SEARCH_MS);
    assertThat(cluster.node(node).seatKeeper.seating().holders())
        .allMatch(holder -> holder.equals(cluster.endpoint(holder.id())));
  }

  private void giveV2TheDiskOfADrillInWhichXReplacedV0() throws Throwable {
    giveV2TheDiskOfADrillBesideAStoppedCluster(
        () -> {
          cluster.restart(ALL);
          cluster.awaitAttendance("v2");
          cluster.handOver("v0", "x");
          cluster.writeInACopy("v2");
          cluster.awaitNoted("v2", "x");
        });
  }

  /** The drill's history continues the cluster's, so the two do not conflict. */
  private void giveV2TheDiskOfADrillBesideAStoppedCluster(Executable drill) throws Throwable {
    cluster.found().write("v0", 5);
    cluster.stopAll();
    Path first = cluster.backUp("v0");
    Path second = cluster.backUp("v1");
    drill.execute();
    cluster.stopAll();
    Rig.copy(first, cluster.dataDir("v0"));
    Rig.copy(second, cluster.dataDir("v1"));
    Rig.delete(cluster.retirement("v0"));
  }

  /** That of v2. The real cluster serves when this returns, and has gone on from the backups. */
  private Path diskFromADrill(boolean withAHandover) throws Exception {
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
      cluster.awaitNoted("v2", "x");
    }
    cluster.stopAll();
    // A real drill has machines of its own.
    Rig.delete(cluster.retirement("v0"));
    Path drill = cluster.backUp("v2");
    for (int voter = 0; voter < ALL.length; voter++) {
      Rig.copy(backups.get(voter), cluster.dataDir(ALL[voter]));
    }
    cluster.restart(ALL);
    cluster.write("v0", 20);
    return drill;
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
        () ->
            VoterRequests.overrule(cluster.rig.voters, cluster.node("v0").peers).get().size() == 2);
  }

  private void assertKeptOut(Path disk) throws Exception {
    cluster.stop("v2");
    Rig.copy(disk, cluster.dataDir("v2"));
    cluster.start("v2");

    cluster.awaitWaiting("v2", CONFLICT);
    Thread.sleep(SEARCH_MS);
    cluster.assertNothingLost("v0", "v1");
    assertThat(cluster.node("v2").seatKeeper.hasAnotherHistory()).isTrue();
    assertThat(cluster.node("v0").seatKeeper.hasAnotherHistory()).isFalse();

    cluster.stop("v2");
    Rig.delete(cluster.dataDir("v2"));
    cluster.start("v2");
    cluster.assertNothingLost(ALL);
  }
}
