package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Fingerprints.Print;
import dev.magpie.server.engine.metadata.voter.Standing.Position;
import dev.magpie.server.engine.metadata.voter.Standing.Term;
import dev.magpie.server.engine.metadata.voter.Witness.Sighting;
import dev.magpie.server.engine.metadata.voter.Witness.Testimony;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The races that real servers cannot be made to run on cue. We are voter 1, and lead epoch 7. */
@Tag("slow")
class GuardTest {
  private static final Position HERE = new Position(6, 100);
  private static final EpochHistory SERVED =
      new EpochHistory(3, List.of(new EpochHistory.Epoch(6, 0, 0, 0)), 6L << 32);
  private static final Term OURS = new Term(run(1), 7, HERE);
  private static final Testimony NOTHING = new Testimony(new Sighting(0, 0, 0), List.of(), 0);

  @TempDir Path dir;
  private final Map<Integer, Supplier<Standing>> answers = new HashMap<>();
  private EpochHistory ours = SERVED;
  private volatile long pausedMs;
  private long seenOutside;

  @Test
  void aBareQuorumLeadsOnlyIfAllOfItIsProven() throws Exception {
    Guard guard = guard(3);
    answers.put(2, () -> in(run(2), OURS, true));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));

    guard.prove();
    guard.awaitBackers(OURS);

    answers.put(2, () -> in(run(2), OURS, false));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));
  }

  @Test
  void aClockThatStepsForwardEndsTheProof() throws Exception {
    AtomicLong clockOffsetMs = new AtomicLong();
    Guard guard = new Guard(otherVoters(3), 500, clockOffsetMs::get);
    guard.prove();
    answers.put(2, () -> in(run(2), OURS, true));
    guard.awaitBackers(OURS);

    clockOffsetMs.set(60_000);
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));

    guard.proveAsOf(guard.now());
    guard.awaitBackers(OURS);
  }

  /**
   * Voter 3 leads. We have acknowledged its next write, which its own slow disk has not taken yet,
   * and are then resumed. It answers, logs the write, confirms it and crashes. Voter 2 never got
   * it.
   */
  @Test
  void aResumedVoterDoesNotLeadOnTheWordOfALeaderThatStillHadAWriteUnderWay() throws Exception {
    AtomicLong clockOffsetMs = new AtomicLong();
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500, clockOffsetMs::get);
    guard.prove();
    Term earlier = new Term(run(3), 6, HERE);
    answers.put(2, () -> in(run(2), earlier, true));
    answers.put(3, () -> in(run(3), earlier, true));

    clockOffsetMs.set(2000);
    assertThat(voters.hear(60_000, heard -> heard.size() == 2)).hasSize(2);

    answers.remove(3);
    answers.put(2, () -> in(run(2), OURS, true));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));
  }

  /** We have stayed in touch with voter 2 throughout, and nothing has gone back. */
  @Test
  @ExpectedToFail(
      value = "A step of the clock looks like a machine that was resumed from a snapshot",
      withExceptions = IOException.class)
  void aClockThatStepsJustBeforeTheLeaderCrashesStopsNoElection() throws Exception {
    AtomicLong clockOffsetMs = new AtomicLong();
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500, clockOffsetMs::get);
    guard.prove();
    Term earlier = new Term(run(3), 6, HERE);
    answers.put(2, () -> in(run(2), earlier, true));
    answers.put(3, () -> in(run(3), earlier, true));
    assertThat(voters.hear(60_000, heard -> heard.size() == 2)).hasSize(2);

    clockOffsetMs.set(2000);
    answers.remove(3);
    answers.put(2, () -> in(run(2), OURS, true));
    guard.awaitBackers(OURS);
  }

  /** Voter 3 has seen no more than we have, and goes down before it can promise anything. */
  @Test
  @ExpectedToFail(
      value = "After a pause, only an election with all three voters restores a proof",
      withExceptions = IOException.class)
  void aPausedVoterThatHasHeardAllOthersAgainNeedsOnlyAQuorum() throws Exception {
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500);
    guard.prove();
    Term earlier = new Term(run(2), 6, HERE);
    answers.put(2, () -> in(run(2), earlier, true));
    answers.put(3, () -> in(run(3), earlier, true));
    assertThat(voters.hear(60_000, heard -> heard.size() == 2)).hasSize(2);

    pausedMs = Witness.OUT_OF_TOUCH_MS + 1000;
    assertThat(voters.hear(60_000, heard -> heard.size() == 2)).hasSize(2);

    answers.remove(3);
    answers.put(2, () -> in(run(2), OURS, true));
    guard.awaitBackers(OURS);
  }

  @Test
  void amongFiveNeitherAPauseNorAClockStepBesideACrashStopsAnElection() throws Exception {
    AtomicLong clockOffsetMs = new AtomicLong();
    OtherVoters voters = otherVoters(5);
    Guard guard = new Guard(voters, 500, clockOffsetMs::get);
    guard.prove();
    List.of(2, 3, 4).forEach(voter -> answers.put(voter, () -> in(run(voter), OURS, true)));
    assertThat(voters.hear(60_000, heard -> heard.size() == 3)).hasSize(3);

    pausedMs = Witness.OUT_OF_TOUCH_MS + 1000;
    clockOffsetMs.set(2000);
    assertThat(guard.hasLapsed()).isTrue();
    guard.awaitBackers(OURS);
  }

  /**
   * One of the quorum may have gone back with its proof, and voter 4 have what it has forgotten.
   */
  @Test
  void aBareQuorumOfFiveYieldsToAVoterThatIsAhead() throws Exception {
    Guard guard = guard(5);
    guard.prove();
    answers.put(2, () -> in(run(2), OURS, true));
    answers.put(3, () -> in(run(3), OURS, true));
    guard.awaitBackers(OURS);

    answers.put(4, () -> in(run(4), new Term(run(1), 7, new Position(6, 101)), true));
    assertThatThrownBy(() -> guard.awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);

    answers.put(5, () -> in(run(5), OURS, false));
    guard.awaitBackers(OURS);
  }

  @Test
  void aLeaderIsNotFollowedWhileItLacksAWriteThatItHasSentUs() throws Exception {
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500);
    Term theirs = new Term(run(2), 7, HERE);
    Print before = new Print((7L << 32) + 1, 1);
    Print last = new Print(before.zxid() + 1, 2);
    Fingerprints log = new Fingerprints();
    log.replaceWith(List.of(before, last));
    voters.versions().standFor(log);
    answers.put(3, () -> in(run(3), theirs, true));

    for (Print forgetful : List.of(before, new Print(last.zxid(), 3))) {
      answers.put(2, () -> in(run(2), theirs, true, forgetful));
      assertThatIOException().isThrownBy(() -> guard.awaitCompany(run(1), 2, 7));
    }
    answers.put(2, () -> in(run(2), theirs, true, last));
    guard.awaitCompany(run(1), 2, 7);
  }

  /** Voter 3 has told us of a write, and is gone. Voter 2 must have had it, and has gone back. */
  @Test
  void aBareQuorumDoesNotGoOnWithoutAWriteThatOneOfItHasHeardOf() throws Exception {
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500);
    guard.prove();
    voters.witness().heard(voters.witness().ask(3), NOTHING, SERVED.committed() + 1);

    answers.put(2, () -> in(run(2), OURS, true));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));

    answers.put(2, () -> in(run(2), new Term(run(2), 7, HERE), true));
    assertThatIOException().isThrownBy(() -> guard.awaitCompany(run(1), 2, 7));
  }

  /** We were frozen, and voter 2 was resumed. Only the fourth machine knows that time went on. */
  @Test
  void aBareQuorumDoesNotGoOnWithoutAWriteThatANodeWithoutAVoteHasSeen() throws Exception {
    OtherVoters voters = otherVoters(3);
    Member fourth = new Member("n", "n", null, Set.of(), "", "n:1", "", Availability.READY);
    voters.standFor(new Fingerprints(), () -> List.of(fourth));
    Guard guard = new Guard(voters, 500);
    guard.prove();
    answers.put(2, () -> in(run(2), OURS, true));
    seenOutside = SERVED.committed();
    guard.awaitBackers(OURS);

    seenOutside++;
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));

    guard.vouch();
    guard.awaitBackers(OURS);
  }

  /** Two of the four have old disks, and the fifth is silent. */
  @Test
  void votersThatAllStartDoNotGoOnWithoutAWriteThatANodeWithoutAVoteHasSeen() throws Exception {
    OtherVoters voters = otherVoters(5);
    Member sixth = new Member("n", "n", null, Set.of(), "", "n:1", "", Availability.READY);
    voters.standFor(new Fingerprints(), () -> List.of(sixth));
    Guard guard = new Guard(voters, 500);
    List.of(2, 3, 4).forEach(voter -> answers.put(voter, () -> in(run(voter), OURS, false)));
    seenOutside = SERVED.committed();
    guard.awaitBackers(OURS);

    seenOutside++;
    assertThatThrownBy(() -> guard.awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);

    guard.vouch();
    guard.awaitBackers(OURS);
  }

  @Test
  void aLeaderThatWasOnceMissedDoesNotHideTheVoterThatIsAhead() throws Exception {
    OtherVoters others = otherVoters(5);
    WaitReason reason = new WaitReason(others, () -> false);

    reason.hearsEnough(others.bySeat().get(2L), false, List.of("v5"));

    assertThat(reason.text()).contains("quorum_port", "lacks writes that v5 has");
  }

  @Test
  void aProofOutlastsAFailedWriteOnlyIfTheFilesHaveNotGoneBack() {
    KeptProof proof = new KeptProof(run(1), new Guard.Moment(0, 0), SERVED, 100, 7);

    assertThat(proof.holdsFor(SERVED, 100, 7)).isTrue();
    assertThat(proof.holdsFor(SERVED, 99, 7)).isFalse();
    assertThat(proof.holdsFor(SERVED, 100, 6)).isFalse();
    assertThat(proof.holdsFor(SERVED.along(3, SERVED.chainThrough(OURS)), 100, 7)).isFalse();
    assertThat(proof.holdsFor(EpochHistory.EMPTY, 100, 7)).isFalse();
    assertThat(proof.holdsFor(historyUpTo(260, 0), 100, 260)).isFalse();
  }

  @Test
  void aVoterThatHasGoneBackSinceItsLastAnswerMakesNoBareQuorum() throws Exception {
    OtherVoters voters = otherVoters(3);
    Guard guard = new Guard(voters, 500);
    guard.prove();
    Testimony later = new Testimony(new Sighting(0, 0, 1), List.of(), 0);
    voters.witness().heard(voters.witness().ask(2), later, 0);

    answers.put(2, () -> in(run(2), OURS, true));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));
  }

  @Test
  void onlyAVoterIsBelievedWhenItSaysThatASeatHasMoved() throws Exception {
    OtherVoters voters = otherVoters(3);
    voters.seating().fixCount(3);
    List<Seat> real = voters.seating().seats();
    List<Seat> moved = Seating.with(real, 1, new Seat("v2", "drill", real.get(1).ports(), 0, 1));

    voters
        .learn(
            new Standing.Ask(
                null,
                moved,
                0,
                List.of(),
                EpochHistory.EMPTY,
                0,
                List.of(),
                Attendance.Notes.NONE,
                0,
                null))
        .get();
    assertThat(voters.seating().seats()).isEqualTo(real);

    voters
        .learn(
            new Standing.Ask(
                null,
                moved,
                0,
                List.of(run(2)),
                EpochHistory.EMPTY,
                0,
                List.of(),
                Attendance.Notes.NONE,
                0,
                null))
        .get();
    assertThat(voters.seating().seats()).isEqualTo(moved);
  }

  @Test
  void aVoterThatIsAheadIsNoBacker() throws Exception {
    answers.put(2, () -> in(run(2), OURS, false));
    answers.put(3, () -> in(run(3), new Term(run(1), 7, new Position(6, 101)), false));
    assertThatThrownBy(() -> guard(3).awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);

    answers.put(3, () -> in(run(3), new Term(run(1), 7, new Position(5, 999)), false));
    guard(3).awaitBackers(OURS);
  }

  @Test
  void anEpochThatAnOldDiskForgotIsNotUsedTwice() {
    answers.put(2, () -> in(run(2), OURS, false));
    answers.put(3, () -> in(run(3), new Term(run(3), 7, HERE), true));

    assertThatThrownBy(() -> guard(3).awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);
  }

  @Test
  void aPromiseFromBeforeARestartDoesNotCount() throws Exception {
    Guard guard = guard(5);
    guard.prove();
    AtomicBoolean restarted = new AtomicBoolean();
    answers.put(
        2,
        () ->
            restarted.getAndSet(true)
                ? new Standing(
                    2,
                    List.of(),
                    0,
                    null,
                    run(2),
                    List.of(run(2)),
                    true,
                    SERVED,
                    false,
                    6,
                    null,
                    NOTHING,
                    Attendance.Notes.NONE,
                    List.of(),
                    List.of())
                : in(run(2), OURS, true));
    answers.put(3, () -> in(run(3), OURS, true));

    assertThatIOException()
        .isThrownBy(() -> guard.awaitBackers(OURS))
        .withMessageContaining("withdrawn");
  }

  @Test
  void anUnprovenVoterDoesNotPropUpALeaderThatItMayHaveDeposed() throws Exception {
    Term theirs = new Term(run(2), 7, HERE);
    answers.put(2, () -> in(run(2), theirs, true));
    answers.put(3, () -> in(run(3), new Term(run(3), 8, HERE), true));
    assertThatIOException().isThrownBy(() -> guard(3).awaitCompany(run(1), 2, 7));

    answers.put(
        3,
        () ->
            new Standing(
                3,
                List.of(),
                0,
                null,
                run(3),
                List.of(run(3)),
                true,
                SERVED,
                true,
                8,
                theirs,
                NOTHING,
                Attendance.Notes.NONE,
                List.of(),
                List.of()));
    assertThatIOException().isThrownBy(() -> guard(3).awaitCompany(run(1), 2, 7));

    answers.put(3, () -> in(run(3), theirs, true));
    guard(3).awaitCompany(run(1), 2, 7);
  }

  @Test
  void aReplacedProcessIsNoBacker() throws Exception {
    Guard guard = guard(3);
    guard.prove();
    answers.put(2, () -> in(run(2), OURS, true));
    guard.awaitBackers(OURS);

    roster().learn(List.of(new VoterRun(2, 2, 0))).get();
    Guard afterARestart = guard(3);
    afterARestart.prove();
    assertThatIOException().isThrownBy(() -> afterARestart.awaitBackers(OURS));
  }

  @Test
  void aReplacedProcessNeitherLeadsNorFollows() throws Exception {
    Guard guard = guard(3);
    guard.prove();
    List<VoterRun> roster = List.of(new VoterRun(1, 2, 0), run(2));
    answers.put(
        2,
        () ->
            new Standing(
                2,
                List.of(),
                0,
                null,
                run(2),
                roster,
                true,
                SERVED,
                true,
                7,
                OURS,
                NOTHING,
                Attendance.Notes.NONE,
                List.of(),
                List.of()));
    assertThatIOException()
        .isThrownBy(() -> guard.awaitBackers(OURS))
        .withMessageContaining("another process");

    answers.put(2, () -> in(run(2), new Term(run(2), 7, HERE), true));
    assertThatIOException()
        .isThrownBy(() -> guard.awaitCompany(run(1), 2, 7))
        .withMessageContaining("another process");
  }

  @Test
  void aPromiseToOurForerunnerIsNoPromiseToUs() throws Exception {
    Guard guard = guard(3);
    answers.put(2, () -> in(run(2), OURS, true));
    answers.put(3, () -> in(run(3), OURS, true));

    assertThatIOException()
        .isThrownBy(() -> guard.awaitBackers(new Term(new VoterRun(1, 2, 0), 7, HERE)));
  }

  @Test
  void evenAProvenVoterFollowsOnlyALeaderThatHasHeardItsRun() throws Exception {
    Term theirs = new Term(run(2), 7, HERE);
    Guard guard = guard(3);
    guard.prove();
    answers.put(3, () -> in(run(3), theirs, true));
    assertThatIOException().isThrownBy(() -> guard.awaitCompany(run(1), 2, 7));

    answers.put(2, () -> in(run(2), theirs, true));
    guard.awaitCompany(run(1), 2, 7);
  }

  @Test
  void oneProcessAtTwoSeatsAddressesCountsOnce() {
    answers.put(2, () -> in(run(2), OURS, false));
    answers.put(3, () -> in(run(2), OURS, false));

    assertThatIOException().isThrownBy(() -> guard(3).awaitBackers(OURS));
  }

  /** A copy went on from epoch 1 for 300 elections. We and voter 2 are in the real epoch 6. */
  @Test
  void aChainThatHasForgottenAWholeQuorumsEpochsIsNotFollowed() throws Exception {
    assertThat(goneBackBesideEpoch300(1)).containsExactly("v1", "v2");
  }

  /** We were down while the others held those elections, and voter 2 was restored since. */
  @Test
  void aVoterThatWasAwayForThatLongIsNoSecondBadDisk() throws Exception {
    assertThat(goneBackBesideEpoch300(0)).containsExactly("v2");
  }

  /** As before, but voter 3 had already run through as many elections when we went down. */
  @Test
  @ExpectedToFail(
      value = "We have forgotten the admission of voter 3, so its chain might be that of a copy",
      withExceptions = AssertionError.class)
  void aVoterThatHasForgottenHowTheThirdWasLetInIsNoSecondBadDisk() throws Exception {
    ours = historyUpTo(300, 0);
    Standing ahead =
        third(
            historyUpTo(600, 0),
            new Attendance.Notes(
                List.of(new Attendance.Entry(2, 600)), new Attendance.Promise(2, 42), List.of()));

    assertThat(otherVoters(3).goneBack(Map.of("v2", in(run(2), OURS, false), "v3", ahead)))
        .containsExactly("v2");
  }

  @Test
  void aVoterThatHasNotedHowTheThirdWasLetInIsNoSecondBadDisk() throws Exception {
    ours = historyUpTo(300, 0);
    Standing ahead =
        third(
            historyUpTo(600, 0),
            new Attendance.Notes(
                List.of(new Attendance.Entry(2, 600)), new Attendance.Promise(2, 42), List.of()));

    Map<String, Standing> heard = Map.of("v2", in(run(2), OURS, false), "v3", ahead);
    assertThat(otherVoters(3).goneBack(heard)).as("never met").containsExactly("v1", "v2");

    OtherVoters beforeWeWentDown = otherVoters(3);
    answers.put(
        3,
        () ->
            third(
                ours, new Attendance.Notes(List.of(), ahead.attendance().admission(), List.of())));
    beforeWeWentDown.hear(60_000, now -> now.size() == 1);
    beforeWeWentDown.attendance().save();

    assertThat(otherVoters(3).goneBack(heard)).containsExactly("v2");
  }

  /** {@code mark}: that of voter 3's epochs. Ours have 0. */
  private List<String> goneBackBesideEpoch300(long mark) throws IOException {
    Standing ahead =
        third(
            historyUpTo(300, mark),
            new Attendance.Notes(
                List.of(new Attendance.Entry(2, 300)), new Attendance.Promise(2, mark), List.of()));
    return otherVoters(3).goneBack(Map.of("v2", in(run(2), OURS, false), "v3", ahead));
  }

  private static EpochHistory historyUpTo(long last, long mark) {
    List<EpochHistory.Epoch> chain = new ArrayList<>(List.of(new EpochHistory.Epoch(1, 0, 0, 0)));
    for (long epoch = last - 254; epoch <= last; epoch++) {
      chain.add(new EpochHistory.Epoch(epoch, mark, ((epoch - 1) << 32) + 1, 0));
    }
    return new EpochHistory(3, chain, last << 32);
  }

  /** All crashed as voter 3 began epoch 7. Voter 2 has no promise of it, and may be restored. */
  @Test
  void onlyAPromiseToThatVeryLeaderShowsThatAnAdmissionWasReal() throws Exception {
    Attendance.Promise admission = new Attendance.Promise(7, 42);
    Standing admitted = third(SERVED, new Attendance.Notes(List.of(), admission, List.of()));
    Map<String, Standing> heard = Map.of("v2", in(run(2), OURS, false), "v3", admitted);
    new Attendance(dir).promise(new Attendance.Promise(7, 43), 6);
    assertThat(otherVoters(3).goneBack(heard)).containsExactly("v1", "v2");

    new Attendance(dir).promise(admission, 6);
    new Attendance(dir).promise(new Attendance.Promise(8, 44), 6);
    assertThat(otherVoters(3).goneBack(heard)).isEmpty();
  }

  private static Standing third(EpochHistory history, Attendance.Notes notes) {
    return new Standing(
        3,
        List.of(),
        0,
        null,
        null,
        List.of(),
        true,
        history,
        false,
        history.lastEpoch(),
        null,
        NOTHING,
        notes,
        List.of(),
        List.of());
  }

  private static VoterRun run(long voter) {
    return new VoterRun(voter, 1, 0);
  }

  private Roster roster() throws IOException {
    return new Roster(dir, Runnable::run, voter -> {});
  }

  private static Standing in(VoterRun run, Term term, boolean proven, Print... prints) {
    return new Standing(
        run.voter(),
        List.of(),
        0,
        null,
        run,
        List.of(run),
        true,
        SERVED,
        proven,
        term.epoch(),
        term,
        NOTHING,
        Attendance.Notes.NONE,
        List.of(prints),
        List.of());
  }

  private Guard guard(int voters) throws IOException {
    return new Guard(otherVoters(voters), 500);
  }

  private OtherVoters otherVoters(int voters) throws IOException {
    StringBuilder toml = new StringBuilder("id = 'v1'\nmachine = 'm'\ndata_dir = 'd'\n");
    for (int voter = 1; voter <= voters; voter++) {
      toml.append("[[voters]]\nid = 'v%d'\nhost = '127.0.0.%d'\n".formatted(voter, voter));
    }
    NodeConfig config = NodeConfig.parse(toml.toString(), Path.of("."));
    return new OtherVoters(
        new Seating(config),
        1,
        new Script(),
        () -> ours,
        roster(),
        new Attendance(dir),
        () -> System.nanoTime() / 1_000_000 + pausedMs);
  }

  private final class Script implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      if (request instanceof Bystanders.Ask) {
        return CompletableFuture.completedFuture(
            request.replyType().cast(new Bystanders.Seen(seenOutside)));
      }
      Supplier<Standing> answer = answers.get(address.charAt(address.indexOf(':') - 1) - '0');
      return answer == null
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(request.replyType().cast(answer.get()));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
  }
}
