package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static dev.magpie.server.engine.storage.bookie.JournalRecord.HEADER_BYTES;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.contracts.runtime.DiskCalls;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.storage.bookie.LedgerFiles.Appender;
import dev.magpie.server.engine.storage.bookie.LedgerFiles.DamagedException;
import dev.magpie.server.engine.storage.bookie.PendingEntries.Pending;
import dev.magpie.server.engine.storage.bookie.StoreJournal.Appended;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's entries: in its {@link StoreJournal} at first, and soon in their {@link LedgerFiles}.
 *
 * <p>An entry is acknowledged once the journal has synced it. One thread then writes it to its
 * ledger's file, or only a {@link Pointer} if the entry {@link EntryPlacement stays} in the
 * journal's. Another makes <em>checkpoints</em>: it syncs and indexes what was written, and only
 * then lets the journal's old files go. So a slow sync of the ledgers holds up no append.
 *
 * <p>The first failure of any write or sync ends the store for good: it acknowledges nothing more,
 * and completes no checkpoint. Nothing is retried, since a sync that succeeds after one has failed
 * proves nothing. The next store writes it all again from the journal.
 *
 * <p>It also ends when it finds that one of its files was deleted, since only the next run checks
 * every copy at once. Thread-safe.
 */
final class LedgerStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerStore.class);
  private static final long WRITE_EVERY_MS = 250;
  private static final long POLL_MS = 100;
  private static final long CHECKPOINT_EVERY_MS = 3000;
  private static final long CHECK_FILES_EVERY_MS = 3000;
  private static final long LAST_CHECKPOINT_MS = 30_000;
  // Beyond these, appends fail until the disk has caught up, and their writers send them again.
  private static final long MAX_UNWRITTEN_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 4);
  private static final int MAX_UNINDEXED = 1 << 17;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final Disk disk;
  private final Path folder;
  private final long checkpointBytes;
  private final EntryPlacement placement;
  private final SharedFiles shared;
  private final Compactor compactor;
  private final StoreJournal journal;
  private final FileWatch watch;
  private final Set<Long> ledgers = ConcurrentHashMap.newKeySet();
  private final Set<Long> toDelete = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final List<Thread> threads =
      List.of(
          Threads.daemon("storage-write", () -> repeat(WRITE_EVERY_MS, this::write)),
          Threads.daemon("storage-checkpoint", () -> repeat(POLL_MS, this::tendFiles)));

  // Guarded by this, which is never held over I/O. Invariant: checkpointed <= synced <= records.
  private final PendingEntries pending = new PendingEntries();
  private long bytesSinceCheckpoint;
  private long records;
  private volatile long synced;
  private volatile long checkpointed;
  private boolean stopping;
  // Times the first record that has come since the journal's last answer.
  private final AtomicReference<DiskCalls.@Nullable Call> timed = new AtomicReference<>();

  // Guarded by the first: what was written since the last checkpoint began.
  private final Map<Long, Appender> appenders = new HashMap<>();
  private final List<Pending> written = new ArrayList<>();

  private boolean mayFreeSharedFiles = true;
  private long filesCheckedAt = System.nanoTime();
  private long checkpointAt = System.nanoTime();

  /** Replays the journals of earlier runs, and begins its own. */
  LedgerStore(Disk disk, StorageSettings settings) throws IOException {
    this.disk = disk;
    folder = disk.ledgers();
    int fileBytes = disk.fileMegabytes() << 20;
    StorageEngine engine = settings.engine();
    checkpointBytes = engine == StorageEngine.BOOKKEEPER ? 2L * fileBytes : disk.replayBytes();
    placement = new EntryPlacement(settings);
    OldJournals.replayAll(disk);
    disk.discarded().clear();
    ledgers.addAll(LedgerFiles.ledgersIn(folder));
    watch = new FileWatch(folder);
    ledgers.forEach(ledger -> watch.lookAt(filesOf(ledger)));
    shared = new SharedFiles(folder);
    compactor = new Compactor(this, shared, fileBytes / 4);
    long tag = newTag();
    // The tag is in the folder's name, where damage to a file's bytes cannot change it.
    Path own = disk.journals().resolve(HexFormat.of().toHexDigits(tag));
    Files.createDirectory(own);
    disk.syncFolders();
    journal =
        engine == StorageEngine.BOOKKEEPER
            ? new FailStopJournal(own, tag, disk.fileMegabytes(), MAX_UNINDEXED + 16, this::fail)
            : new SharedJournal(own, tag, shared, disk, engine == StorageEngine.DIRECT, this::fail);
    threads.forEach(Thread::start);
  }

  /**
   * Copies the entry and serves it from now on. Never blocks.
   *
   * @param whenDone hears whether the entry is synced, unless the store stops first
   */
  synchronized void add(ByteBuf entry, boolean isWriteBack, Consumer<Boolean> whenDone)
      throws IOException, InterruptedException {
    take(entry, isWriteBack, placement.staysInJournal(entry), whenDone);
  }

  /**
   * Has the next checkpoint put an entry that was read from the index into its ledger's own file.
   * Says no if the index is about to get a later one under that id.
   */
  synchronized boolean addAgain(ByteBuf entry) throws IOException, InterruptedException {
    if (pending.of(LedgerEntry.ledgerOf(entry)).containsKey(LedgerEntry.idOf(entry))) {
      return false;
    }
    take(entry, true, false, ok -> {}).moved = true;
    return true;
  }

  private Pending take(
      ByteBuf entry, boolean isWriteBack, boolean stays, Consumer<Boolean> whenDone)
      throws IOException, InterruptedException {
    checkKeepingUp();
    int size = entry.readableBytes();
    if (!disk.admit(size, pending.bytesInMemory(), isWriteBack)) {
      throw new IOException("the disk is full");
    }
    long ledger = LedgerEntry.ledgerOf(entry);
    long id = LedgerEntry.idOf(entry);
    JournalRecord header =
        new JournalRecord(records, synced, checkpointed, ledger, id, size, stays);
    Pending added = new Pending(header);
    Appended appended =
        log(
            header,
            entry,
            ok -> {
              if (ok && stays) {
                dropFromMemory(added);
              }
              whenDone.accept(ok);
            });
    pending.add(added, appended);
    bytesSinceCheckpoint += HEADER_BYTES + size;
    return added;
  }

  private synchronized void dropFromMemory(Pending entry) {
    pending.dropFromMemory(entry);
  }

  /** Like {@link #add}, for an entry that is served already, but may not be synced yet. */
  synchronized void confirm(Consumer<Boolean> whenDone) throws IOException, InterruptedException {
    checkKeepingUp();
    bytesSinceCheckpoint += HEADER_BYTES;
    logEmptyRecord(whenDone);
  }

  private void checkKeepingUp() throws IOException {
    checkRunning();
    if (stopping) {
      throw new IOException("it is stopping");
    }
    if (pending.bytesInMemory() > MAX_UNWRITTEN_BYTES || records - checkpointed > MAX_UNINDEXED) {
      throw new IOException("the disk is too far behind");
    }
  }

  /** Gives its number. */
  private synchronized long logEmptyRecord(Consumer<Boolean> whenDone)
      throws IOException, InterruptedException {
    JournalRecord header = new JournalRecord(records, synced, checkpointed, 0, 0, 0, false);
    log(header, Unpooled.EMPTY_BUFFER, whenDone).record().release();
    return records - 1;
  }

  /**
   * The intact entry, or null if there is no sign that it ever came.
   *
   * @throws DamagedException if there is such a sign. Any other failure says nothing of the entry.
   */
  @Nullable ByteBuf read(long ledger, long entryId) throws IOException {
    try (OpenFiles open = new OpenFiles()) {
      return read(ledger, entryId, open);
    }
  }

  /** The same for one of a row. */
  @Nullable ByteBuf read(long ledger, long entryId, OpenFiles open) throws IOException {
    long checkpointedBefore = checkpointed;
    try {
      return readOnce(ledger, entryId, open);
    } catch (DamagedException e) {
      if (checkpointed == checkpointedBefore) {
        throw e;
      }
      // It may have been moved meanwhile, and its old file deleted. That happens only once.
      return readOnce(ledger, entryId, open);
    }
  }

  private @Nullable ByteBuf readOnce(long ledger, long entryId, OpenFiles open) throws IOException {
    Pending entry;
    synchronized (this) {
      checkRunning();
      entry = pending.of(ledger).get(entryId);
      if (entry != null && entry.record != null) {
        return entry.entry().copy();
      }
    }
    if (entry == null) {
      return filesOf(ledger).read(entryId, open);
    }
    return entry.pointer != null
        ? filesOf(ledger).read(entryId, entry.pointer, open)
        : filesOf(ledger).read(entryId, requireNonNull(entry.slot), open);
  }

  /** Whether the journal has synced every entry of the ledger that is served. */
  synchronized boolean hasSynced(long ledger) {
    return pending.of(ledger).values().stream()
        .allMatch(entry -> entry.moved || entry.number < synced);
  }

  /** Whether the ledger's index has lost its end, and with it the sign that some entries came. */
  boolean hasLostSlots(long ledger) throws IOException {
    // Entries that are on their way to the index look the same.
    return isSettled(ledger) && filesOf(ledger).hasLostSlots() && isSettled(ledger);
  }

  /** The highest id that may have an entry here, or -1. */
  long lastId(long ledger) throws IOException {
    long last;
    synchronized (this) {
      last = isSettled(ledger) ? -1 : pending.of(ledger).lastKey();
    }
    return Math.max(last, filesOf(ledger).slots() - 1);
  }

  Set<Long> ledgers() {
    return Set.copyOf(ledgers);
  }

  /** Its files go once its entries are indexed. Only a later entry brings the ledger back. */
  void delete(long ledger) {
    toDelete.add(ledger);
  }

  /** Leaves the journal for the next start, just as a crash does, unless it has been deleted. */
  @Override
  public void close() {
    journal.deletedFile().ifPresent(watch::expect);
    // If a file is gone, the other thread now makes a last checkpoint, and then stops the store.
    if (watch.gone() != null
        && !Uninterruptibles.awaitUninterruptibly(stopped, LAST_CHECKPOINT_MS, MILLISECONDS)) {
      LOG.error("{} was deleted, and the disk is too slow for a last checkpoint", watch.gone());
    }
    fail(new IOException("it was closed"));
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    }
    journal.shutdown();
    appenders.values().forEach(this::closeQuietly);
    synchronized (this) {
      pending.releaseAll();
      stopTiming();
    }
  }

  /** The journal answers in the order of the records. */
  private Appended log(JournalRecord header, ByteBuf entry, Consumer<Boolean> whenDone)
      throws IOException, InterruptedException {
    if (timed.get() == null) {
      timed.set(DiskCalls.begin("storage"));
    }
    Appended appended =
        journal.append(
            header,
            entry,
            done -> {
              boolean ok = done && failure.get() == null;
              if (ok) {
                synced = header.number() + 1;
              }
              stopTiming();
              whenDone.accept(ok);
            });
    // Only now, since a number that no record has would look like damage.
    records++;
    return appended;
  }

  private void stopTiming() {
    DiskCalls.Call call = timed.getAndSet(null);
    if (call != null) {
      call.end();
    }
  }

  /** Writes what the journal has synced, so that a ledger's file holds nothing else. */
  private void write() throws IOException {
    synchronized (appenders) {
      // The other thread may have failed in here, and left a file's end unknown.
      checkRunning();
      List<Pending> entries;
      synchronized (this) {
        entries = pending.unwrittenBefore(synced);
      }
      Map<Long, List<Pending>> byLedger =
          entries.stream().collect(Collectors.groupingBy(entry -> entry.ledger));
      Map<Long, Long> offsets = new HashMap<>();
      try {
        for (Map.Entry<Long, List<Pending>> batch : byLedger.entrySet()) {
          offsets.put(batch.getKey(), write(batch.getKey(), batch.getValue()));
        }
      } catch (IOException | RuntimeException e) {
        fail(e);
        throw e;
      }
      markWritten(entries, offsets);
    }
  }

  /** Gives the offset of the first. */
  private long write(long ledger, List<Pending> entries) throws IOException {
    for (Pending entry : entries) {
      if (entry.pointer != null) {
        shared.count(ledger, entry.pointer);
      }
    }
    long[] ids = entries.stream().mapToLong(entry -> entry.id).toArray();
    return appenderOf(ledger)
        .append(ids, entries.stream().map(Pending::entryOrPointer).toArray(ByteBuf[]::new));
  }

  private synchronized void markWritten(List<Pending> entries, Map<Long, Long> offsets) {
    for (Pending entry : entries) {
      long size = entry.ledgerBytes;
      pending.markWritten(entry, offsets.merge(entry.ledger, size, Long::sum) - size);
      written.add(entry);
    }
  }

  private Appender appenderOf(long ledger) throws IOException {
    Appender appender = appenders.get(ledger);
    if (appender == null) {
      ledgers.add(ledger);
      watch.lookAt(filesOf(ledger));
      appender = filesOf(ledger).appender();
      appenders.put(ledger, appender);
      watch.lookAt(filesOf(ledger));
    }
    return appender;
  }

  private void tendFiles() throws IOException, InterruptedException {
    deleteLedgers();
    if (Futures.millisSince(filesCheckedAt) >= CHECK_FILES_EVERY_MS) {
      filesCheckedAt = System.nanoTime();
      journal.deletedFile().ifPresent(watch::expect);
      shared.deletedFile().ifPresent(watch::expect);
      watch.lookAtAll();
      mayFreeSharedFiles = true;
    }
    Path gone = watch.gone();
    if (gone != null) {
      synchronized (this) {
        stopping = true;
      }
      // If the journal is gone, maybe on every machine, no replay will supply the last entries.
      checkpoint();
      throw new IOException(gone + " was deleted while it ran");
    }
    if (isCheckpointDue()) {
      checkpoint();
    }
    if (mayFreeSharedFiles) {
      mayFreeSharedFiles = shared.countEarlierLedgers(POLL_MS / 2);
      shared.deleteUnused();
      mayFreeSharedFiles |= compactor.step();
    }
  }

  private synchronized boolean isCheckpointDue() {
    return bytesSinceCheckpoint > 0
        && (bytesSinceCheckpoint >= checkpointBytes
            || records - checkpointed >= MAX_UNINDEXED / 4
            || Futures.millisSince(checkpointAt) >= CHECKPOINT_EVERY_MS);
  }

  /** Only on the thread that tends the files. */
  void checkpoint() throws IOException, InterruptedException {
    synchronized (this) {
      bytesSinceCheckpoint = 0;
    }
    checkpointAt = System.nanoTime();
    StoreJournal.Mark mark = journal.mark();
    // The journal moves its mark before it answers, so the answers must catch up with the mark.
    long covered = report() + 1;
    commit();
    synchronized (this) {
      verify(
          checkpointed <= covered && covered <= synced && synced <= records,
          "a checkpoint covers records that are not synced");
      checkpointed = covered;
    }
    // A replay must know that the records in the files that are about to go are not missed.
    report();
    mark.releaseEarlierFiles();
    mayFreeSharedFiles = true;
  }

  /** Writes a record without an entry, waits until it is synced, and gives its number. */
  private long report() throws IOException, InterruptedException {
    CountDownLatch done = new CountDownLatch(1);
    long number = logEmptyRecord(ok -> done.countDown());
    while (!done.await(POLL_MS, MILLISECONDS)) {
      checkRunning();
    }
    checkRunning();
    return number;
  }

  private void commit() throws IOException {
    Map<Long, Appender> open;
    List<Pending> entries;
    synchronized (appenders) {
      write();
      open = new HashMap<>(appenders);
      entries = List.copyOf(written);
      appenders.clear();
      written.clear();
    }
    try {
      for (Map.Entry<Long, Appender> ledger : open.entrySet()) {
        watch.lookAt(filesOf(ledger.getKey()));
        ledger.getValue().commit();
        ledger.getValue().close();
        watch.expectBoth(filesOf(ledger.getKey()));
      }
      Disk.sync(folder);
    } finally {
      open.values().forEach(this::closeQuietly);
    }
    synchronized (this) {
      entries.forEach(pending::markIndexed);
    }
  }

  private void deleteLedgers() throws IOException {
    for (long ledger : List.copyOf(toDelete)) {
      synchronized (appenders) {
        if (!appenders.containsKey(ledger) && isSettled(ledger)) {
          filesOf(ledger).delete();
          watch.forget(filesOf(ledger));
          shared.forget(ledger);
          mayFreeSharedFiles = true;
          ledgers.remove(ledger);
          toDelete.remove(ledger);
        }
      }
    }
  }

  private synchronized boolean isSettled(long ledger) {
    return pending.of(ledger).isEmpty();
  }

  private void repeat(long pauseMs, Step step) {
    try {
      while (!stopped.await(pauseMs, MILLISECONDS)) {
        step.run();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail(e);
    }
  }

  private void fail(Exception cause) {
    failure.compareAndSet(null, cause);
    stopped.countDown();
  }

  void checkRunning() throws IOException {
    Exception cause = failure.get();
    if (cause != null) {
      throw new IOException(Futures.messageOf(cause), cause);
    }
  }

  LedgerFiles filesOf(long ledger) {
    return new LedgerFiles(folder, ledger);
  }

  private void closeQuietly(Appender appender) {
    try {
      appender.close();
    } catch (IOException e) {
      fail(e);
    }
  }

  /** With ones in every byte, so that zeros are never near it. */
  private static long newTag() {
    return new SecureRandom().nextLong() | 0x0101010101010101L;
  }
}
