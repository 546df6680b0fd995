package dev.magpie.server.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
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
 */
final class FailStopStorage extends DbLedgerStorage {
  private volatile @Nullable Exception failure;
  private volatile boolean closing;

  @Nullable Exception failure() {
    return failure;
  }

  void fail(Exception cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** The journal has no checksums, so after a power cut its replay may offer a torn entry. */
  @Override
  public long addEntry(ByteBuf entry) throws IOException, BookieException {
    return Entry.isIntact(entry) ? super.addEntry(entry) : Entry.idOf(entry);
  }

  @Override
  public void shutdown() throws InterruptedException {
    // The bookie has flushed by now, or cannot. A flush that failed here would leave files open.
    closing = true;
    super.shutdown();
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
        stats,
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
    };
  }
}
