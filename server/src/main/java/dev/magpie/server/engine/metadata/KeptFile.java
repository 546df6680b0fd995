package dev.magpie.server.engine.metadata;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that a node seldom writes, and trusts at its next start. The node remembers its
 * bytes, so that it can put the file back if that is deleted while it runs. Thread-safe.
 */
public final class KeptFile {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFile.class);

  private final Path file;
  // What was last read or written; empty if neither has succeeded.
  private byte[] bytes = new byte[0];

  /** Make this before the file is read, so that nothing is trusted which it does not remember. */
  public KeptFile(Path file) {
    this.file = file.toAbsolutePath();
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException e) {
      LOG.debug("There is nothing to keep of {} yet", file, e);
    }
  }

  /** Returns once the new file is on disk under its name. */
  public synchronized void write(byte[] content) throws IOException {
    DurableFiles.replace(file, draft -> Files.write(draft, content));
    bytes = content.clone();
  }

  /**
   * Writes the file again if it is missing from its folder. A missing folder looks like a new disk
   * at the next start, which is true. May wait for the disk. If that refuses, call it again later.
   */
  public synchronized void restore() {
    if (bytes.length > 0 && Files.notExists(file) && Files.isDirectory(file.resolveSibling(""))) {
      try {
        write(bytes);
        LOG.warn("{} was deleted while this node ran, so it has written that file again", file);
      } catch (IOException e) {
        LOG.debug("Cannot write {} again yet", file, e);
      }
    }
  }
}
