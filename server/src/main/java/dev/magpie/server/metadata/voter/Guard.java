package dev.magpie.server.metadata.voter;

import dev.magpie.server.metadata.voter.Standing.Term;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Keeps a voter whose disk may have gone back in time from tipping any quorum.
 *
 * <p>Nobody can tell such a disk from a good one, so every voter is unproven from its start until
 * it has caught up. At most one is really bad. A quorum of proven voters is therefore sound, and so
 * is any quorum plus one, since it stays a quorum without the bad one.
 *
 * <p>A voter's earlier process may still be alive, and believe that it is proven. So only the
 * latest {@link VoterRun} of a voter is heard, and a run follows only a leader that knows it for
 * the latest.
 *
 * <p>A machine that is resumed from a snapshot goes back together with this flag. The one sign of
 * that is that its clock is then set forward, so such a step ends the proof.
 */
final class Guard {
  /** How long an opposed leader still hopes for enough backers among the rest. */
  private static final long OPPOSED_MS = 500;

  private static final long STEP_MS = 1000;

  private final OtherVoters otherVoters;
  private final LongSupplier clockOffsetMs;
  private final long limitMs;
  private volatile boolean proven;
  private volatile long offsetAtProofMs;

  /** The term is given up because a voter is ahead of its leader, and should lead instead. */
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
    return otherVoters.none() || (proven && clockOffsetMs() - offsetAtProofMs < STEP_MS);
  }

  void prove() {
    proveAsOf(clockOffsetMs());
  }

  /** The voter has been up to date at some moment since its clock had this offset. */
  void proveAsOf(long offsetMs) {
    offsetAtProofMs = offsetMs;
    proven = true;
  }

  long clockOffsetMs() {
    return clockOffsetMs.getAsLong();
  }

  /**
   * Returns once a sound quorum has promised to follow this leader, and none of it is ahead. Until
   * then nobody may record the epoch as current, for that alone would win it the next election.
   */
  void awaitBackers(Term term) throws IOException, InterruptedException {
    Map<String, Standing> heard = otherVoters.hear(OPPOSED_MS, now -> isSound(backers(now, term)));
    if (!isSound(backers(heard, term)) && !isOpposed(heard, term)) {
      heard = otherVoters.hear(limitMs, now -> isSound(backers(now, term)) || isOpposed(now, term));
    }
    Map<String, Standing> backers = backers(heard, term);
    if (!isSound(backers)) {
      throw isOpposed(heard, term) ? new Opposed() : new IOException("too few voters back us");
    }
    // One may have promised and come back with an old disk before the last one promised. It could
    // then have joined another leader, unseen by all. So each must still stand by its word.
    Map<String, Standing> again =
        otherVoters.hear(limitMs, now -> isSound(stillBacking(now, backers, term)));
    if (!isSound(stillBacking(again, backers, term))) {
      throw new IOException("a voter has withdrawn");
    }
    requireLatest(term.leader());
  }

  /**
   * Returns the leader's answer, once this run may follow it. We are connected by now, so from its
   * answer on, the leader hangs up on us when it hears of our replacement.
   *
   * <p>An unproven voter may have forgotten helping to depose this very leader, so a quorum of the
   * others must also say that they have not.
   */
  Standing awaitCompany(VoterRun own, long leader, long epoch)
      throws IOException, InterruptedException {
    Map<String, Standing> heard =
        otherVoters.hear(
            limitMs,
            now -> company(now, leader, epoch).isPresent() || otherVoters.roster().isReplaced(own));
    requireLatest(own);
    return company(heard, leader, epoch)
        .orElseThrow(() -> new IOException("too few voters follow this leader"));
  }

  private Optional<Standing> company(Map<String, Standing> heard, long leader, long epoch) {
    VoterRun run = otherVoters.roster().latest(leader);
    List<Standing> bound =
        heard.values().stream()
            .filter(other -> run != null && isLatest(other) && other.isIn(run, epoch))
            .toList();
    return proven() || bound.size() >= otherVoters.quorum()
        ? bound.stream().filter(other -> Objects.equals(other.run(), run)).findAny()
        : Optional.empty();
  }

  private void requireLatest(VoterRun own) throws IOException {
    if (otherVoters.roster().isReplaced(own)) {
      throw new IOException("another process has started as this voter");
    }
  }

  private boolean isLatest(Standing other) {
    return other.run() != null && !otherVoters.roster().isReplaced(other.run());
  }

  /** Whether these and this voter are a quorum even if any unproven one of them is left out. */
  private boolean isSound(Map<String, Standing> others) {
    long provenOnes =
        others.values().stream().filter(Standing::proven).count() + (proven() ? 1 : 0);
    return provenOnes >= otherVoters.quorum() || otherVoters.count(others) >= otherVoters.quorum();
  }

  private static boolean isOpposed(Map<String, Standing> heard, Term term) {
    return heard.values().stream().anyMatch(other -> other.opposes(term));
  }

  private Map<String, Standing> backers(Map<String, Standing> heard, Term term) {
    Map<String, Standing> backers = new HashMap<>(heard);
    backers.values().removeIf(other -> !isLatest(other) || !other.backs(term));
    return backers;
  }

  private Map<String, Standing> stillBacking(
      Map<String, Standing> heard, Map<String, Standing> earlier, Term term) {
    Map<String, Standing> backers = backers(heard, term);
    backers.keySet().retainAll(earlier.keySet());
    return backers;
  }
}
