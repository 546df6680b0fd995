package dev.magpie.server.metadata.voter;

import java.io.IOException;
import java.nio.file.Path;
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
  /** The last of this voter's epochs in which it has seen another. */
  record Entry(long seat, long epoch) {}

  /**
   * The first epoch that this voter entered after its last start. It needed a quorum of the others
   * for that, or an operator's overrule in place of those that were missing.
   *
   * @param promisers the seats of the others that had promised that epoch
   */
  record Admission(long epoch, List<Long> promisers) {
    /** Whether a voter with data has gone back to before it, or has been away since. */
    boolean isUnknownTo(long seat, long acceptedEpoch, long lastEpoch) {
      return lastEpoch > 0 && (promisers.contains(seat) ? acceptedEpoch : lastEpoch) < epoch;
    }
  }

  record Notes(List<Entry> entries, Admission admission) {
    static final Notes NONE = new Notes(List.of(), new Admission(0, List.of()));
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
    return new Notes(List.copyOf(bySeat.values()), saved.admission());
  }

  void note(long seat, long epoch) {
    bySeat.put(seat, new Entry(seat, epoch));
  }

  /** Call before the database takes anything of that epoch. */
  synchronized void admit(Admission admission) throws IOException {
    write(new Notes(notes().entries(), admission));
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
