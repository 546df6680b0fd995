package dev.magpie.server.storage.bookie;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.storage.fleet.Addressee;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Fleet.Report;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.fleet.OwnFleet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.jspecify.annotations.Nullable;

/** BookKeeper's bookie, which takes and says only what its {@link BookieGuard} allows. */
final class GuardedBookie extends BookieImpl implements LocalStore {
  private static final long QUIET_MS = 20_000;
  private static final byte[] NO_KEY = {};

  private final FailStopStorage storage;
  private final Disk disk;
  private final Addressee self;

  private final BookieGuard guard = new BookieGuard();
  private volatile long deletedAt = System.nanoTime();
  private boolean started;

  GuardedBookie(
      ServerConfiguration conf,
      FailStopStorage storage,
      LedgerDirsManager dirs,
      Disk disk,
      Addressee self)
      throws IOException, InterruptedException, BookieException {
    super(
        conf,
        null,
        storage,
        dirs.getDiskChecker(),
        dirs,
        dirs,
        NullStatsLogger.INSTANCE,
        PooledByteBufAllocator.DEFAULT,
        BookieServiceInfo.NO_INFO);
    this.storage = storage;
    this.disk = disk;
    this.self = self;
  }

  BookieGuard guard() {
    return guard;
  }

  /** Only once, though the server calls it again. */
  @Override
  public synchronized void start() {
    if (!started) {
      started = true;
      super.start();
    }
  }

  @Override
  public void addEntry(
      ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] to)
      throws IOException, BookieException, InterruptedException {
    try {
      admit(entry, to);
      BookieGuard.Verdict verdict =
          guard.append(
              LedgerEntry.ledgerOf(entry),
              LedgerEntry.idOf(entry),
              () -> store(entry, callback, context));
      if (verdict != BookieGuard.Verdict.TAKEN) {
        throw BookieException.create(
            verdict == BookieGuard.Verdict.FENCED
                ? BookieException.Code.LedgerFencedException
                : BookieException.Code.UnauthorizedAccessException);
      }
    } finally {
      entry.release();
    }
  }

  @Override
  public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object context, byte[] to)
      throws IOException, BookieException, InterruptedException {
    try {
      admit(entry, to);
      guard.restore(
          LedgerEntry.ledgerOf(entry),
          LedgerEntry.idOf(entry),
          () -> store(entry, callback, context));
    } finally {
      entry.release();
    }
  }

  @Override
  public CompletableFuture<Boolean> fenceLedger(long ledger, byte[] to) throws IOException {
    if (!isAddressee(to)) {
      throw new IOException("the fence is meant for another node, or a later run");
    }
    guard.fence(ledger);
    return completedFuture(true);
  }

  @Override
  public ByteBuf readEntry(long ledger, long entryId) throws IOException, BookieException {
    checkRunning();
    if (ledger == OwnFleet.REPORT_LEDGER) {
      byte[] report = Json.toBytes(new Report(guard.trustedFrom(), disk.hasRoom()));
      return LedgerEntry.of(ledger, entryId, -1, 0, report).writeTo(Unpooled.buffer());
    }
    if (guard.neverHad(ledger, entryId)) {
      throw new Bookie.NoEntryException(ledger, entryId);
    }
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      guard.reportMissing(ledger, entryId);
      if (entryId != Bookies.LAST_ENTRY
          && (guard.hasTaken(ledger, entryId)
              || disk.hasSetAside()
              || isIndexed(ledger, entryId))) {
        // This reaches the client as "damaged".
        throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
      }
      // The protocol's own "unknown" reaches a client as an I/O error, like no answer at all.
      throw new Bookie.NoLedgerException(ledger);
    }
    return entry;
  }

  @Override
  public int check(long ledger, long entryId) throws IOException {
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      return -1;
    }
    int size = entry.readableBytes();
    entry.release();
    return size;
  }

  @Override
  public Set<Long> ledgers() throws IOException {
    Set<Long> ledgers = new HashSet<>();
    storage.getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(ledgers::add);
    return ledgers;
  }

  /** Ledgers without an intact entry do not count: a damaged journal can make up an id. */
  long newestLedger() throws IOException {
    for (long ledger : new TreeSet<>(ledgers()).descendingSet()) {
      if (check(ledger, Bookies.LAST_ENTRY) >= 0) {
        return ledger;
      }
    }
    return 0;
  }

  @Override
  public void delete(long ledger) throws IOException {
    storage.deleteLedger(ledger);
    deletedAt = System.nanoTime();
  }

  /** Deletes files that hold nothing, rewrites nearly empty ones, and at times half-empty ones. */
  @Override
  public void reclaim() {
    // While trims keep coming, a half-empty file will soon be empty, and is not worth rewriting.
    // Garbage that piles up all the same shares its files with a log that is kept for longer.
    long quietMs = Futures.millisSince(deletedAt);
    if (quietMs < 2 * QUIET_MS) {
      boolean due = quietMs > QUIET_MS || storage.fileUse().isMostlyGarbage() || !disk.hasRoom();
      storage.forceGC(due && !disk.isNearlyFull(), true);
    }
  }

  @Override
  public void discardSetAside() throws IOException {
    Disk.delete(disk.setAside());
  }

  @Override
  public long storedBytes() {
    return disk.storedBytes();
  }

  @Override
  public boolean hasRoom() {
    return disk.hasRoom();
  }

  /** The bookie says that it is stopping before it closes its storage. */
  private void checkRunning() throws IOException {
    if (stateManager.isShuttingDown()) {
      throw new IOException("the store is stopping");
    }
  }

  private boolean isAddressee(byte[] to) {
    return self.isNamedIn(to) && !guard.hearOf(Addressee.runIn(to));
  }

  private boolean isIndexed(long ledger, long entryId) throws IOException {
    try {
      return storage.entryExists(ledger, entryId);
    } catch (Bookie.NoLedgerException e) {
      return false;
    } catch (IOException | BookieException | RuntimeException unreadable) {
      checkRunning();
      return true;
    }
  }

  private void admit(ByteBuf entry, byte[] to) throws IOException, BookieException {
    if (!isAddressee(to)) {
      throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
    }
    if (storage.failure() != null || !disk.admit(entry.readableBytes())) {
      throw new IOException("the disk is full or failing");
    }
    if (!LedgerEntry.isIntact(entry)) {
      throw new IOException("the entry was damaged on its way");
    }
  }

  private void store(ByteBuf entry, WriteCallback callback, Object context)
      throws IOException, InterruptedException {
    try {
      // A recovery add is a synced add that leaves fencing to its caller.
      super.recoveryAddEntry(entry.retain(), callback, context, NO_KEY);
    } catch (BookieException e) {
      throw new IOException(e);
    }
  }

  /** Null says that the disk does not have it, which a passing failure must not be taken for. */
  private @Nullable ByteBuf readIntact(long ledger, long entryId) throws IOException {
    // A read can lose a race with a flush or a compaction that moves the entry.
    for (int attempt = 0; attempt < 3; attempt++) {
      try {
        ByteBuf entry = super.readEntry(ledger, entryId);
        if (LedgerEntry.isIntact(entry)
            && LedgerEntry.ledgerOf(entry) == ledger
            && (entryId == Bookies.LAST_ENTRY || LedgerEntry.idOf(entry) == entryId)) {
          return entry;
        }
        entry.release();
      } catch (IOException | BookieException | RuntimeException e) {
        checkRunning();
        disk.proveFilesOpen();
      }
    }
    return null;
  }
}
