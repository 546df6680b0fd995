package dev.magpie.server.metadata.voter;

import java.io.IOException;
import java.nio.file.Files;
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
 * epoch has a bad disk, or else this record was made in a copy of the cluster. A second copy of it
 * lies beside the data folder, and so stays with the machine when a disk is exchanged.
 */
final class Attendance {
  record Entry(long seat, long epoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  private final Path file;
  private final Path beside;
  private final Map<Long, Entry> bySeat = new ConcurrentSkipListMap<>();
  private List<Entry> saved = List.of();
  private List<Entry> savedBeside = List.of();
  private volatile boolean fromElsewhere;

  Attendance(Path dataDir, Path databaseDir) {
    file = databaseDir.resolve("attendance");
    beside = Path.of(dataDir + ".attendance");
    try {
      saved = ListFile.read(file, Entry[].class);
      // One that cannot be kept up to date says nothing.
      savedBeside = Files.isWritable(beside) ? ListFile.read(beside, Entry[].class) : List.of();
    } catch (IOException e) {
      LOG.debug("A file that cannot be read counts as none", e);
    }
    fromElsewhere = !savedBeside.isEmpty() && lastEpoch(savedBeside) < lastEpoch(saved);
    saved.forEach(entry -> bySeat.put(entry.seat(), entry));
  }

  List<Entry> entries() {
    return List.copyOf(bySeat.values());
  }

  /** Whether the data folder had come further than this machine, and has not served here since. */
  boolean isFromElsewhere() {
    return fromElsewhere;
  }

  void hasServedHere() {
    fromElsewhere = false;
  }

  void note(long seat, long epoch) {
    bySeat.put(seat, new Entry(seat, epoch));
  }

  /** For one thread only. Nothing waits for this, and the earlier file is still true. */
  void save() {
    List<Entry> now = entries();
    saveBeside(now);
    try {
      if (!now.equals(saved)) {
        ListFile.write(file, now);
        saved = now;
      }
    } catch (IOException e) {
      LOG.debug("Cannot note who attends yet", e);
    }
  }

  /** Comes first, or a crash could make the folder seem to be from elsewhere. */
  private void saveBeside(List<Entry> now) {
    try {
      if (!fromElsewhere && lastEpoch(now) != lastEpoch(savedBeside)) {
        ListFile.writeInPlace(beside, now);
        savedBeside = now;
      }
    } catch (IOException e) {
      LOG.debug("Cannot note beside the data folder who attends", e);
    }
  }

  private static long lastEpoch(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::epoch).max().orElse(0);
  }
}
