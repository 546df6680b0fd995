package dev.magpie.server.metadata.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last of this voter's epochs in which it has seen each other voter. It outlives restarts.
 *
 * <p>An epoch is on a voter's disk before that voter tells of it. So one that now shows an earlier
 * epoch has a bad disk, or else this record was made in a copy of the cluster.
 */
final class Attendance {
  record Entry(long seat, long epoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  private final Path file;
  private final Map<Long, Entry> bySeat = new ConcurrentSkipListMap<>();
  private List<Entry> saved = List.of();

  Attendance(Path databaseDir) {
    file = databaseDir.resolve("attendance");
    try {
      saved = ListFile.read(file, Entry[].class);
    } catch (IOException e) {
      LOG.debug("A file that cannot be read counts as none", e);
    }
    saved.forEach(entry -> bySeat.put(entry.seat(), entry));
  }

  List<Entry> entries() {
    return List.copyOf(bySeat.values());
  }

  void note(long seat, long epoch) {
    bySeat.put(seat, new Entry(seat, epoch));
  }

  /** For one thread only. Nothing waits for this, and the earlier file is still true. */
  void save() {
    List<Entry> now = entries();
    try {
      if (!now.equals(saved)) {
        ListFile.write(file, now);
        saved = now;
      }
    } catch (IOException e) {
      LOG.debug("Cannot note who attends yet", e);
    }
  }
}
