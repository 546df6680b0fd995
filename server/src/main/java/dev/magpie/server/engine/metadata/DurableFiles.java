package dev.magpie.server.engine.metadata;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes files so that a failed write or a power cut leaves either the old one or the new. */
public final class DurableFiles {
  /** Writes a whole file at the given path. */
  public interface Content {
    void writeTo(Path draft) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  private DurableFiles() {}

  /** Returns once the new file is on disk under its name. */
  public static void replace(Path file, Content content) throws IOException {
    replaceLazily(file, content);
    sync(folderOf(file));
  }

  /** The same, but the old file may return after a power cut, until its folder is synced. */
  public static void replaceLazily(Path file, Content content) throws IOException {
    // A prefix, because ZooKeeper takes every file whose name begins like a snapshot's for one.
    Path draft = Files.createDirectories(folderOf(file)).resolve("new." + file.getFileName());
    try {
      content.writeTo(draft);
      sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /**
   * Gives no bytes if the file is missing or has a bad block. One that cannot be opened, as for
   * lack of rights or of handles, may be sound, so that throws.
   */
  public static byte[] readUnlessLost(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException absent) {
      return new byte[0];
    } catch (IOException e) {
      throwUnlessBadBlock(file, e);
      return new byte[0];
    }
  }

  /** For a failure to open and read that file. */
  public static void throwUnlessBadBlock(Path file, IOException failure) throws IOException {
    if (failure instanceof FileSystemException || failure instanceof ClosedChannelException) {
      throw failure;
    }
    LOG.warn("Cannot read {} ({}), so it counts as damaged", file, failure.getMessage());
  }

  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }
}
