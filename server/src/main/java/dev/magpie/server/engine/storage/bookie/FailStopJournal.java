package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static dev.magpie.server.engine.storage.bookie.JournalRecord.HEADER_BYTES;

import dev.magpie.server.contracts.log.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.BufferedChannel;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * BookKeeper's journal, which reports every failure. As it comes, it only logs a failure of the
 * last sync of a full file, and then calls the entries in that file synced. It may also acknowledge
 * entries in a full file when it has synced only the next one.
 */
final class FailStopJournal extends Journal implements StoreJournal {
  private static final int FILE_HEADER_BYTES = 512;
  private static final long GROUP_WAIT_NANOS = 2_000_000;

  private final class JournalFile extends BufferedChannel {
    JournalFile(FileChannel channel, int capacity) throws IOException {
      super(PooledByteBufAllocator.DEFAULT, channel, capacity);
    }

    /**
     * The first record of a group waits here for the others. In the journal's own wait, each of
     * them would wake its thread.
     */
    @Override
    public void write(ByteBuf length, ByteBuf record) throws IOException {
      if (position() == getFileChannelPosition()) {
        LockSupport.parkNanos(GROUP_WAIT_NANOS);
      }
      super.write(length, record);
    }

    @Override
    public long forceWrite(boolean withMetadata) throws IOException {
      synchronized (syncing) {
        try {
          return super.forceWrite(withMetadata);
        } catch (IOException e) {
          throw report(new IOException("its journal cannot be synced: " + e.getMessage(), e));
        }
      }
    }

    @Override
    public synchronized void close() throws IOException {
      synchronized (syncing) {
        files.remove(this);
      }
      super.close();
    }
  }

  private final long tag;
  private final Consumer<IOException> onFailure;
  private final List<BufferedChannel> files = new CopyOnWriteArrayList<>();
  // Of two syncs of one file, only one hears of a failure. It must report it before the other ends.
  private final Object syncing = new Object();
  // The numbers of the files that a replay would need.
  private final NavigableSet<Long> needed = new ConcurrentSkipListSet<>();

  /**
   * @param queued appends never block while there are no more than this many under way
   * @param onFailure hears of a failed sync before any append that it concerns is answered
   */
  FailStopJournal(
      Path folder, long tag, int fileMegabytes, int queued, Consumer<IOException> onFailure)
      throws IOException {
    this(folder, tag, configuration(fileMegabytes, queued), onFailure);
    start();
  }

  private FailStopJournal(
      Path folder, long tag, ServerConfiguration conf, Consumer<IOException> onFailure)
      throws IOException {
    super(
        0,
        folder.toFile(),
        conf,
        new LedgerDirsManager(conf, new File[0], new DiskChecker(0.99f, 0.99f)),
        NullStatsLogger.INSTANCE,
        PooledByteBufAllocator.DEFAULT,
        () -> onFailure.accept(new IOException("its journal cannot be written")));
    this.tag = tag;
    this.onFailure = onFailure;
  }

  @Override
  public Appended append(JournalRecord header, ByteBuf entry, Consumer<Boolean> whenDone)
      throws InterruptedException {
    verify(!header.stays(), "this journal deletes its files");
    int size = header.entryBytes();
    // Nobody would release an empty record that the journal holds when it stops.
    ByteBuf record =
        size == 0
            ? Unpooled.buffer(HEADER_BYTES)
            : PooledByteBufAllocator.DEFAULT.directBuffer(HEADER_BYTES + size);
    header.writeTo(record, tag).writeBytes(entry, entry.readerIndex(), size);
    logAddEntry(
        0,
        header.number(),
        record,
        false,
        (code, ledger, id, bookie, unused) -> whenDone.accept(code == 0),
        this);
    return new Appended(record, null);
  }

  @Override
  public Mark mark() {
    Checkpoint checkpoint = newCheckpoint();
    long oldestFile = inUse();
    return () -> {
      needed.headSet(oldestFile).clear();
      checkpointComplete(checkpoint, true);
    };
  }

  /** Called for each new file, once its header is written. */
  @Override
  public BufferedChannelBuilder getBufferedChannelBuilder() {
    return (channel, capacity) -> {
      BufferedChannel file = new JournalFile(channel, capacity);
      files.add(file);
      if (file.position() != FILE_HEADER_BYTES) {
        throw report(new IOException("its journal's header was cut short"));
      }
      syncFilesBefore(file);
      listJournalIds(getJournalDirectory(), null).stream()
          .max(Long::compare)
          .ifPresent(needed::add);
      Disk.sync(getJournalDirectory().toPath());
      return file;
    };
  }

  /** Also closes the files that a journal leaves open when it fails. */
  @Override
  public synchronized void shutdown() {
    super.shutdown();
    for (BufferedChannel file : files) {
      try {
        file.close();
      } catch (IOException e) {
        onFailure.accept(e);
      }
    }
  }

  /** The number of the file that it has last written a record to, or 0 before the first. */
  private long inUse() {
    return getLastLogMark().getCurMark().getLogFileId();
  }

  @Override
  public Optional<Path> deletedFile() {
    // A checkpoint may delete one while we look.
    return Stream.concat(needed.stream(), Stream.of(inUse()))
        .filter(file -> Files.notExists(pathOf(file)))
        .filter(file -> needed.contains(file) || file == inUse())
        .map(this::pathOf)
        .findFirst();
  }

  private Path pathOf(long file) {
    Path folder = getJournalDirectory().toPath();
    return file == 0 ? folder : folder.resolve(Long.toHexString(file) + ".txn");
  }

  /** A replay reads all the files that are left, so there is no mark that could go wrong. */
  @Override
  protected void persistLastLogMark(LastLogMark mark) {}

  /** The journal takes a sync of its newest file for a sync of all that it has written. */
  private void syncFilesBefore(BufferedChannel newest) throws IOException {
    synchronized (syncing) {
      for (BufferedChannel full : files) {
        if (!full.equals(newest)) {
          full.forceWrite(false);
        }
      }
    }
  }

  private IOException report(IOException failure) {
    onFailure.accept(failure);
    return failure;
  }

  private static ServerConfiguration configuration(int fileMegabytes, int queued) {
    ServerConfiguration conf = new ServerConfiguration();
    conf.setJournalSyncData(true).setJournalMaxGroupWaitMSec(0);
    // A beat's entries fit, so they take one write and one sync.
    conf.setJournalWriteBufferSizeKB(512).setJournalBufferedWritesThreshold(4 << 20);
    // Dropping its pages from the cache needs access to the insides of the JDK.
    conf.setJournalRemovePagesFromCache(false);
    conf.setMaxJournalSizeMB(fileMegabytes).setMaxBackupJournals(0);
    // For each entry it extends the file by one such step at most, with a sector of zeros. With a
    // step that is shorter than an entry, it falls behind and writes the zeros over that entry.
    conf.setProperty("journalPreAllocSizeMB", LogStore.MAX_ENTRY_BYTES >> 20);
    // The caller bounds the memory, since a thread that waited here for a dead journal would hang.
    conf.setJournalMaxMemorySizeMb(0).setJournalQueueSize(queued);
    return conf;
  }
}
