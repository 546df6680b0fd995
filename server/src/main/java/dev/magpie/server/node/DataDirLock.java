package dev.magpie.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps other processes out of a node's data folder. */
public final class DataDirLock {
  private DataDirLock() {}

  /** The lock lasts until the result is closed. */
  public static Closeable acquire(Path dataDir) throws IOException {
    FileChannel file =
        FileChannel.open(
            Files.createDirectories(dataDir).resolve(Node.LOCK_FILE),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (file.tryLock() == null) {
        throw new IOException("another node is using " + dataDir);
      }
      return file;
    } catch (IOException | RuntimeException refused) {
      file.close();
      throw refused;
    }
  }
}
