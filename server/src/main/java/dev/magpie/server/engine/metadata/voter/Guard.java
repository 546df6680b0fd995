package dev.magpie.server.engine.metadata.voter;

import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;

import dev.magpie.server.engine.metadata.voter.Standing.Term;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter whose disk may have gone back in time from tipping any quorum.
 *
 * <p>Nobody can tell such a disk from a good one, so every voter is unproven from its start until
 * it has caught up. At most one is really bad. A quorum of proven voters is therefore sound, and so
 * is any {@linkplain OtherVoters#cover cover} plus one, since it meets every quorum without the bad
 * one. Of four or six voters that is any quorum, so they depend on no proof.
 *
 * <p>A voter's earlier process may still be alive, and believe that it is proven. So only the
 * latest {@link VoterRun} of a voter is heard, and a run follows only a leader that knows it for
 * the latest.
 *
 * <p>A machine that is resumed from a snapshot goes back together with its proof. So a proof also
 * ends when the clock is set forward, and at each lapse of the {@link Witness}. And if it led, it
 * may have other writes than the rest at the same positions, which {@link LogVersions} finds.
 */
final class Guard {
  /** How long an opposed leader still hopes for enough backers among the rest. */
  private static final long OPPOSED_MS = 500;

  private static final long STEP_MS = 1000;

  private final OtherVoters otherVoters;
  private final LongSupplier clockOffsetMs;
  private final long limitMs;
  private volatile @Nullable Moment provenAt;
  private volatile boolean vouchedFor;

  /** {@code clockOffsetMs}: by how much the time of day was ahead of the elapsed time. */
  record Moment(long clockOffsetMs, long lapses) {}

  /** The term is given up because a voter has writes that its leader lacks. */
  static final class Opposed extends IOException {
    Opposed() {
      super("another voter is further ahead");
    }
  }

  Guard(OtherVoters otherVoters, long limitMs) {
    this(otherVoters, limitMs, () -> System.currentTimeMillis() - System.nanoTime() / 1_000_000);
  }

  /** {@code clockOffsetMs}: by how much the time of day is ahead of the elapsed time. */
  Guard(OtherVoters otherVoters, long limitMs, LongSupplier clockOffsetMs) {
    this.otherVoters = otherVoters;
    this.limitMs = limitMs;
    this.clockOffsetMs = clockOffsetMs;
  }

  boolean proven() {
    if (otherVoters.none() || vouchedFor) {
      return true;
    }
    Moment then = provenAt;
    Moment now = now();
    return then != null
        && now.lapses() == then.lapses()
        && now.clockOffsetMs() - then.clockOffsetMs() < STEP_MS;
  }

  /** Whether it has caught up since it opened its database, even if that proof has ended. */
  boolean hasProof() {
    return provenAt != null;
  }

  @Nullable Moment provenAt() {
    return provenAt;
  }

  /** Whether it was proven once, and is no longer. */
  boolean hasLapsed() {
    return hasProof() && !proven();
  }

  /** The voter has just caught up. */
  void prove() {
    otherVoters.witness().forgetCommitted();
    proveAsOf(now());
  }

  /** The voter has been up to date at some time since that moment. */
  void proveAsOf(Moment moment) {
    provenAt = moment;
    vouchedFor = false;
  }

  /** An operator's word counts as a proof until the voter has a real one. */
  void vouch() {
    otherVoters.witness().forgetCommitted();
    vouchedFor = true;
  }

  Moment now() {
    return new Moment(clockOffsetMs.getAsLong(), otherVoters.witness().lapses());
  }

  /**
   * Returns once a sound quorum has promised to follow this leader, and none of it is ahead. Until
   * then nobody may record the epoch as current, for that alone would win it the next election.
   */
  void awaitBackers(Term term) throws IOException, InterruptedException {
    CompletableFuture<Long> seenOutside = otherVoters.lastSeenByBystanders();
    Map<String, Standing> backers = awaitPromises(term);
    boolean certain = isPlusOne(backers) && provenAmong(backers, term) >= otherVoters.cover();
    long seen = certain || otherVoters.none() || vouchedFor ? 0 : seenOutside.join();
    otherVoters.witness().noteCommitted(seen);
    // One may have promised and come back with an old disk before the last one promised. It could
    // then have joined another leader, unseen by all. So each must still stand by its word.
    Map<String, Standing> again =
        otherVoters.hear(limitMs, now -> isSound(stillBacking(now, backers, term), term));
    Map<String, Standing> firm = stillBacking(again, backers, term);
    if (!isSound(firm, term)) {
      throw new IOException("a voter has withdrawn");
    }
    if (!term.from().reaches(seen) || (otherVoters.hasSpare() && isOutdone(firm, term))) {
      throw new Opposed();
    }
    requireLatest(term.leader());
    noteAdmission(term.leader(), term.epoch());
  }

  /**
   * Whether a further voter may have the only copy of a write, since two backers have bad disks. A
   * voter that was killed has not noted its last writes as committed, so all that it has logged
   * counts, unless the proven backers cover every quorum.
   */
  private boolean isOutdone(Map<String, Standing> backers, Term term) {
    boolean covered = provenAmong(backers, term) >= otherVoters.cover();
    Map<String, Standing> further = otherVoters.inTouch();
    further.keySet().removeAll(backers.keySet());
    return further.values().stream()
        .anyMatch(
            its ->
                !term.from().reaches(its.history().committed())
                    || (!covered && its.logged().isAfter(term.from())));
  }

  private Map<String, Standing> awaitPromises(Term term) throws IOException, InterruptedException {
    Map<String, Standing> heard = otherVoters.hear(OPPOSED_MS, now -> mayLead(now, term));
    if (!mayLead(heard, term) && !isOpposed(heard, term)) {
      heard = otherVoters.hear(limitMs, now -> mayLead(now, term) || isOpposed(now, term));
    }
    if (otherVoters.hasSpare() && mayLead(heard, term) && !isPlusOne(backers(heard, term))) {
      // A fourth voter would outvote one that has gone back, so it gets a moment to speak.
      Map<String, Standing> more =
          otherVoters.hear(OPPOSED_MS, now -> isPlusOne(backers(now, term)));
      if (isPlusOne(backers(more, term)) || isOpposed(more, term)) {
        heard = more;
      }
    }
    if (!mayLead(heard, term)) {
      throw isOpposed(heard, term) ? new Opposed() : new IOException("too few voters back us");
    }
    return backers(heard, term);
  }

  /**
   * Returns the leader's answer, once this run may follow it. We are connected by now, so from its
   * answer on, the leader hangs up on us when it hears of our replacement.
   *
   * <p>An unproven voter may have forgotten helping to depose this very leader, so a cover of the
   * others must also say that they have not. So they must if the leader seems to lack a committed
   * write.
   */
  Standing awaitCompany(VoterRun own, long leader, long epoch)
      throws IOException, InterruptedException {
    long committed = otherVoters.witness().committed();
    Map<String, Standing> heard =
        otherVoters.hear(
            limitMs,
            now ->
                company(now, leader, epoch, committed).isPresent()
                    || otherVoters.roster().isReplaced(own));
    requireLatest(own);
    Standing leading =
        company(heard, leader, epoch, committed)
            .orElseThrow(() -> new IOException("too few voters follow this leader"));
    noteAdmission(Objects.requireNonNull(leading.run()), epoch);
    return leading;
  }

  private Optional<Standing> company(
      Map<String, Standing> heard, long leader, long epoch, long committed) {
    VoterRun run = otherVoters.roster().latest(leader);
    List<Standing> bound =
        heard.values().stream()
            .filter(other -> run != null && isLatest(other) && other.isIn(run, epoch))
            .toList();
    // An admission needs a quorum's promises even after an overrule, ours among them.
    boolean trusted = proven() && (provenAt != null || bound.size() + 1 >= otherVoters.quorum());
    return bound.stream()
        .filter(other -> Objects.equals(other.run(), run))
        .filter(its -> bound.size() >= otherVoters.cover() || (trusted && its.holds(committed)))
        .filter(its -> !otherVoters.versions().differs(its) && remembers(its, epoch, committed))
        .findAny();
  }

  /** A leader that has not gone back soon has all that we know it to have sent in its epoch. */
  private boolean remembers(Standing leading, long epoch, long committed) {
    long last = otherVoters.versions().lastWrite();
    boolean lacksOurs =
        getEpochFromZxid(last) == epoch
            && leading.prints().stream().mapToLong(Fingerprints.Print::zxid).max().orElse(last)
                < last;
    return !lacksOurs && (getEpochFromZxid(committed) != epoch || leading.holds(committed));
  }

  /** Every voter of a copy of the cluster has to start there, and so its disk tells of that. */
  private void noteAdmission(VoterRun leader, long epoch) throws IOException {
    if (provenAt == null && !otherVoters.none()) {
      otherVoters.attendance().admit(new Attendance.Promise(epoch, leader.lot()));
    }
  }

  private void requireLatest(VoterRun own) throws IOException {
    if (otherVoters.roster().isReplaced(own)) {
      throw new IOException("another process has started as this voter");
    }
  }

  private boolean isLatest(Standing other) {
    return other.run() != null && !otherVoters.roster().isReplaced(other.run());
  }

  /** Whether these and this voter are a quorum, and meet every other without any unproven one. */
  private boolean isSound(Map<String, Standing> others, Term term) {
    return provenAmong(others, term) >= otherVoters.quorum() || isPlusOne(others);
  }

  /**
   * Among these and this voter. A proof is worth nothing for a leader that lacks what its holder
   * has heard to be committed.
   */
  private long provenAmong(Map<String, Standing> others, Term term) {
    return others.values().stream()
            .filter(other -> other.proven() && term.from().reaches(other.testimony().committed()))
            .count()
        + (proven() && term.from().reaches(otherVoters.witness().committed()) ? 1 : 0);
  }

  /**
   * A proof may have gone back with its machine, unseen. So a bare quorum yields to a voter that
   * has other writes, and among five also to one that has more.
   */
  private boolean mayLead(Map<String, Standing> heard, Term term) {
    Map<String, Standing> backers = backers(heard, term);
    boolean contested = otherVoters.hasSpare() ? isOpposed(heard, term) : hasRival(heard);
    return isPlusOne(backers) || (isSound(backers, term) && !contested);
  }

  private boolean isPlusOne(Map<String, Standing> others) {
    return otherVoters.count(others) >= otherVoters.cover();
  }

  private boolean isOpposed(Map<String, Standing> heard, Term term) {
    return hasRival(heard) || heard.values().stream().anyMatch(other -> other.opposes(term));
  }

  private boolean hasRival(Map<String, Standing> heard) {
    return heard.values().stream().anyMatch(otherVoters.versions()::isRival);
  }

  private Map<String, Standing> backers(Map<String, Standing> heard, Term term) {
    Map<String, Standing> backers = new HashMap<>(heard);
    backers.values().removeIf(other -> !isLatest(other) || !other.backs(term));
    backers.values().removeIf(otherVoters.versions()::isRival);
    return backers;
  }

  private Map<String, Standing> stillBacking(
      Map<String, Standing> heard, Map<String, Standing> earlier, Term term) {
    Map<String, Standing> backers = backers(heard, term);
    backers.keySet().retainAll(earlier.keySet());
    return backers;
  }
}
