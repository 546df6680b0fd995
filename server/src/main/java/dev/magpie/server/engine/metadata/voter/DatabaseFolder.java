package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots and logs of a {@link Database}: which there are, and which can be trusted. */
final class DatabaseFolder {
  private static final Logger LOG = LoggerFactory.getLogger(Database.class);
  private static final Pattern NUMBERED =
      Pattern.compile("(?:(?:new\\.|damaged\\.)?snapshot|log)\\.([0-9a-f]+)");
  // A snapshot ends with the checksum of all that precedes it, and the string "/".
  static final int SEAL_BYTES = Long.BYTES + Integer.BYTES + 1;
  static final int KEPT_SNAPSHOTS = 3;

  private final FailStopFiles files;

  DatabaseFolder(FailStopFiles files) {
    this.files = files;
  }

  File[] allFiles() {
    return Objects.requireNonNullElse(files.getSnapDir().listFiles(), new File[0]);
  }

  /** The newest first. */
  List<File> snapshots() {
    return Stream.of(allFiles())
        .filter(file -> file.getName().startsWith("snapshot.") && zxidOf(file) >= 0)
        .sorted(Comparator.comparingLong(DatabaseFolder::zxidOf).reversed())
        .toList();
  }

  /** The newest first. */
  List<Path> logs() {
    return Stream.of(allFiles())
        .filter(file -> file.getName().startsWith("log."))
        .sorted(Comparator.comparingLong(DatabaseFolder::zxidOf).reversed())
        .map(File::toPath)
        .toList();
  }

  /** Where in the history a file belongs; -1 if nowhere. */
  static long zxidOf(File file) {
    Matcher name = NUMBERED.matcher(file.getName());
    return name.lookingAt() ? Long.parseLong(name.group(1), 16) : -1;
  }

  private List<File> soundSnapshots(int most) throws IOException {
    List<File> sound = new ArrayList<>();
    for (File snapshot : snapshots()) {
      if (sound.size() < most && isSound(snapshot)) {
        sound.add(snapshot);
      }
    }
    return sound;
  }

  private static boolean isSound(File snapshot) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(snapshot.toPath())))) {
      long left = Files.size(snapshot.toPath()) - SEAL_BYTES;
      Adler32 checksum = new Adler32();
      byte[] block = new byte[8192];
      for (; left > 0; left -= Math.min(left, block.length)) {
        int length = (int) Math.min(left, block.length);
        in.readFully(block, 0, length);
        checksum.update(block, 0, length);
      }
      return left == 0
          && in.readLong() == checksum.getValue()
          && in.readInt() == 1
          && in.read() == '/';
    } catch (IOException e) {
      DurableFiles.throwUnlessBadBlock(snapshot.toPath(), e);
      return false;
    }
  }

  /** Returns the position of the snapshot that ZooKeeper will now read. */
  long skipDamagedSnapshots() throws IOException {
    List<File> snapshots = snapshots();
    List<File> sound = soundSnapshots(1);
    if (sound.isEmpty() && !snapshots.isEmpty()) {
      throw new IOException("all its snapshots are damaged");
    }
    long from = sound.isEmpty() ? 0 : zxidOf(sound.get(0));
    // ZooKeeper would pass over it too, but keep some of what it had read from it by then.
    for (File damaged : snapshots.stream().filter(file -> zxidOf(file) > from).toList()) {
      Path aside = damaged.toPath().resolveSibling("damaged." + damaged.getName());
      files.write(() -> Files.move(damaged.toPath(), aside, StandardCopyOption.ATOMIC_MOVE));
      LOG.warn("The snapshot {} is damaged, so this voter starts from an earlier one", damaged);
    }
    return from;
  }

  /** ZooKeeper's own purge trusts snapshots that it has not read, and prints to standard output. */
  void purge(Consumer<File> purged) throws IOException {
    List<File> kept = soundSnapshots(KEPT_SNAPSHOTS);
    if (kept.size() < KEPT_SNAPSHOTS) {
      return;
    }
    files.write(() -> DurableFiles.sync(files.folder()));
    long oldestZxid = zxidOf(kept.get(kept.size() - 1));
    // First, or a log that begins meanwhile would seem needless if the snapshots are ahead of it.
    File[] present = allFiles();
    List<File> neededLogs = List.of(files.getSnapshotLogs(oldestZxid));
    for (File file : present) {
      long zxid = zxidOf(file);
      if (zxid >= 0 && zxid < oldestZxid && !neededLogs.contains(file)) {
        files.write(() -> Files.deleteIfExists(file.toPath()));
        purged.accept(file);
      }
    }
  }

  /**
   * Whether a write is missing from those that were loaded. ZooKeeper takes zeros in a log for its
   * end and goes on with the next, so the voter would have a late position without the data.
   *
   * <p>Where logs overlap, it applies old writes over newer ones. All the newer ones must then
   * follow again, or they are missing too.
   */
  boolean hasHoles(EpochHistory chain) throws IOException {
    SnapshotInfo loaded = files.getLastSnapshotInfo();
    long start = loaded == null ? 0 : loaded.zxid;
    long previous = start;
    long highest = start;
    try (TxnIterator log = files.readTxnLog(previous + 1)) {
      for (boolean more = log.getHeader() != null; more; more = log.next()) {
        long zxid = log.getHeader().getZxid();
        if (zxid > previous
            && (!chain.isNext(previous, zxid) || hidesAHole(chain, previous, zxid))) {
          return true;
        }
        highest = Math.max(highest, zxid);
        previous = highest == start ? start : zxid;
      }
    }
    return previous < Math.max(highest, chain.leastEnd());
  }

  /**
   * Where the chain no longer tells, a damaged snapshot between two writes may have filled a gap.
   */
  private boolean hidesAHole(EpochHistory chain, long position, long write) {
    return write != position + 1
        && chain.hasForgotten(ZxidUtils.getEpochFromZxid(write))
        && Stream.of(allFiles())
            .filter(file -> file.getName().startsWith("damaged."))
            .anyMatch(file -> zxidOf(file) > position && zxidOf(file) < write);
  }

  /**
   * The names of the files that were loaded, but that this voter did not write. Call while the
   * server does not run. Older files do not count: a purged one may return, after a power cut or
   * from a backup that only ever adds files.
   */
  List<String> unlistedFiles() throws IOException {
    List<String> unlisted = new ArrayList<>();
    long from = 0;
    for (File snapshot : soundSnapshots(1)) {
      from = zxidOf(snapshot);
      if (files.inventory().lacks(snapshot.toPath())) {
        unlisted.add(snapshot.getName());
      }
    }
    unlisted.addAll(unlistedLogsAfter(from));
    return unlisted;
  }

  List<String> unlistedLogsAfter(long position) throws IOException {
    List<String> unlisted = new ArrayList<>();
    for (File log : files.getSnapshotLogs(position)) {
      if (files.inventory().lacks(log.toPath())
          && (zxidOf(log) > position || hasAWriteAfter(position, log))) {
        unlisted.add(log.getName());
      }
    }
    return unlisted;
  }

  private static boolean hasAWriteAfter(long position, File log) throws IOException {
    AtomicLong last = new AtomicLong();
    LogFile.visitWrites(
        log.toPath(),
        write -> {
          last.set(write.zxid());
          return write.zxid() <= position;
        });
    return last.get() > position;
  }
}
