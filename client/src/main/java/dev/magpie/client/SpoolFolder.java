package dev.magpie.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's folder in a spool, beside those of the other Java clients of its source. Belongs to
 * the spool's thread.
 *
 * <p>A client touches its folder each second, and takes the files out of any that stays untouched.
 * That guess may be wrong. A rename has one winner, so the loser only finds that its file is gone.
 */
final class SpoolFolder {
  /** For a file that is no part of another. */
  static final String NO_SPLIT = "0";

  private static final String SPLIT = ".split";
  private static final Pattern TEMPORARY = Pattern.compile("(.+)\\.([0-9a-f]+)\\.tmp");
  private static final long ABANDONED_MS = 5_000;
  private static final long RECOUNT_MS = 10_000;

  /** The time of a folder whose client has closed. */
  private static final FileTime CLOSED = FileTime.fromMillis(0);

  private record Seen(FileTime touched, long sinceMs) {}

  private final Path shared;
  private final Path own;
  private final long limitBytes;
  private final boolean posix;
  private Map<Path, Seen> siblings = Map.of();
  private long ownBytes;
  private long siblingBytes;
  private long recountAtMs;

  /** Touches no file. */
  SpoolFolder(Path spool, String source, long limitBytes) {
    shared = spool.toAbsolutePath().resolve("java-" + hashOf(source));
    own = shared.resolve(MagpieClient.randomName());
    this.limitBytes = limitBytes;
    posix = spool.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static String hashOf(String source) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(source.getBytes(UTF_8));
      return HexFormat.of().formatHex(hash, 0, 8);
    } catch (NoSuchAlgorithmException everyJvmHasIt) {
      throw new IllegalStateException(everyJvmHasIt);
    }
  }

  /** Throws unless the spool's limit has room for the file. */
  void checkRoom(SpoolName name) throws IOException {
    if (EventLoop.nowMs() >= recountAtMs) {
      long bytes = 0;
      for (Path sibling : list(shared)) {
        bytes += sibling.equals(own) ? 0 : bytesIn(sibling);
      }
      siblingBytes = bytes;
      // Files may have been taken or deleted by others.
      ownBytes = bytesIn(own);
      recountAtMs = EventLoop.nowMs() + RECOUNT_MS;
    }
    if (ownBytes + siblingBytes + name.diskBytes() > limitBytes) {
      throw new IOException("the spool has reached its limit of " + limitBytes + " bytes");
    }
  }

  private static long bytesIn(Path folder) throws IOException {
    long bytes = 0;
    for (Path file : list(folder)) {
      SpoolName name = nameOf(file);
      bytes += name == null ? 0 : name.diskBytes();
    }
    return bytes;
  }

  /** Writes and syncs a file that is not sent before it is published, or its split has begun. */
  void prepare(SpoolName name, String split, byte[] bytes) throws IOException {
    create();
    try (FileChannel file = FileChannel.open(temporary(name, split), CREATE_NEW, WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest);
      }
      file.force(false);
    } catch (IOException failure) {
      Files.deleteIfExists(temporary(name, split));
      throw failure;
    }
  }

  void publish(SpoolName name, String split) throws IOException {
    Files.move(temporary(name, split), pathOf(name), ATOMIC_MOVE);
    ownBytes += name.diskBytes();
  }

  /**
   * In one step, the file ceases to count, and those that were prepared for this split begin to.
   */
  void beginSplit(SpoolName name, String split) throws IOException {
    sync();
    Files.move(pathOf(name), own.resolve(split + SPLIT), ATOMIC_MOVE);
    ownBytes -= name.diskBytes();
    sync();
  }

  /** Once all its parts are published. */
  void endSplit(String split) throws IOException {
    sync();
    Files.delete(own.resolve(split + SPLIT));
  }

  private void create() throws IOException {
    if (Files.isDirectory(own)) {
      return;
    }
    if (posix) {
      Files.createDirectories(
          own, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } else {
      Files.createDirectories(own);
    }
    sync(shared);
    sync(shared.resolve(".."));
  }

  /** Makes all renames and deletions so far durable. */
  void sync() throws IOException {
    sync(own);
  }

  private void sync(Path folder) throws IOException {
    // Windows cannot open a folder.
    if (posix) {
      try (FileChannel channel = FileChannel.open(folder)) {
        channel.force(true);
      }
    }
  }

  void rename(SpoolName from, SpoolName to) throws IOException {
    Files.move(pathOf(from), pathOf(to), ATOMIC_MOVE);
  }

  void delete(SpoolName name) throws IOException {
    Files.delete(pathOf(name));
    ownBytes -= name.diskBytes();
  }

  /** Null if it is damaged. */
  @Nullable SpoolFile read(SpoolName name) throws IOException {
    try (InputStream in = Files.newInputStream(pathOf(name))) {
      return SpoolFile.parse(in.readNBytes(name.bytes()));
    }
  }

  /** To be called each second. Tells of each file that it has taken from another client. */
  void watch(Consumer<SpoolName> adopted) throws IOException {
    if (Files.isDirectory(own)) {
      touch(own);
    }
    long nowMs = EventLoop.nowMs();
    Map<Path, Seen> seen = new HashMap<>();
    IOException trouble = null;
    for (Path sibling : list(shared)) {
      try {
        if (!sibling.equals(own) && Files.isDirectory(sibling)) {
          FileTime touched = Files.getLastModifiedTime(sibling);
          Seen last = siblings.get(sibling);
          last = last != null && last.touched.equals(touched) ? last : new Seen(touched, nowMs);
          seen.put(sibling, last);
          if (touched.equals(CLOSED) || nowMs - last.sinceMs >= ABANDONED_MS) {
            adopt(sibling, adopted);
          }
        }
      } catch (NoSuchFileException anotherWasQuicker) {
        seen.remove(sibling);
      } catch (IOException failure) {
        // One bad folder must not hide the others.
        trouble = failure;
      }
    }
    siblings = seen;
    if (trouble != null) {
      throw trouble;
    }
  }

  private void adopt(Path sibling, Consumer<SpoolName> adopted) throws IOException {
    recountAtMs = 0;
    // To rename the whole folder needs no room on the disk.
    boolean whole = !Files.isDirectory(own);

    if (whole) {
      touch(sibling);
      Files.move(sibling, own, ATOMIC_MOVE);
    }
    List<Path> files = list(whole ? own : sibling);
    for (Path file : files) {
      Matcher part = TEMPORARY.matcher(String.valueOf(file.getFileName()));
      boolean isPart = part.matches();
      SpoolName name = isPart ? SpoolName.parse(part.group(1)) : nameOf(file);
      try {
        if (isPart && !Files.exists(file.resolveSibling(part.group(2) + SPLIT))) {
          Files.delete(file);
        } else if (name != null) {
          // A file that is in its place stays there.
          Files.move(file, pathOf(name), ATOMIC_MOVE);
          adopted.accept(name);
        }
      } catch (NoSuchFileException anotherWasQuicker) {
        // It will send the file.
      }
    }
    sync();
    for (Path file : files) {
      if (file.toString().endsWith(SPLIT)) {
        Files.deleteIfExists(file);
      }
    }
    deleteIfEmpty(sibling);
  }

  /** Leaves the files to the next client, which need not wait to see if this one is alive. */
  void close() throws IOException {
    if (Files.isDirectory(own) && !deleteIfEmpty(own)) {
      sync();
      Files.setLastModifiedTime(own, CLOSED);
    }
  }

  private static boolean deleteIfEmpty(Path folder) throws IOException {
    try {
      Files.deleteIfExists(folder);
      return true;
    } catch (DirectoryNotEmptyException hasFiles) {
      return false;
    }
  }

  private static void touch(Path folder) throws IOException {
    Files.setLastModifiedTime(folder, FileTime.fromMillis(System.currentTimeMillis()));
  }

  /** Empty if there is no such folder. */
  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    } catch (NoSuchFileException justGone) {
      return List.of();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private static @Nullable SpoolName nameOf(Path file) {
    return SpoolName.parse(String.valueOf(file.getFileName()));
  }

  private Path pathOf(SpoolName name) {
    return own.resolve(name.text());
  }

  private Path temporary(SpoolName name, String split) {
    return own.resolve(name.text() + "." + split + ".tmp");
  }
}
