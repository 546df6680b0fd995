package dev.magpie.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Lets one process at a time read a file and write it anew. The lock is a second file, which exists
 * only meanwhile. One that stayed would belong to whoever came first, and keep other users out.
 */
final class EditLock implements Closeable {
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final int TRIES = 500;

  private final Path lock;

  private EditLock(Path lock) {
    this.lock = lock;
  }

  /** Waits for about ten seconds at most. */
  static EditLock on(Path file) throws IOException {
    Path lock = file.resolveSibling(file.getFileName() + ".lock");
    for (int tries = 0; tries < TRIES; tries++) {
      try {
        return new EditLock(Files.createFile(lock));
      } catch (FileAlreadyExistsException held) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
    throw new IOException(
        "%s is not changed, because another command is changing it. If none runs, delete %s"
            .formatted(file, lock));
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(lock);
    Secrets.syncFolderOf(lock);
  }
}
