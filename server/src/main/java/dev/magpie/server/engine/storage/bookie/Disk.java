package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A storage node's folder, and the room that is left in it. Thread-safe.
 *
 * <p>Below the <em>reserve</em> the node says that it has no room, and only seals and results still
 * come. A ballast file is part of that reserve. With less than half of it free the disk is
 * <em>nearly full</em>: it soon deletes the ballast, and large checkpoints wait. Below a quarter,
 * it takes only what keeps the logs served. Events expire only while their log is served, so that
 * is what brings the space back. With a few megabytes left the disk is <em>spent</em>, and the
 * logs' owners ration even their seals and results.
 */
public final class Disk implements AutoCloseable {
  private static final long MB = 1 << 20;
  private static final String PREFIX = "cluster-";
  // Below a quarter of the reserve, an entry may take no more than one part in so many of the rest.
  // A result must fit, since its window's events begin to age only when it is published.
  private static final int LAST_PARTS = 32;
  // Every log writes checkpoints again and again, so they get far less.
  private static final int CHECKPOINT_PARTS = 2048;
  // What some takeovers of every log and a month of rationed seals and results need at least.
  private static final long LEAST_LAST_BYTES = 3 * MB / 2;
  // Well below the ballast, or a disk that another program has filled would be spent at once.
  private static final long MOST_LAST_BYTES = 12 * MB;
  private static final int FAILED_READS_ARE_DAMAGE = 5;
  private static final long LITTLE_ROOM_NANOS = SECONDS.toNanos(20);

  private final Path folder;
  private final File fileSystem;
  private final long maxStoredBytes;
  private final long totalBytes;
  private final long reserveBytes;
  private final FileChannel lock;
  private final AtomicLong freeBytes = new AtomicLong();
  private final AtomicLong failedReads = new AtomicLong();
  private final AtomicLong storedBytes = new AtomicLong();
  private final Set<Long> discarded = ConcurrentHashMap.newKeySet();
  private volatile long files;
  private volatile long inBallastBytes;
  private volatile long fullAtNanos;
  private volatile boolean hasRoom = true;
  private volatile boolean spent;
  private volatile boolean hasLostSegments;

  /** The cluster's id is in the folder's name, where damage to a file's bytes cannot change it. */
  Disk(Path directory, String clusterId, long maxStoredBytes) throws IOException {
    this(directory, clusterId, maxStoredBytes, Path::toFile);
  }

  /**
   * @param fileSystemOf gives what tells a folder's total and usable space
   */
  Disk(Path directory, String clusterId, long maxStoredBytes, Function<Path, File> fileSystemOf)
      throws IOException {
    this.folder = directory.resolve(PREFIX + clusterId);
    this.maxStoredBytes = maxStoredBytes;
    Files.createDirectories(directory);
    try (DirectoryStream<Path> clusters = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path other : clusters) {
        if (!other.equals(folder)) {
          throw new IOException(
              "%s holds the data of another cluster than %s; move it away, or join that cluster"
                  .formatted(other, clusterId));
        }
      }
    }
    Files.createDirectories(folder);
    this.fileSystem = fileSystemOf.apply(folder);
    this.totalBytes = fileSystem.getTotalSpace();
    this.reserveBytes = reserveOf(totalBytes);
    this.lock = lock(folder.resolve("lock"));
    measure();
  }

  static boolean exists(Path directory, String clusterId) {
    return Files.exists(directory.resolve(PREFIX + clusterId));
  }

  /** A tenth of the file system, but 64 MB to 2 GB, and a third of it at most. */
  public static long reserveOf(long totalBytes) {
    return Math.min(totalBytes / 3, Math.max(64 * MB, Math.min(totalBytes / 10, 2048 * MB)));
  }

  Path store() {
    return folder.resolve("store");
  }

  Path ledgers() {
    return store().resolve("ledgers");
  }

  /** Deletes a ledger while no store is open. A replay will not bring it back from the journal. */
  void discard(long ledger) throws IOException {
    discarded.add(ledger);
    new LedgerFiles(ledgers(), ledger).delete();
  }

  /** The ledgers that were discarded since a store last opened, which then clears them. */
  Set<Long> discarded() {
    return discarded;
  }

  /** Has a folder for the journal of each run, until the next run has replayed it. */
  Path journals() {
    return store().resolve("journal");
  }

  /** Where a damaged journal lies, until all that this node should hold has been fetched again. */
  Path setAside() {
    return folder.resolve("damaged");
  }

  Path metadataCopy() {
    return folder.resolve("metadata");
  }

  /**
   * Gives each ledger's files a second name in a folder that only an operator deletes. Restored
   * manifests may lack a ledger, which would then be taken for garbage.
   */
  void keepLedgers() throws IOException {
    link(LedgerFiles.ledgersIn(ledgers()), folder.resolve("kept"));
  }

  /** The same for a ledger that its log has gone on without. */
  void keepAsLost(long ledger) throws IOException {
    link(Set.of(ledger), lostSegments());
    hasLostSegments = true;
  }

  /** Does not block. */
  boolean hasLostSegments() {
    return hasLostSegments;
  }

  private Path lostSegments() {
    return folder.resolve("lost-segments");
  }

  private void link(Set<Long> ledgers, Path kept) throws IOException {
    Files.createDirectories(kept);
    Set<Path> paths = new HashSet<>();
    // These may hold entries that no index has yet.
    Set<Long> shared = SharedFiles.neededBy(journals());
    for (long ledger : ledgers) {
      LedgerFiles ledgerFiles = new LedgerFiles(ledgers(), ledger);
      paths.addAll(ledgerFiles.paths());
      try {
        ledgerFiles.pointers().values().forEach(pointer -> shared.add(pointer.file()));
      } catch (LedgerFiles.DamagedException mayLeadAnywhere) {
        shared.addAll(SharedFiles.allBeside(ledgers()));
      }
    }
    shared.forEach(file -> paths.add(SharedFiles.pathOf(ledgers(), file)));
    for (Path file : paths) {
      if (!Files.notExists(file)) {
        link(file, kept);
      }
    }
    sync(kept);
    sync(folder);
  }

  /** A name can come back for another file, which then gets a number behind it. */
  private static void link(Path file, Path kept) throws IOException {
    Path name = kept.resolve(file.getFileName());
    for (int version = 2; Files.exists(name); version++) {
      if (Files.isSameFile(name, file)) {
        return;
      }
      name = kept.resolve(file.getFileName() + "." + version);
    }
    Files.createLink(name, file);
  }

  /** Whether this disk is known to have lost entries, which may not have been fetched again yet. */
  boolean hasSetAside() {
    return Files.exists(setAside());
  }

  /** The journal's space comes back a file at a time, so its files are small beside the disk. */
  int fileMegabytes() {
    return (int) Math.max(1, Math.min(32, Math.min(totalBytes, maxStoredBytes) / 64 / MB));
  }

  /** The most that a start should have to read of the shared files. */
  long replayBytes() {
    return Math.max(2 * MB, Math.min(256 * MB, Math.min(totalBytes, maxStoredBytes) / 32));
  }

  long storedBytes() {
    return storedBytes.get();
  }

  long files() {
    return files;
  }

  long roomBytes() {
    long room =
        Math.min(freeBytes.get() + inBallastBytes - reserveBytes, maxStoredBytes - storedBytes());
    return hasRoom ? Math.max(0, room) : 0;
  }

  boolean hasRoom() {
    return hasRoom;
  }

  boolean isSpent() {
    return spent;
  }

  /** Counts a start that could write but not read, and says whether to take it for damage now. */
  boolean keepsFailingReads() {
    return failedReads.incrementAndGet() % FAILED_READS_ARE_DAMAGE == 0;
  }

  /** A start has read all that it needs, so the failures before it have passed. */
  void forgetFailedReads() {
    failedReads.set(0);
  }

  boolean isNearlyFull() {
    return freeBytes.get() < reserveBytes / 2;
  }

  /** The size of entry that {@link #admit} will take for some time to come. */
  long fittingBytes() {
    long free = Math.max(0, freeBytes.get());
    long besideBallast = inBallastBytes == 0 ? 0 : (free - reserveBytes / 4) / LAST_PARTS;
    return isNearlyFull() ? Math.max(besideBallast, free / CHECKPOINT_PARTS) : Long.MAX_VALUE;
  }

  /**
   * Whether an entry may be written. It may take its size twice: in the journal, then in a ledger.
   *
   * <p>Markers, seals and results are small, and so go on for longest. So do write-backs, without
   * which no log can be taken over. The last few megabytes, which are less than the ballast gives
   * back, are for the metadata that a trim must write.
   *
   * @param owedBytes what is in the journal only, and must fit too, or the next replay would not
   */
  boolean admit(int entryBytes, long owedBytes, boolean isWriteBack) {
    long floor = isWriteBack ? 0 : Math.min(reserveBytes / 4, (long) entryBytes * LAST_PARTS);
    if (freeBytes.get() - 2L * entryBytes - owedBytes <= Math.max(floor, metadataBytes())) {
      return false;
    }
    freeBytes.addAndGet(-2L * entryBytes);
    storedBytes.addAndGet(entryBytes);
    spent |= freeBytes.get() < spentBelow();
    return true;
  }

  /**
   * Makes the names of the store and of what was set aside durable, with those of their parents.
   */
  void syncFolders() throws IOException {
    if (hasSetAside()) {
      sync(setAside());
    }
    for (Path each :
        List.of(journals(), store(), folder, folder.resolve(".."), folder.resolve("../.."))) {
      sync(each);
    }
  }

  void measureFree() {
    measureFree(System.nanoTime());
  }

  void measureFree(long nowNanos) {
    long free = fileSystem.getUsableSpace();
    freeBytes.set(free);
    inBallastBytes = ballast().toFile().length();
    long unused = free + inBallastBytes;
    if (unused <= reserveBytes || storedBytes() >= maxStoredBytes) {
      hasRoom = false;
      fullAtNanos = nowNanos;
    } else if ((unused > reserveBytes * 9 / 8 && storedBytes() < maxStoredBytes / 10 * 9)
        // Little room counts only once it has lasted, so that the answer does not flap.
        || nowNanos - fullAtNanos >= LITTLE_ROOM_NANOS) {
      hasRoom = true;
    }
    spent = free < (spent ? spentBelow() * 9 / 8 : spentBelow());
  }

  void measure() {
    LongSummaryStatistics sizes = sizesIn(store().toFile()).summaryStatistics();
    storedBytes.set(sizes.getSum());
    files = sizes.getCount();
    hasLostSegments = Files.exists(lostSegments());
    measureFree();
  }

  private long spentBelow() {
    long last = Math.max(reserveBytes / 16, Math.min(reserveBytes / 3, LEAST_LAST_BYTES));
    return metadataBytes() + Math.min(last, MOST_LAST_BYTES);
  }

  private long metadataBytes() {
    return ballastBytes() / 8;
  }

  private long ballastBytes() {
    return Math.min(reserveBytes / 2, 32 * MB);
  }

  private Path ballast() {
    return folder.resolve("ballast");
  }

  void tendBallast() throws IOException {
    Path ballast = ballast();
    long bytes = ballastBytes();
    long free = fileSystem.getUsableSpace();
    // Events stop above this, so a disk that they have filled still has its ballast.
    if (free < Math.max((reserveBytes - bytes) / 2, spentBelow() * 9 / 8)) {
      Files.deleteIfExists(ballast);
    } else if (free > reserveBytes * 5 / 4 + bytes && ballast.toFile().length() < bytes) {
      // Random, or a file system that compresses would not set the space aside.
      byte[] block = new byte[(int) MB];
      ThreadLocalRandom.current().nextBytes(block);
      try (OutputStream out = Files.newOutputStream(ballast)) {
        for (long written = 0; written < bytes; written += block.length) {
          out.write(block);
        }
      }
    }
  }

  /** Syncs a folder, and so the names in it. */
  static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Reads into an empty buffer until it is full or the file ends. */
  static void readInto(ByteBuffer bytes, FileChannel file, long offset) throws IOException {
    int read = 0;
    while (read >= 0 && bytes.hasRemaining()) {
      read = file.read(bytes, offset + bytes.position());
    }
  }

  public static void delete(Path tree) throws IOException {
    if (Files.exists(tree)) {
      try (Stream<Path> paths = Files.walk(tree)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static FileChannel lock(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another process is using " + file.getParent());
    }
    return channel;
  }

  private LongStream sizesIn(File file) {
    // Only files have an ending, and asking one for its children costs more than its size does.
    File[] children = file.getName().contains(".") ? null : file.listFiles();
    return children == null
        ? LongStream.of(sizeOf(file))
        : Stream.of(children).flatMapToLong(this::sizesIn);
  }

  /** A journal's file ends in a hole, which takes no space but may be longer than the rest. */
  private long sizeOf(File file) {
    long length = file.length();
    return file.getName().endsWith(".txn") ? Math.min(length, fileMegabytes() * MB) : length;
  }
}
