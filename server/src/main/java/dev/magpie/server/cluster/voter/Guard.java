package dev.magpie.server.cluster.voter;

import dev.magpie.server.cluster.voter.Standing.Term;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a voter whose disk may have gone back in time from tipping any quorum.
 *
 * <p>Nobody can tell such a disk from a good one, so every voter is unproven from its start until
 * it has caught up. At most one is really bad. A quorum of proven voters is therefore sound, and so
 * is any quorum plus one, since it stays a quorum without the bad one.
 */
final class Guard {
  /** How long an opposed leader still hopes for enough backers among the rest. */
  private static final long OPPOSED_MS = 500;

  private final Witnesses witnesses;
  private final long limitMs;
  private volatile boolean proven;

  /** The term is given up because a voter is ahead of its leader, and should lead instead. */
  static final class Opposed extends IOException {
    Opposed() {
      super("another voter is further ahead");
    }
  }

  Guard(Witnesses witnesses, long limitMs) {
    this.witnesses = witnesses;
    this.limitMs = limitMs;
    this.proven = witnesses.none();
  }

  boolean proven() {
    return proven;
  }

  void prove() {
    proven = true;
  }

  /**
   * Returns once a sound quorum has promised to follow this leader, and none of it is ahead. Until
   * then nobody may record the epoch as current, for that alone would win it the next election.
   */
  void awaitBackers(Term term) throws IOException, InterruptedException {
    Map<String, Standing> heard = witnesses.hear(OPPOSED_MS, now -> isSound(backers(now, term)));
    if (!isSound(backers(heard, term)) && !isOpposed(heard, term)) {
      heard = witnesses.hear(limitMs, now -> isSound(backers(now, term)) || isOpposed(now, term));
    }
    Map<String, Standing> backers = backers(heard, term);
    if (!isSound(backers)) {
      throw isOpposed(heard, term) ? new Opposed() : new IOException("too few voters back us");
    }
    // One may have promised and come back with an old disk before the last one promised. It could
    // then have joined another leader, unseen by all. So each must still stand by its word.
    Map<String, Standing> again =
        witnesses.hear(limitMs, now -> isSound(stillBacking(now, backers, term)));
    if (!isSound(stillBacking(again, backers, term))) {
      throw new IOException("a voter has withdrawn");
    }
  }

  /**
   * Returns once this voter may follow. If it is unproven, it may have forgotten helping to depose
   * this very leader, so a quorum of the others must say that they have not.
   */
  void awaitCompany(long leader, long epoch) throws IOException, InterruptedException {
    Map<String, Standing> heard =
        witnesses.hear(limitMs, now -> hasCompany(now.values(), leader, epoch));
    if (!hasCompany(heard.values(), leader, epoch)) {
      throw new IOException("too few voters follow this leader");
    }
  }

  private boolean hasCompany(Collection<Standing> others, long leader, long epoch) {
    return proven
        || others.stream().filter(other -> other.isIn(leader, epoch)).count() >= witnesses.quorum();
  }

  /** Whether these and this voter are a quorum even if any unproven one of them is left out. */
  private boolean isSound(Map<String, Standing> others) {
    long provenOnes = others.values().stream().filter(Standing::proven).count() + (proven ? 1 : 0);
    return provenOnes >= witnesses.quorum() || others.size() >= witnesses.quorum();
  }

  private static boolean isOpposed(Map<String, Standing> heard, Term term) {
    return heard.values().stream().anyMatch(other -> other.opposes(term));
  }

  private static Map<String, Standing> backers(Map<String, Standing> heard, Term term) {
    Map<String, Standing> backers = new HashMap<>(heard);
    backers.values().removeIf(other -> !other.backs(term));
    return backers;
  }

  private static Map<String, Standing> stillBacking(
      Map<String, Standing> heard, Map<String, Standing> earlier, Term term) {
    Map<String, Standing> backers = backers(heard, term);
    backers.keySet().retainAll(earlier.keySet());
    return backers;
  }
}
