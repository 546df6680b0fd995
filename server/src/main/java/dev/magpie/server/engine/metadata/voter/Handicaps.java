package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Steers an election away from the outcome that has just failed. It only changes whom the votes
 * suggest, and the {@link Guard} still decides whether that voter may lead.
 */
final class Handicaps {
  private static final long STAND_ASIDE_MS = 1000;
  // The others must first notice that their leader has gone.
  private static final long LEAVE_TO_OTHERS_MS = 2000;

  private final OtherVoters otherVoters;
  private final LeaderFitness fitness;
  private volatile long electingSinceNanos = System.nanoTime();
  // The seat of the leader that we are dialling, until it has answered; or 0.
  private long dialled;
  // That of the last leader, if it never answered; or 0.
  private volatile long unreached;
  private volatile @Nullable Endpoint lastUnreached;
  private boolean standAside;
  // Its last term as the leader ended before a quorum had connected.
  private volatile boolean deserted;

  Handicaps(OtherVoters otherVoters, LeaderFitness fitness) {
    this.otherVoters = otherVoters;
    this.fitness = fitness;
  }

  /** Without a pause, the same two could elect the same leader before the one ahead is heard. */
  void beforeElection() {
    unreached = dialled;
    dialled = 0;
    if (unreached != 0) {
      lastUnreached = otherVoters.bySeat().get(unreached);
    }
    long pauseMs = fitness.isOutclassed() ? LEAVE_TO_OTHERS_MS : standAside ? STAND_ASIDE_MS : 0;
    if (pauseMs > 0) {
      standAside = false;
      try {
        Thread.sleep(pauseMs);
      } catch (InterruptedException stop) {
        Thread.currentThread().interrupt();
      }
    }
    electingSinceNanos = System.nanoTime();
  }

  void dials(long leader) {
    dialled = leader;
    deserted = false;
  }

  void leaderAnswered() {
    dialled = 0;
  }

  void awaitsFollowers() {
    deserted = true;
  }

  void followersCame() {
    deserted = false;
  }

  void opposed() {
    standAside = true;
  }

  void served() {
    lastUnreached = null;
  }

  /** The last leader whose port for followers did not answer, since this voter last served. */
  @Nullable Endpoint unreachedLeader() {
    return lastUnreached;
  }

  boolean hasNotAnswered(long leader) {
    Endpoint last = lastUnreached;
    return last != null && last.equals(otherVoters.bySeat().get(leader));
  }

  /** A leader to which nobody came may have its port blocked, so it loses the next tie. */
  long positionInVote(long zxid) {
    // ZooKeeper ignores a vote with -1.
    long less = zxid == 0 ? Long.MIN_VALUE : zxid - 1;
    return deserted ? less : zxid;
  }

  /**
   * Votes are small, and pass over links that carry nothing else. A voter at the end of such a link
   * would win with its long history, or draw its followers back, and then fail to lead. So an
   * election first tries to do without it, and without one whose port for followers is blocked.
   */
  boolean ignores(long voter) {
    return (fitness.canDoWithout(voter)
            || (voter == unreached && fitness.hearsAQuorumWithout(voter)))
        && System.nanoTime() - electingSinceNanos < LEAVE_TO_OTHERS_MS * 1_000_000;
  }
}
