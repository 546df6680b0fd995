package dev.magpie.server.metadata.voter;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.server.util.ZxidUtils;

/** A voter's files. Unlike ZooKeeper's own class, it reports failed writes and holes in its log. */
final class Database extends ZKDatabase {
  private static final Pattern NUMBERED = Pattern.compile("(?:snapshot|log|before)\\.([0-9a-f]+)");
  private static final int KEPT_SNAPSHOTS = 3;
  private static final int LEAST_ROOM_BYTES = 256 * 1024;
  private static final long NOT_READ = -1;

  private final Consumer<IOException> writeFailed;
  // Not the last applied: the other voters may commit a write before this one has logged it.
  private volatile long lastLogged;
  // The files must reach this far whenever they are read again.
  private volatile long syncedZxid = NOT_READ;

  Database(Path dir, Consumer<IOException> writeFailed) throws IOException {
    super(new FileTxnSnapLog(dir.toFile(), dir.toFile()));
    this.writeFailed = writeFailed;
  }

  /** Throws unless the disk takes a write, so that a full one is not mistaken for a damaged one. */
  static void checkRoom(Path dir) throws IOException {
    Path probe = Files.createDirectories(dir).resolve("probe");
    try {
      Files.write(
          probe, new byte[LEAST_ROOM_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Moves the files out of the way. They are never deleted, in case they turn out to be needed. */
  static Path setAside(Path dir) throws IOException {
    for (int number = 1; ; number++) {
      Path aside = dir.resolveSibling(dir.getFileName() + ".damaged-" + number);
      if (!Files.exists(aside)) {
        return Files.move(dir, aside);
      }
    }
  }

  /** ZooKeeper does not sync its snapshots, not even the first, without which it will not start. */
  List<File> syncNewestSnapshots() throws IOException {
    List<File> newestFirst = snapLog.findNValidSnapshots(KEPT_SNAPSHOTS);
    for (File snapshot : newestFirst) {
      sync(snapshot);
    }
    sync(snapLog.getSnapDir());
    return newestFirst;
  }

  /** ZooKeeper's own purge trusts snapshots that are not synced, and prints to standard output. */
  void purge() throws IOException {
    List<File> kept = syncNewestSnapshots();
    if (kept.size() < KEPT_SNAPSHOTS) {
      return;
    }
    long oldestZxid = zxidOf(kept.get(kept.size() - 1));
    List<File> neededLogs = List.of(snapLog.getSnapshotLogs(oldestZxid));
    for (File file : allFiles()) {
      long zxid = zxidOf(file);
      if (zxid >= 0 && zxid < oldestZxid && !neededLogs.contains(file)) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }

  /** Where in the history a file belongs; -1 if nowhere. */
  private static long zxidOf(File file) {
    Matcher name = NUMBERED.matcher(file.getName());
    return name.lookingAt() ? Long.parseLong(name.group(1), 16) : -1;
  }

  static void sync(File fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder.toPath())) {
      channel.force(true);
    }
  }

  FileTxnSnapLog files() {
    return snapLog;
  }

  /**
   * Whether a write is missing from those that were loaded. ZooKeeper takes zeros in a log for its
   * end and goes on with the next, so the voter would have a late position without the data.
   */
  boolean hasHoles() throws IOException {
    long previous = snapLog.getLastSnapshotInfo().zxid;
    try (TxnIterator log = snapLog.readTxnLog(previous + 1)) {
      for (boolean more = log.getHeader() != null; more; more = log.next()) {
        long zxid = log.getHeader().getZxid();
        if (opensEpoch(zxid) ? previous < recordedEndBefore(zxid) : zxid > previous + 1) {
          return true;
        }
        previous = Math.max(previous, zxid);
      }
    }
    return false;
  }

  private static boolean opensEpoch(long zxid) {
    return ZxidUtils.getCounterFromZxid(zxid) == 1;
  }

  /** Writes are numbered anew in each epoch, so an empty file's name says where the last ended. */
  private void recordEndBefore(long zxid) throws IOException {
    String name = endPrefix(zxid) + Long.toHexString(lastLogged);
    Files.write(snapLog.getSnapDir().toPath().resolve(name), new byte[0]);
  }

  private long recordedEndBefore(long zxid) {
    String prefix = endPrefix(zxid);
    return Stream.of(allFiles())
        .map(File::getName)
        .filter(name -> name.startsWith(prefix))
        .mapToLong(name -> Long.parseLong(name.substring(prefix.length()), 16))
        .min()
        .orElse(0);
  }

  private static String endPrefix(long zxid) {
    return "before." + Long.toHexString(zxid) + ".";
  }

  private File[] allFiles() {
    return Objects.requireNonNullElse(snapLog.getSnapDir().listFiles(), new File[0]);
  }

  /** The server loads again when it starts, after we have done so to check. */
  @Override
  public long loadDataBase() throws IOException {
    if (isInitialized()) {
      return getDataTreeLastProcessedZxid();
    }
    long expected = syncedZxid;
    File[] logs = FileTxnLog.getLogFiles(allFiles(), 0);
    if (expected == NOT_READ && logs.length > 0) {
      LogEnd.mend(logs[logs.length - 1].toPath());
    }
    long reached = super.loadDataBase();
    checkReread(expected == NOT_READ || (reached >= expected && !hasHoles()));
    lastLogged = getmaxCommittedLog();
    syncedZxid = reached;
    return reached;
  }

  /** At the end of a term the server reads back what it has logged and not yet applied. */
  @Override
  public long fastForwardDataBase() throws IOException {
    long expected = syncedZxid;
    long reached = super.fastForwardDataBase();
    checkReread(reached >= expected);
    return reached;
  }

  /** The voter counts as proven, so it must restart if its disk no longer holds what it wrote. */
  private void checkReread(boolean whole) throws IOException {
    if (!whole) {
      IOException lost = new IOException("writes have vanished from its log");
      writeFailed.accept(lost);
      throw lost;
    }
  }

  @Override
  public boolean truncateLog(long zxid) throws IOException {
    // The start of an epoch is a position, but no write.
    syncedZxid = ZxidUtils.getCounterFromZxid(zxid) == 0 ? 0 : Math.min(zxid, syncedZxid);
    return super.truncateLog(zxid);
  }

  @Override
  public void deserializeSnapshot(InputArchive leadersTree) throws IOException {
    syncedZxid = 0;
    super.deserializeSnapshot(leadersTree);
  }

  @Override
  public void clear() {
    super.clear();
    lastLogged = 0;
  }

  /**
   * A follower that is far behind gets the tree. The log may have holes, and would pass them on.
   */
  @Override
  public boolean isTxnLogSyncEnabled() {
    return false;
  }

  @Override
  public boolean append(Request request) throws IOException {
    try {
      // Reads pass through here too, and have no header.
      if (request.getHdr() != null) {
        long zxid = request.getHdr().getZxid();
        if (opensEpoch(zxid) && lastLogged < zxid) {
          recordEndBefore(zxid);
        }
        lastLogged = zxid;
      }
      return super.append(request);
    } catch (IOException e) {
      writeFailed.accept(e);
      throw e;
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      long zxid = lastLogged;
      super.commit();
      syncedZxid = Math.max(syncedZxid, zxid);
    } catch (IOException e) {
      writeFailed.accept(e);
      throw e;
    }
  }
}
