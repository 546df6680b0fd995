package dev.magpie.server.cluster.voter;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/** A voter's files. Unlike ZooKeeper's own class, it reports failed writes and holes in its log. */
final class Database extends ZKDatabase {
  private static final int KEPT_SNAPSHOTS = 3;
  private static final int LEAST_ROOM_BYTES = 256 * 1024;

  private final Consumer<IOException> writeFailed;
  private final AtomicBoolean digestDiffers = new AtomicBoolean();

  Database(Path dir, Consumer<IOException> writeFailed) throws IOException {
    super(new FileTxnSnapLog(dir.toFile(), dir.toFile()));
    this.writeFailed = writeFailed;
    getDataTree().addDigestWatcher(zxid -> digestDiffers.set(true));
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
    for (File file : Objects.requireNonNullElse(snapLog.getSnapDir().listFiles(), new File[0])) {
      long zxid = zxidOf(file);
      if (zxid >= 0 && zxid < oldestZxid && !neededLogs.contains(file)) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }

  /** Where a snapshot or a log begins; -1 for any other file. */
  private static long zxidOf(File file) {
    String name = file.getName();
    return Math.max(Util.getZxidFromName(name, "snapshot"), Util.getZxidFromName(name, "log"));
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
   * Whether the tree that was loaded differs from the one that the log was written for. ZooKeeper
   * takes zeros in a log for its end and goes on with the next, and would only log the mismatch.
   */
  boolean hasHoles() {
    return digestDiffers.get();
  }

  /** The server loads again when it starts, after we have done so to check. */
  @Override
  public long loadDataBase() throws IOException {
    if (isInitialized()) {
      return getDataTreeLastProcessedZxid();
    }
    dropBlankLog();
    return super.loadDataBase();
  }

  /** A power cut can leave the newest log as mere padding, and on all voters at once. */
  private void dropBlankLog() throws IOException {
    File[] logs = FileTxnLog.getLogFiles(snapLog.getDataLogDir().listFiles(), 0);
    if (logs.length > 0) {
      Path newest = logs[logs.length - 1].toPath();
      byte[] bytes = Files.readAllBytes(newest);
      if (IntStream.range(0, bytes.length).allMatch(at -> bytes[at] == 0)) {
        Files.delete(newest);
      }
    }
  }

  @Override
  public boolean append(Request request) throws IOException {
    try {
      return super.append(request);
    } catch (IOException e) {
      writeFailed.accept(e);
      throw e;
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      super.commit();
    } catch (IOException e) {
      writeFailed.accept(e);
      throw e;
    }
  }
}
