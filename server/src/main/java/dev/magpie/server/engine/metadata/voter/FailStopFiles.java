package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.contracts.runtime.DiskCalls;
import dev.magpie.server.contracts.runtime.ResumeGuard;
import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's log and snapshots, which take no more writes once one has failed.
 *
 * <p>ZooKeeper itself tries again as it shuts down. A second flush repeats the part of its buffer
 * that did reach the file, a second fsync succeeds although the pages are lost, and either way it
 * then acknowledges the write.
 */
final class FailStopFiles extends FileTxnSnapLog {
  interface Write {
    void run() throws IOException;
  }

  private final Consumer<IOException> writeFailed;
  private final Inventory inventory;
  private final AtomicReference<IOException> failure = new AtomicReference<>();
  private final Queue<DiskCalls.Call> underWay = new ConcurrentLinkedQueue<>();
  private final Object snapshotLock = new Object();
  private volatile boolean retired;
  private volatile boolean logOpen;
  private volatile boolean namesUnsynced;

  FailStopFiles(Path dir, Consumer<IOException> writeFailed) throws IOException {
    super(dir.toFile(), dir.toFile());
    this.writeFailed = writeFailed;
    inventory = new Inventory(getSnapDir().toPath());
  }

  Inventory inventory() {
    return inventory;
  }

  /** Every change to the voter's folder goes through here. */
  void write(Write write) throws IOException {
    if (!takesWrites()) {
      throw new IOException("the voter's files take no more writes", failure.get());
    }
    DiskCalls.Call call = DiskCalls.begin("voter");
    underWay.add(call);
    try {
      ResumeGuard.haltIfResumed();
      write.run();
      ResumeGuard.haltIfResumed();
    } catch (IOException e) {
      throw fail(e);
    } finally {
      call.end();
      underWay.remove(call);
    }
  }

  /** Of those that have not ended. */
  DiskCalls.@Nullable Call oldestWrite() {
    return underWay.peek();
  }

  /** Writes to a log that was deleted succeed, so only looking shows it. Call while it serves. */
  void checkStillThere() throws IOException {
    if (Files.notExists(folder().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME))) {
      throw fail(new IOException("its files were deleted while it ran"));
    }
  }

  /** Whether a log is open though the folder has none, however soon it was deleted. */
  boolean logIsGone() {
    boolean wasOpen = logOpen;
    String[] logs = getSnapDir().list((folder, name) -> name.startsWith("log."));
    return wasOpen && logOpen && logs != null && logs.length == 0;
  }

  IOException fail(IOException cause) {
    if (failure.compareAndSet(null, cause)) {
      writeFailed.accept(cause);
    }
    return cause;
  }

  boolean takesWrites() {
    return !hasFailed() && !retired;
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  Path folder() {
    return getSnapDir().toPath();
  }

  @Override
  public boolean append(Request request) throws IOException {
    TxnHeader header = request.getHdr();
    if (header != null && !logOpen) {
      write(() -> inventory.addLog(Util.makeLogName(header.getZxid()), header.getTime()));
    }
    write(() -> super.append(request));
    // Reads pass through here too. They have no header, and are not logged.
    if (header == null) {
      return false;
    }
    namesUnsynced |= !logOpen;
    logOpen = true;
    return true;
  }

  @Override
  public void commit() throws IOException {
    write(
        () -> {
          super.commit();
          if (namesUnsynced) {
            // ZooKeeper syncs a log, but not its name.
            DurableFiles.sync(folder());
            namesUnsynced = false;
          }
        });
  }

  /** Syncs first, or a power cut could keep the next log and lose the end of this one. */
  @Override
  public void rollLog() throws IOException {
    commit();
    write(super::rollLog);
    logOpen = false;
  }

  /**
   * ZooKeeper writes a snapshot over any of the same name, which a new leader often has, and it may
   * be the only copy of what the log lacks. Here a snapshot gets its name when it is on disk.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean needed)
      throws IOException {
    String name = Util.makeSnapshotName(tree.lastProcessedZxid);
    Path snapshot = folder().resolve(name);
    DurableFiles.Content content =
        draft -> {
          new FileSnap(getSnapDir()).serialize(tree, sessions, draft.toFile(), false);
          inventory.addSnapshot(name, draft);
        };
    synchronized (snapshotLock) {
      write(
          needed
              ? () -> DurableFiles.replace(snapshot, content)
              : () -> DurableFiles.replaceLazily(snapshot, content));
    }
    return snapshot.toFile();
  }

  @Override
  public boolean truncateLog(long zxid) {
    logOpen = false;
    return !hasFailed() && super.truncateLog(zxid);
  }

  /** Closes the files for good, so that a later run may open them. */
  void retire() throws IOException {
    synchronized (snapshotLock) {
      retired = true;
    }
    // Closing would flush the buffer once more. The garbage collector closes without that.
    if (!hasFailed()) {
      close();
    }
  }
}
