package dev.magpie.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that shows whether a client lives. The kernel ends its lock with the process, and no stall
 * does.
 */
final class SpoolLock {
  static final String SUFFIX = ".lock";

  /**
   * A process loses a lock when it closes any channel to that file, so it must know its own locks
   * by their names. Only a property is shared by the copies of this class in all class loaders. A
   * child may be given its parent's properties.
   */
  private static final String PROCESS =
      (String)
          System.getProperties()
              .computeIfAbsent(
                  "dev.magpie.client.process." + ProcessHandle.current().pid(),
                  unset -> MagpieClient.randomName());

  /** The name that the lock and its folder begin with. */
  final String owner;

  final Path path;
  private final FileChannel channel;

  private SpoolLock(Path stem, String owner, FileChannel channel) {
    this.owner = owner;
    this.path = stem.resolveSibling(owner + SUFFIX);
    this.channel = channel;
  }

  /**
   * It is locked under another name first, so a lock that is found free under its own stays free.
   * Null if another process has come between.
   */
  static @Nullable SpoolLock tryToMake(Path stem) throws IOException {
    Path draft = stem.resolveSibling(newOwner(stem) + SUFFIX);
    FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE);
    SpoolLock lock = new SpoolLock(stem, newOwner(stem), channel);
    boolean isMade = false;
    try {
      if (channel.tryLock() != null) {
        Files.move(draft, lock.path, ATOMIC_MOVE);
        isMade = true;
      }
    } catch (NoSuchFileException takenForDead) {
      // The caller tries again.
    } finally {
      if (!isMade) {
        channel.close();
        Files.deleteIfExists(draft);
      }
    }
    return isMade ? lock : null;
  }

  private static String newOwner(Path stem) {
    return stem.getFileName() + "." + PROCESS + MagpieClient.randomName();
  }

  /** It removes one that is not. */
  static boolean isHeld(Path path) throws IOException {
    if (String.valueOf(path.getFileName()).contains(PROCESS)) {
      return !Files.notExists(path);
    }
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
        return true;
      }
      Files.delete(path);
      return false;
    } catch (OverlappingFileLockException anotherClientHereIsLooking) {
      return true;
    } catch (NoSuchFileException released) {
      return false;
    }
  }

  void release() throws IOException {
    channel.close();
    Files.deleteIfExists(path);
  }
}
