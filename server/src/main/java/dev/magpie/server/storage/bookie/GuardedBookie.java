package dev.magpie.server.storage.bookie;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.storage.fleet.Addressee;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Fleet.Report;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.fleet.OwnFleet;
import dev.magpie.server.storage.manifest.LedgerIds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.jspecify.annotations.Nullable;

/**
 * A bookie that does not trust its disk to remember.
 *
 * <p>It takes appends only for ledgers that were created while it has been running. For those it
 * keeps the fence, and which entries it has taken, in memory; "never had it" is said from there
 * alone. Of an older ledger it serves what it finds intact, and otherwise says that it cannot know.
 * Where it has reason to think that it had the entry, it says that its copy is damaged.
 */
final class GuardedBookie extends BookieImpl {

  private static final byte[] NO_KEY = {};

  /** What this run has seen of a ledger. Its lock orders appends and fences. */
  private static final class Witness {
    final BitSet taken = new BitSet();
    boolean fenced;
  }

  private final FailStopStorage storage;
  private final Disk disk;
  private final Addressee self;

  private final Map<Long, Witness> witnessed = new ConcurrentHashMap<>();
  // By log number, the newest ledger that was deleted. Its fence has gone with it.
  private final Map<Integer, Long> deletedUpTo = new ConcurrentHashMap<>();
  private final Map<Long, Long> foundWanting = new ConcurrentHashMap<>();
  private volatile long trustedFrom = Long.MAX_VALUE;
  private volatile long run;
  private volatile boolean superseded;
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

  /** Called before it listens, with the boundary that is recorded as this run. */
  void begin(long boundary) {
    run = boundary;
    trustedFrom = boundary;
  }

  /** Takes note of a run of this node, and says whether that or another has come after this one. */
  boolean hearOf(long otherRun) {
    if (otherRun > run) {
      superseded = true;
    }
    return superseded;
  }

  boolean isSuperseded() {
    return superseded;
  }

  /** Gives up the ledgers below this later boundary. */
  void trustFrom(long ledger) {
    trustedFrom = ledger;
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
      long ledger = LedgerEntry.ledgerOf(entry);
      Witness witness = Objects.requireNonNullElseGet(witnessOf(ledger), Witness::new);
      synchronized (witness) {
        // Under the lock, because trust can end, and a fence then need not leave a witness.
        if (!isTrusted(ledger)) {
          throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
        }
        if (witness.fenced) {
          throw BookieException.create(BookieException.Code.LedgerFencedException);
        }
        store(witness, entry, callback, context);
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
      Witness witness =
          Objects.requireNonNullElseGet(witnessOf(LedgerEntry.ledgerOf(entry)), Witness::new);
      synchronized (witness) {
        store(witness, entry, callback, context);
      }
    } finally {
      entry.release();
    }
  }

  /** Needs no disk, and so works on a full one: a restart stops the ledger's writer as well. */
  @Override
  public CompletableFuture<Boolean> fenceLedger(long ledger, byte[] to) throws IOException {
    if (!isAddressee(to)) {
      throw new IOException("the fence is meant for another node, or a later run");
    }
    Witness witness = witnessOf(ledger);
    if (witness != null) {
      synchronized (witness) {
        witness.fenced = true;
      }
    }
    return completedFuture(true);
  }

  @Override
  public ByteBuf readEntry(long ledger, long entryId) throws IOException, BookieException {
    checkRunning();
    if (ledger == OwnFleet.REPORT_LEDGER) {
      byte[] report = Json.toBytes(new Report(trustedFrom, disk.hasRoom()));
      return LedgerEntry.of(ledger, entryId, -1, 0, report).writeTo(Unpooled.buffer());
    }
    Witness witness = isTrusted(ledger) ? witnessed.get(ledger) : null;
    if (witness != null) {
      synchronized (witness) {
        if (entryId == Bookies.LAST_ENTRY
            ? witness.taken.isEmpty()
            : !witness.taken.get(Math.toIntExact(entryId))) {
          throw new Bookie.NoEntryException(ledger, entryId);
        }
      }
    }
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      foundWanting.merge(ledger, Math.max(0, entryId), Math::min);
      if (entryId != Bookies.LAST_ENTRY
          && (witness != null || disk.hasSetAside() || isIndexed(ledger, entryId))) {
        // This reaches the client as "damaged".
        throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
      }
      // The protocol's own "unknown" reaches a client as an I/O error, like no answer at all.
      throw new Bookie.NoLedgerException(ledger);
    }
    return entry;
  }

  boolean isTrusted(long ledger) {
    return ledger >= trustedFrom
        && ledger > deletedUpTo.getOrDefault(LedgerIds.logNumberOf(ledger), 0L);
  }

  /** Whether this run has itself taken all of the ledger's first entries. */
  boolean hasTakenAll(long ledger, long entries) {
    Witness witness = witnessed.get(ledger);
    if (witness == null) {
      return false;
    }
    synchronized (witness) {
      return witness.taken.nextClearBit(0) >= entries;
    }
  }

  /** The size of the entry on this disk, or -1 if it is missing or damaged. */
  int check(long ledger, long entryId) throws IOException {
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      return -1;
    }
    int size = entry.readableBytes();
    entry.release();
    return size;
  }

  /** By ledger, the first entry that a reader has asked for and that is not intact here. */
  Map<Long, Long> takeFoundWanting() {
    Map<Long, Long> found = Map.copyOf(foundWanting);
    found.forEach(foundWanting::remove);
    return found;
  }

  Set<Long> ledgers() throws IOException {
    Set<Long> ledgers = new HashSet<>(witnessed.keySet());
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

  void delete(long ledger) throws IOException {
    deletedUpTo.merge(LedgerIds.logNumberOf(ledger), ledger, Math::max);
    witnessed.remove(ledger);
    storage.deleteLedger(ledger);
  }

  /**
   * Deletes files that hold nothing, and rewrites nearly empty ones; if thorough, half-empty too.
   */
  void reclaim(boolean thorough) {
    storage.forceGC(thorough, true);
  }

  boolean isMostlyGarbage() {
    return storage.fileUse().isMostlyGarbage();
  }

  private @Nullable Witness witnessOf(long ledger) {
    return witnessed.computeIfAbsent(ledger, id -> isTrusted(id) ? new Witness() : null);
  }

  /** The bookie says that it is stopping before it closes its storage. */
  private void checkRunning() throws IOException {
    if (stateManager.isShuttingDown()) {
      throw new IOException("the store is stopping");
    }
  }

  private boolean isAddressee(byte[] to) {
    return self.isNamedIn(to) && !hearOf(Addressee.runIn(to));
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

  private void store(Witness witness, ByteBuf entry, WriteCallback callback, Object context)
      throws IOException, BookieException, InterruptedException {
    int id = Math.toIntExact(LedgerEntry.idOf(entry));
    // A recovery add is a synced add that leaves fencing to its caller.
    super.recoveryAddEntry(entry.retain(), callback, context, NO_KEY);
    witness.taken.set(id);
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
