package dev.magpie.server.engine.metadata.voter;

import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Decides between two versions of the log: other writes at the same positions. Only a leader that
 * has gone back in time within its epoch makes them. models/voters.pml checks these rules.
 * Thread-safe.
 */
final class LogVersions {
  private static final long NONE = Long.MAX_VALUE;

  private final long seat;
  private final Supplier<EpochHistory> history;
  // By id: the last answer of each voter, if its version was not ours.
  private final Map<String, Standing> differing = new ConcurrentHashMap<>();
  private volatile Fingerprints ours = new Fingerprints();

  LogVersions(long seat, Supplier<EpochHistory> history) {
    this.seat = seat;
    this.history = history;
  }

  /** Call when a database has been opened. */
  void standFor(Fingerprints database) {
    ours = database;
  }

  long lastWrite() {
    return ours.last();
  }

  /** Ours at the asker's end, at what it or both know committed, and at our own end. */
  List<Fingerprints.Print> printsFor(Standing.Ask asker) {
    long committed = asker.history().committed();
    return ours.at(
        asker.lastWrite(),
        committed,
        Math.min(committed, history.get().committed()),
        Long.MAX_VALUE);
  }

  void heard(String voter, Standing its) {
    if (differs(its)) {
      differing.put(voter, its);
    } else {
      differing.remove(voter);
    }
  }

  boolean differs(Standing its) {
    return differenceFrom(its) != NONE;
  }

  /** Whether its version may be the committed one, as no later epoch has settled that. */
  boolean isRival(Standing its) {
    return differs(its) && its.history().lastEpoch() >= history.get().lastEpoch();
  }

  /** Whether each has seen its own version committed, so that only an operator can choose. */
  boolean conflictsWith(Standing its) {
    return differenceFrom(its) <= Math.min(history.get().committed(), its.history().committed());
  }

  /** The ids of those whose last answer was that of a rival. */
  List<String> rivals() {
    return differing.entrySet().stream()
        .filter(last -> isRival(last.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Whether this voter led its last epoch, and has forgotten writes that it made in it. */
  boolean hasGoneBack() {
    return differing.values().stream().anyMatch(this::showsThatWeWentBack);
  }

  /**
   * Whether this voter is to take the others' version. It is if it is the one that has gone back,
   * or if a later epoch has served without its version. It never drops what it has seen committed.
   */
  boolean isOutvoted() {
    return differing.values().stream()
        .filter(its -> differs(its) && differenceFrom(its) > history.get().committed())
        .anyMatch(its -> showsThatWeWentBack(its) || hasServedSince(its));
  }

  /** While we catch up, our log may already hold writes of an epoch that we have not entered. */
  private boolean hasServedSince(Standing its) {
    return its.history().lastServedEpoch()
        > Math.max(history.get().lastEpoch(), getEpochFromZxid(differenceFrom(its)));
  }

  private boolean showsThatWeWentBack(Standing its) {
    EpochHistory own = history.get();
    return getEpochFromZxid(differenceFrom(its)) == own.lastEpoch()
        && own.lastLeader() == seat
        && its.history().hasLastEpochOf(own);
  }

  private long differenceFrom(Standing its) {
    return ours.firstDifference(its.prints()).orElse(NONE);
  }
}
