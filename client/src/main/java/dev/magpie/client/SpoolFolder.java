package dev.magpie.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's files in a spool. It has a folder and a {@link SpoolLock} for as long as it has
 * files, and a file changes its state by one rename. Belongs to the spool's thread.
 *
 * <p>A {@link NoSuchFileException} means that something else has removed the file.
 */
final class SpoolFolder {
  static final String SPLIT = ".split";

  /** For a draft that is no part of another file. */
  private static final String NO_SPLIT = "0";

  private static final long RECOUNT_MS = 10_000;
  private static final long RETRY_MS = 250;
  private static final int TRIES = 3;

  private interface Step {
    void run() throws IOException;
  }

  /** The names of all the source's folders and locks begin with this. */
  final Path stem;

  final Path spool;
  private final String source;
  private final long limitBytes;
  private final boolean posix;
  // The other folders that the next sync must cover.
  private final Set<Path> changed = new HashSet<>();
  // Those that could not be removed.
  private final List<SpoolName> settled = new ArrayList<>();
  private volatile @Nullable String cluster;
  private @Nullable UserPrincipal user;
  private @Nullable SpoolLock lock;
  private Path own;
  private boolean isChecked;
  private boolean hasSyncedAFile;
  private boolean hasSyncedAFolder;
  private boolean wasDisturbed;
  private long usedBytes;
  private long recountAtMs;
  private long learnUserAtMs;

  /** Touches no file. */
  SpoolFolder(Path spool, String source, long limitBytes) {
    this.spool = spool.toAbsolutePath();
    this.source = source;
    this.limitBytes = limitBytes;
    stem = this.spool.resolve("java-" + hashOf(source));
    own = stem.resolveSibling(stem.getFileName() + ".none");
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

  /** Safe from any thread. It must come before any batch is sent. */
  void learnCluster(String id) {
    cluster = id.substring(0, Math.min(id.length(), 64)).replaceAll("[^A-Za-z0-9_-]", "_");
  }

  /** As folders' names have it. Null until it is known. */
  @Nullable String cluster() {
    return cluster;
  }

  /** A process may change its user, which Java can tell only from a file that it makes. */
  boolean isThisUser(UserPrincipal owner) throws IOException {
    if (!owner.equals(user()) && lock == null && EventLoop.nowMs() >= learnUserAtMs) {
      learnUserAtMs = EventLoop.nowMs() + RECOUNT_MS;
      tryToMake(null);
      tidy();
    }
    return owner.equals(user());
  }

  private UserPrincipal user() throws IOException {
    return user != null
        ? user
        : spool
            .getFileSystem()
            .getUserPrincipalLookupService()
            .lookupPrincipalByName(System.getProperty("user.name"));
  }

  /**
   * Throws unless files can be locked, written and synced. It leaves nothing behind, since the next
   * process may be another user's.
   */
  void check() throws IOException {
    List<Path> missing = new ArrayList<>();
    for (Path folder = spool; folder != null && Files.notExists(folder); ) {
      missing.add(folder);
      folder = folder.getParent();
    }
    try {
      Files.delete(draft("trial." + NO_SPLIT + ".tmp", new byte[1]));
      sync();
      isChecked = true;
    } finally {
      tidy();
      missing.forEach(folder -> folder.toFile().delete());
    }
  }

  /**
   * The caller syncs the folder. If it throws there is no file.
   *
   * @param isWanted is asked once the bytes are synced
   * @return null if the file was not wanted
   */
  @Nullable SpoolName write(
      int events, byte[] bytes, SpoolName.@Nullable Sent sent, BooleanSupplier isWanted)
      throws IOException {
    if (!isChecked) {
      check();
    }
    SpoolName name = SpoolName.fresh(events, bytes.length).as(sent);
    checkRoom(name);
    Path draft = draft(draftName(name, NO_SPLIT), bytes);
    try {
      if (isWanted.getAsBoolean()) {
        move(draft, pathOf(name));
        usedBytes += name.diskBytes();
        return name;
      }
    } catch (IOException failure) {
      discard(draft);
      throw failure;
    }
    discard(draft);
    return null;
  }

  /** Throws unless the spool's limit has room for the file. */
  void checkRoom(SpoolName name) throws IOException {
    if (EventLoop.nowMs() >= recountAtMs) {
      long bytes = 0;
      for (Path entry : list(spool)) {
        // To list a lock would open it, and so end it.
        if (nameOf(entry).startsWith(nameOf(stem) + ".") && Files.isDirectory(entry)) {
          bytes += bytesIn(entry);
        }
      }
      usedBytes = bytes;
      recountAtMs = EventLoop.nowMs() + RECOUNT_MS;
    }
    if (usedBytes + name.diskBytes() > limitBytes) {
      throw new IOException("the spool has reached its limit of " + limitBytes + " bytes");
    }
  }

  private static long bytesIn(Path folder) throws IOException {
    try {
      return filesIn(folder).stream().mapToLong(SpoolName::diskBytes).sum();
    } catch (AccessDeniedException anotherUsers) {
      return 0;
    }
  }

  /** Gives a synced file. */
  private Path draft(String name, byte[] bytes) throws IOException {
    make(null);
    Path path = own.resolve(name);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest);
      }
      file.force(true);
    } catch (IOException failure) {
      discard(path);
      throw failure;
    }
    hasSyncedAFile = true;
    return path;
  }

  /** Null if it is damaged. */
  @Nullable SpoolFile read(SpoolName name) throws IOException {
    try (InputStream in = Files.newInputStream(pathOf(name))) {
      return SpoolFile.parse(in.readNBytes(name.bytes()));
    }
  }

  /** The caller syncs the folder. If it throws, the file has its old name. */
  SpoolName rename(SpoolName name, SpoolName.Sent sent) throws IOException {
    noteCluster();
    move(pathOf(name), pathOf(name.as(sent)));
    return name.as(sent);
  }

  /**
   * For a batch that no try can have saved. It returns once that is durable, however long the disk
   * fails.
   */
  SpoolName makeNew(SpoolName name) throws IOException {
    Stream.ofNullable(name.leftIn()).forEach(changed::add);
    persist(() -> move(pathOf(name), pathOf(name.as(null))));
    persist(this::sync);
    return name.as(null);
  }

  /** If that fails, {@link #tidy} tries again. A file that stays only goes again under its name. */
  void remove(SpoolName name) {
    if (discard(pathOf(name))) {
      usedBytes -= name.diskBytes();
    } else {
      settled.add(name);
    }
  }

  /**
   * Puts the events that a final answer left over in the place of their batch, and returns as
   * {@link #makeNew} does. A part that cannot be written has null, and memory must keep it.
   *
   * <p>Renaming the file to {@code SPLIT.split} decides for all parts, and whoever adopts that
   * finishes the job.
   */
  List<@Nullable SpoolName> settle(SpoolName name, List<Draft> parts) throws IOException {
    List<@Nullable SpoolName> names = new ArrayList<>();
    if (parts.isEmpty()) {
      remove(name);
      return names;
    }
    if (parts.get(0).events.size() == name.events()) {
      names.add(makeNew(name));
      return names;
    }
    if (name.leftIn() != null) {
      throw new IOException("the disk has no room to split a batch");
    }
    String split = MagpieClient.randomName();
    parts.forEach(part -> names.add(writePart(part, split)));
    List<SpoolName> written = names.stream().flatMap(Stream::ofNullable).toList();
    try {
      persist(this::sync);
      persist(() -> move(pathOf(name), own.resolve(split + SPLIT)));
    } catch (NoSuchFileException gone) {
      written.forEach(part -> discard(own.resolve(draftName(part, split))));
      throw gone;
    }
    persist(this::sync);
    for (SpoolName part : written) {
      try {
        persist(() -> move(own.resolve(draftName(part, split)), pathOf(part)));
      } catch (NoSuchFileException gone) {
        // That shows when it is to be sent.
      }
    }
    persist(this::sync);
    persist(() -> Files.deleteIfExists(own.resolve(split + SPLIT)));
    recountAtMs = 0;
    return names;
  }

  /** It may exceed the spool's limit. */
  private @Nullable SpoolName writePart(Draft part, String split) {
    byte[] bytes = SpoolFile.of(source, part).toBytes();
    SpoolName name = SpoolName.fresh(part.events.size(), bytes.length);
    try {
      persist(() -> draft(draftName(name, split), bytes), TRIES);
      return name;
    } catch (IOException warnedOf) {
      return null;
    }
  }

  private void persist(Step step) throws IOException {
    persist(step, Long.MAX_VALUE);
  }

  /** To the rest of the client, a disk that fails here is one that is slow. */
  private void persist(Step step, long tries) throws IOException {
    for (long count = 1; ; count++) {
      try {
        step.run();
        return;
      } catch (IOException failure) {
        Warnings.SPOOL.warn("{} cannot use its spool: {}", source, failure.toString());
        if (failure instanceof NoSuchFileException || count >= tries) {
          throw failure;
        }
      }
      pause();
    }
  }

  /** Makes all renames and deletions so far durable. */
  void sync() throws IOException {
    noteCluster();
    if (lock != null) {
      sync(own);
    }
    for (Path folder : List.copyOf(changed)) {
      try {
        sync(folder);
      } catch (NoSuchFileException removed) {
        // The spool's own sync covers that.
      }
      changed.remove(folder);
    }
  }

  /**
   * Windows cannot open a folder, and some file systems have no such call. Java gives no error's
   * number, so those are known by syncing files and never a folder.
   */
  void sync(Path folder) throws IOException {
    if (posix) {
      try (FileChannel channel = FileChannel.open(folder)) {
        try {
          channel.force(true);
          hasSyncedAFolder = true;
        } catch (IOException failure) {
          if (hasSyncedAFolder || !hasSyncedAFile) {
            throw failure;
          }
          if (!isChecked) {
            Warnings.SPOOL.warn(
                "{} cannot sync the folders of its spool: {}", source, failure.toString());
          }
        }
      }
    }
  }

  boolean exists() {
    return lock != null;
  }

  /** Whether no other process can have taken a file, so that one which is gone was deleted. */
  boolean isUndisturbed() {
    return !wasDisturbed && (lock == null || Files.exists(lock.path));
  }

  /** Unless it exists. To make it out of another folder takes no room on the disk. */
  private void make(@Nullable Path outOf) throws IOException {
    if (lock != null && Files.notExists(own)) {
      release();
    }
    if (lock == null) {
      lock = newLock();
      own = pathFor(lock);
      changed.add(spool);
      try {
        user = Files.getOwner(lock.path);
        if (outOf == null) {
          Files.createDirectory(own, forThisUser());
        } else {
          move(outOf, own);
        }
      } catch (IOException failure) {
        release();
        throw failure;
      }
    }
    noteCluster();
  }

  boolean tryToMake(@Nullable Path outOf) {
    try {
      make(outOf);
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  private SpoolLock newLock() throws IOException {
    for (int count = 0; count <= TRIES; count++) {
      try {
        Files.createDirectories(spool, forThisUser());
        // Nobody would find files in a folder that cannot be listed.
        list(spool);
        SpoolLock made = SpoolLock.tryToMake(stem);
        if (made != null) {
          return made;
        }
      } catch (NoSuchFileException anotherHasRemovedTheSpool) {
        // It was empty.
      }
    }
    throw new IOException("no file in " + spool + " can be locked");
  }

  private FileAttribute<?>[] forThisUser() {
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    return posix ? new FileAttribute<?>[] {mode} : new FileAttribute<?>[0];
  }

  private Path pathFor(SpoolLock held) {
    String id = cluster;
    return spool.resolve(id == null ? held.owner : held.owner + "@" + id);
  }

  /** It comes before any file says that it was sent. */
  private void noteCluster() throws IOException {
    Path path = lock == null ? own : pathFor(lock);
    if (!path.equals(own)) {
      changed.add(spool);
      if (!Files.notExists(own)) {
        move(own, path);
      }
      own = path;
    }
  }

  /**
   * Moves it here from another process's folder. On a disk that has no room for a lock it stays,
   * and is sent from there.
   */
  SpoolName take(SpoolName name) throws IOException {
    changed.addAll(List.of(requireNonNull(name.leftIn()), spool));
    if (!tryToMake(null)) {
      return name;
    }
    move(pathOf(name), pathOf(name.in(null)));
    return name.in(null);
  }

  List<SpoolName> files() throws IOException {
    return filesIn(own);
  }

  /** Gives the folder up if it is empty. */
  void tidy() throws IOException {
    if (lock != null) {
      settled.removeIf(name -> discard(pathOf(name)));
      noteCluster();
      if (deleteIfEmpty(own)) {
        release();
      }
    }
  }

  /** Leaves what is there to the next client. */
  void release() throws IOException {
    wasDisturbed = !isUndisturbed();
    SpoolLock held = lock;
    lock = null;
    if (held != null) {
      held.release();
    }
  }

  /** False unless it has deleted the folder. */
  static boolean deleteIfEmpty(Path folder) throws IOException {
    try {
      return Files.deleteIfExists(folder);
    } catch (DirectoryNotEmptyException hasFiles) {
      return false;
    }
  }

  /** Returns whether it is gone. */
  private static boolean discard(Path file) {
    try {
      Files.deleteIfExists(file);
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  /** A rename that reports an error may have happened. */
  private static void move(Path from, Path to) throws IOException {
    try {
      Files.move(from, to, ATOMIC_MOVE);
    } catch (IOException failure) {
      if (!isThere(to)) {
        throw failure;
      }
    }
  }

  /** It waits for a disk that cannot tell. To guess could count a batch twice. */
  private static boolean isThere(Path path) {
    while (true) {
      try {
        Files.getLastModifiedTime(path);
        return true;
      } catch (NoSuchFileException | AccessDeniedException absent) {
        return false;
      } catch (IOException cannotTell) {
        pause();
      }
    }
  }

  private static void pause() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
  }

  /** Empty if there is no such folder. One that cannot be read does not pass for that. */
  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException none) {
      return List.of();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  static List<SpoolName> filesIn(Path folder) throws IOException {
    return list(folder).stream()
        .flatMap(file -> Stream.ofNullable(SpoolName.parse(nameOf(file))))
        .toList();
  }

  static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  private Path pathOf(SpoolName name) {
    Path leftIn = name.leftIn();
    return (leftIn == null ? own : leftIn).resolve(name.text());
  }

  static String draftName(SpoolName name, String split) {
    return name.text() + "." + split + ".tmp";
  }
}
