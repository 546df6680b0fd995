package dev.magpie.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a backup from changing a folder that another command uses. */
final class FolderLock {
  private FolderLock() {}

  /** Waits for restores, but not for another backup. */
  static Closeable toWrite(Path folder) throws IOException {
    FileChannel file = FileChannel.open(folder.resolve(Place.LOCK), CREATE, READ, WRITE);
    try {
      FileLock shared = file.tryLock(0, Long.MAX_VALUE, true);
      if (shared == null) {
        throw new IOException("another backup is writing to " + folder);
      }
      shared.release();
      file.lock();
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Waits for a backup. The folder may be a read-only copy, or lie where there are no locks. */
  static Closeable toRead(Path folder) throws IOException {
    Path path = folder.resolve(Place.LOCK);
    if (!Files.isReadable(path)) {
      return () -> {};
    }
    FileChannel file = FileChannel.open(path, READ);
    try {
      file.lock(0, Long.MAX_VALUE, true);
    } catch (IOException noLocks) {
      // No backup can write there either.
      file.close();
    }
    return file;
  }
}
