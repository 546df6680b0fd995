package dev.magpie.server.engine.storage.bookie;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's folder, before the node has joined its cluster. The journal's replay needs no
 * metadata, so it can be done while the voters elect a leader. After a crash of all nodes, logs
 * would otherwise be reopened while no bookie listens yet.
 */
public final class StorageFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageFolder.class);

  private record Replay(String clusterId, Disk disk, Thread thread) {}

  private final StorageSettings settings;
  private volatile @Nullable Replay replay;

  public StorageFolder(StorageSettings settings) {
    this.settings = settings;
  }

  /** Returns at once. Whatever fails here, the bookie's start tries again, and reports. */
  public void beginReplay(String clusterId) {
    try {
      if (Disk.exists(settings.directory(), clusterId)) {
        Disk disk = open(clusterId);
        Thread thread = Threads.daemon("storage-replay", () -> replayIfThereIsRoom(disk));
        thread.start();
        replay = new Replay(clusterId, disk, thread);
      }
    } catch (IOException e) {
      LOG.debug("Could not open {}", settings.directory(), e);
    }
  }

  /** The voter on the same disk may need the last room for its election. */
  private static void replayIfThereIsRoom(Disk disk) {
    try {
      if (disk.hasRoom()) {
        OldJournals.replayAll(disk);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Could not replay the journal", e);
    }
  }

  StorageSettings settings() {
    return settings;
  }

  /** The caller closes it, and uses it only after {@link #awaitReplay}. */
  Disk open(String clusterId) throws IOException {
    Replay begun = replay;
    return begun != null && begun.clusterId().equals(clusterId)
        ? begun.disk()
        : new Disk(settings.directory(), clusterId, settings.maxStoredBytes());
  }

  void awaitReplay() {
    Replay begun = replay;
    if (begun != null) {
      Uninterruptibles.joinUninterruptibly(begun.thread());
    }
  }

  @Override
  public void close() throws IOException {
    Replay begun = replay;
    if (begun != null) {
      awaitReplay();
      begun.disk().close();
    }
  }
}
