package dev.magpie.server.storage.bookie;

import dev.magpie.server.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;

/**
 * BookKeeper's ledger storage, made to stop at its first failure to write.
 *
 * <p>As it comes, it logs a failed flush and goes on. Its next checkpoint then finds nothing new to
 * write, succeeds, and deletes the journal that held the only copy on disk. Here no checkpoint
 * succeeds after one has failed, so the journal stays for the next start to replay.
 *
 * <p>It also refuses to be used once it is closing. A bookie whose journal fails closes its storage
 * while requests and repair go on, and the index and the caches are native memory: to touch them
 * afterwards crashes the process.
 */
final class FailStopStorage extends DbLedgerStorage {
  private interface Use<T> {
    T run() throws IOException, BookieException;
  }

  private final ReadWriteLock inUse = new ReentrantReadWriteLock();
  private final FileUse fileUse = new FileUse();
  private volatile @Nullable Exception failure;
  private volatile boolean closing;

  @Nullable Exception failure() {
    return failure;
  }

  FileUse fileUse() {
    return fileUse;
  }

  void fail(Exception cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** The journal has no checksums, so after a power cut its replay may offer a torn entry. */
  @Override
  public long addEntry(ByteBuf entry) throws IOException, BookieException {
    return LedgerEntry.isIntact(entry)
        ? whileOpen(() -> super.addEntry(entry))
        : LedgerEntry.idOf(entry);
  }

  @Override
  public ByteBuf getEntry(long ledger, long entry) throws IOException, BookieException {
    return whileOpen(() -> super.getEntry(ledger, entry));
  }

  @Override
  public boolean entryExists(long ledger, long entry) throws IOException, BookieException {
    return whileOpen(() -> super.entryExists(ledger, entry));
  }

  @Override
  public long getLastAddConfirmed(long ledger) throws IOException, BookieException {
    return whileOpen(() -> super.getLastAddConfirmed(ledger));
  }

  @Override
  public void shutdown() throws InterruptedException {
    // The bookie has flushed by now, or cannot. A flush that failed here would leave files open.
    inUse.writeLock().lock();
    try {
      closing = true;
    } finally {
      inUse.writeLock().unlock();
    }
    super.shutdown();
  }

  private <T> T whileOpen(Use<T> use) throws IOException, BookieException {
    inUse.readLock().lock();
    try {
      if (closing) {
        throw new IOException("the store has stopped", failure);
      }
      return use.run();
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** BookKeeper gives this thread one second, and then closes the index that it is writing to. */
  private static void finishCleanup(SingleDirectoryDbLedgerStorage storage)
      throws InterruptedException {
    try {
      Field field = SingleDirectoryDbLedgerStorage.class.getDeclaredField("cleanupExecutor");
      field.setAccessible(true);
      ExecutorService cleanup = (ExecutorService) field.get(storage);
      cleanup.shutdown();
      cleanup.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("BookKeeper's storage has changed", e);
    }
  }

  @Override
  protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
      ServerConfiguration conf,
      LedgerManager ledgerManager,
      LedgerDirsManager ledgerDirs,
      LedgerDirsManager indexDirs,
      EntryLogger entryLogger,
      StatsLogger stats,
      long writeCacheBytes,
      long readCacheBytes,
      int readAheadEntries,
      long readAheadBytes)
      throws IOException {
    return new SingleDirectoryDbLedgerStorage(
        conf,
        ledgerManager,
        ledgerDirs,
        indexDirs,
        entryLogger,
        fileUse,
        allocator,
        writeCacheBytes,
        readCacheBytes,
        readAheadEntries,
        readAheadBytes) {
      @Override
      public synchronized void checkpoint(Checkpoint checkpoint) throws IOException {
        if (failure != null || closing) {
          throw new IOException("the store has stopped", failure);
        }
        try {
          super.checkpoint(checkpoint);
        } catch (IOException | RuntimeException e) {
          fail(e);
          throw e;
        }
      }

      @Override
      public synchronized void flush() throws IOException {
        if (!closing) {
          super.flush();
        }
      }

      @Override
      public void shutdown() throws InterruptedException {
        // The lock waits for a checkpoint that is under way, which ends by asking for a cleanup.
        synchronized (this) {
          finishCleanup(this);
        }
        super.shutdown();
      }
    };
  }
}
