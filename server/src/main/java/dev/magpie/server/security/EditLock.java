package dev.magpie.server.security;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets one process at a time read a file and write it anew. It holds the system's lock on a second
 * file, which ends with the process. That file is deleted afterwards, since one that stayed would
 * belong to whoever came first, and keep other users out.
 */
final class EditLock implements Closeable {
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final int TRIES = 500;

  /** A process loses its lock on a file when any of its threads closes that file. */
  private static final Semaphore IN_THIS_PROCESS = new Semaphore(1);

  private final Path lock;
  private final Closer channels = Closer.create();

  private EditLock(Path lock) {
    this.lock = lock;
  }

  /** Waits for about ten seconds at most. */
  static EditLock on(Path file) throws IOException {
    EditLock edit = new EditLock(file.resolveSibling(file.getFileName() + ".lock"));
    for (int tries = 0; tries < TRIES; tries++) {
      if (edit.tryTake()) {
        return edit;
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
    throw new IOException(
        "%s is not changed, because another command is changing it. If none runs, delete %s"
            .formatted(file, edit.lock));
  }

  private boolean tryTake() throws IOException {
    if (!IN_THIS_PROCESS.tryAcquire()) {
      return false;
    }
    boolean taken = false;
    try {
      taken = tryLockFile();
      return taken;
    } finally {
      if (!taken) {
        release();
      }
    }
  }

  private boolean tryLockFile() throws IOException {
    try {
      return channels.register(FileChannel.open(lock, CREATE, WRITE)).tryLock() != null
          && isStillNamed();
    } catch (AccessDeniedException anotherUsers) {
      if (!Files.isWritable(lock.resolveSibling("."))) {
        throw anotherUsers;
      }
      return false;
    }
  }

  /** The last holder may have deleted the file between its opening and its locking. */
  private boolean isStillNamed() throws IOException {
    try {
      channels.register(FileChannel.open(lock, CREATE, WRITE)).tryLock();
      return false;
    } catch (OverlappingFileLockException sameFile) {
      return true;
    }
  }

  private void release() throws IOException {
    try {
      channels.close();
    } finally {
      IN_THIS_PROCESS.release();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      Files.deleteIfExists(lock);
      Secrets.syncFolderOf(lock);
    } finally {
      release();
    }
  }
}
