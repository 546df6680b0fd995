package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this voter has seen the others do. It outlives restarts.
 *
 * <p>A voter has an epoch on its disk before it tells of it. So if it now lacks one of these, it
 * has a bad disk, or else these notes were made in a copy of the cluster.
 */
final class Attendance {
  /**
   * The last of this voter's epochs in which it has seen another.
   *
   * @param admittedBy the leader of that one's admission at the time; 0 if it is not known
   */
  record Entry(long seat, long admittedBy, long epoch) {
    Entry(long seat, long epoch) {
      this(seat, 0, epoch);
    }
  }

  /** An epoch, and the lot of the run that led it. No copy of the cluster has that run. */
  record Promise(long epoch, long leader) {}

  /**
   * What the file holds.
   *
   * @param admission the first epoch that this voter entered after its last start. It needed the
   *     promises of a quorum of the others for that, or an overrule in place of those missing
   * @param promises its last to each leader, unless it has served in that epoch or a later one
   */
  record Notes(List<Entry> entries, Promise admission, List<Promise> promises) {
    static final Notes NONE = new Notes(List.of(), new Promise(0, 0), List.of());

    /** Whether this voter has data, but has gone back to before that, or has been away since. */
    boolean lacks(Promise admitted, EpochHistory own) {
      // If it has served since, then its history would conflict with that of a copy.
      return own.lastEpoch() > 0
          && own.lastServedEpoch() < admitted.epoch()
          && !knows(admitted, own);
    }

    /**
     * Whether this voter has met that leader's run, or served beside a voter that it let in, so
     * that the admission was not in a copy.
     */
    boolean knows(Promise admitted, EpochHistory own) {
      return own.epochs().stream().anyMatch(epoch -> epoch.mark() == admitted.leader())
          || (admitted.leader() != 0
              && entries.stream().anyMatch(seen -> seen.admittedBy() == admitted.leader()))
          || promises.stream().anyMatch(promise -> promise.leader() == admitted.leader());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  private final Path file;
  private final Map<Long, Entry> bySeat = new ConcurrentSkipListMap<>();
  private volatile Notes saved = Notes.NONE;

  Attendance(Path databaseDir) {
    file = databaseDir.resolve("attendance");
    try {
      saved = ListFile.read(file, Notes[].class).stream().findAny().orElse(Notes.NONE);
    } catch (IOException e) {
      LOG.debug("A file that cannot be read counts as none", e);
    }
    saved.entries().forEach(entry -> bySeat.put(entry.seat(), entry));
  }

  Notes notes() {
    Notes last = saved;
    return new Notes(List.copyOf(bySeat.values()), last.admission(), last.promises());
  }

  void note(Entry seen) {
    bySeat.put(seen.seat(), seen);
  }

  /** Call before the database takes anything of that epoch. */
  synchronized void admit(Promise admission) throws IOException {
    write(new Notes(notes().entries(), admission, saved.promises()));
  }

  /** Call before anybody hears of the promise. */
  synchronized void promise(Promise promise, long lastServedEpoch) throws IOException {
    List<Promise> open = new ArrayList<>(saved.promises());
    open.removeIf(old -> old.epoch() <= lastServedEpoch || old.leader() == promise.leader());
    open.add(promise);
    write(new Notes(notes().entries(), saved.admission(), List.copyOf(open)));
  }

  /** Nothing waits for this, and the earlier file is still true. */
  synchronized void save() {
    try {
      write(notes());
    } catch (IOException e) {
      LOG.debug("Cannot note who attends yet", e);
    }
  }

  private void write(Notes now) throws IOException {
    if (!now.equals(saved)) {
      ListFile.write(file, List.of(now));
      saved = now;
    }
  }
}
