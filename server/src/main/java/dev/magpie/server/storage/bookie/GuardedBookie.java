package dev.magpie.server.storage.bookie;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.runtime.ResumeGuard;
import dev.magpie.server.storage.bookie.LedgerFiles.DamagedException;
import dev.magpie.server.storage.fleet.Addressee;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Fleet.Report;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.fleet.OwnFleet;
import dev.magpie.server.storage.manifest.History.Mark;
import dev.magpie.server.storage.manifest.LedgerIds;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.ManifestTail;
import dev.magpie.server.storage.manifest.Progress;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.Stretch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.ExitCode;
import org.apache.bookkeeper.bookie.LastAddConfirmedUpdateNotification;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.common.util.Watcher;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What BookKeeper's server calls: takes and says only what its {@link BookieGuard} allows. It has
 * the part of BookKeeper's protocol that Magpie's nodes speak, which is to add, fence and read.
 */
final class GuardedBookie implements Bookie, LocalStore {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedBookie.class);
  // How far back from a ledger's end it looks for an intact entry.
  private static final int TAIL_ENTRIES = 1000;

  private final LedgerStore store;
  private final Disk disk;
  private final Addressee self;
  private final Contact contact;
  private final TailStore tails;
  private final SyncedAppends synced = new SyncedAppends();
  private final BookieGuard guard = new BookieGuard();
  private final Map<Long, Chain> chains = new ConcurrentHashMap<>();
  private final Object offers = new Object();
  private volatile @Nullable MetadataGuard metadata;

  GuardedBookie(LedgerStore store, Disk disk, Addressee self, Contact contact) {
    this.contact = contact;
    this.store = store;
    this.disk = disk;
    this.self = self;
    this.tails = new TailStore(store);
  }

  /** Called before the bookie listens. */
  void heed(MetadataGuard metadataGuard) {
    metadata = metadataGuard;
  }

  TailStore tails() {
    return tails;
  }

  Contact contact() {
    return contact;
  }

  SyncedAppends synced() {
    return synced;
  }

  /**
   * Whether the disk still has the entries that an earlier run recorded. Once some were missing,
   * the last is not enough, since a takeover may have written that back.
   */
  boolean stillHas(long ledger, Progress recorded) throws IOException {
    for (long id = 0; recorded.lost() && id < recorded.entries(); id++) {
      if (check(ledger, id) < 0) {
        return false;
      }
    }
    return store.lastId(ledger) + 1 >= recorded.entries();
  }

  BookieGuard guard() {
    return guard;
  }

  @Override
  public void addEntry(
      ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] to)
      throws IOException, BookieException, InterruptedException {
    try {
      admit(entry, to);
      long ledger = LedgerEntry.ledgerOf(entry);
      if (ManifestTail.isStoredAs(ledger)) {
        // A writer that is resumed from a snapshot may have forgotten that it rolled over.
        guard.fenceBefore(ManifestTail.openLedgerOf(ledger));
        tails.add(entry, context, answerTo(entry, callback, context));
        return;
      }
      int rollOvers = Addressee.rollOversIn(to);
      if (LedgerEntry.isAnnouncement(entry)) {
        guard.hearOfRollOvers(ledger, rollOvers);
        answerTo(entry, callback, context).accept(true);
        // Answers to appends otherwise wait for the journal's next sync.
        ((BookieRequestHandler) context).flushPendingResponse();
        return;
      }
      long id = LedgerEntry.idOf(entry);
      if (contradictsAnEarlierAppend(entry)) {
        guard.fence(ledger);
      } else if (ledger < contact.appendsFrom()) {
        throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
      }
      Consumer<Boolean> answer = answerTo(entry, callback, context);
      Consumer<Boolean> noteAndAnswer =
          ok -> {
            // A run that is ending gives no answer. Nothing failed, and its connections close next.
            if (!ok || synced.add(ledger, id)) {
              answer.accept(ok);
            }
          };
      BookieGuard.Verdict verdict =
          guard.append(ledger, id, rollOvers, () -> take(entry, false, context, noteAndAnswer));
      if (verdict != BookieGuard.Verdict.TAKEN) {
        throw BookieException.create(
            verdict == BookieGuard.Verdict.FENCED
                ? BookieException.Code.LedgerFencedException
                : BookieException.Code.UnauthorizedAccessException);
      }
      contact.note();
    } finally {
      entry.release();
    }
  }

  @Override
  public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object context, byte[] to)
      throws IOException, BookieException, InterruptedException {
    try {
      admit(entry, to);
      Consumer<Boolean> answer = answerTo(entry, callback, context);
      if (!Addressee.isOffer(to)) {
        writeBack(entry, context, answer);
        return;
      }
      // Neither an append nor another offer may come between the look and the write.
      guard.fence(LedgerEntry.ledgerOf(entry));
      synchronized (offers) {
        if (hasAnotherVersionOf(entry)) {
          throw BookieException.create(BookieException.Code.LedgerFencedException);
        }
        writeBack(entry, context, answer);
      }
    } finally {
      entry.release();
    }
  }

  private void writeBack(ByteBuf entry, Object context, Consumer<Boolean> answer)
      throws IOException, InterruptedException {
    if (isNeedless(entry)) {
      store.confirm(context, answer);
    } else {
      guard.restore(
          LedgerEntry.ledgerOf(entry),
          LedgerEntry.idOf(entry),
          () -> take(entry, true, context, answer));
    }
  }

  private void take(ByteBuf entry, boolean isWriteBack, Object context, Consumer<Boolean> answer)
      throws IOException, InterruptedException {
    store.add(entry, isWriteBack, context, answer);
    chains.computeIfAbsent(LedgerEntry.ledgerOf(entry), ledger -> new Chain()).add(entry);
  }

  @Override
  public CompletableFuture<Boolean> fenceLedger(long ledger, byte[] to)
      throws IOException, BookieException {
    if (!isAddressee(to)) {
      // This tells a probe to hang up. For a real ledger the same code would mean damage.
      if (ledger == OwnFleet.REPORT_LEDGER) {
        throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
      }
      throw new IOException("the fence is meant for another node, or a later run");
    }
    guard.fence(ledger);
    return completedFuture(true);
  }

  @Override
  public ByteBuf readEntry(long idOrAlias, long entryId) throws IOException, BookieException {
    try {
      return answerRead(idOrAlias, entryId);
    } finally {
      ResumeGuard.haltIfResumed();
    }
  }

  private ByteBuf answerRead(long idOrAlias, long entryId) throws IOException, BookieException {
    long ledger = self.ledgerOf(idOrAlias);
    store.checkRunning();
    if (ledger == OwnFleet.REPORT_LEDGER) {
      long appendsFrom = Math.max(guard.trustedFrom(), contact.appendsFrom());
      if (appendsFrom == Long.MAX_VALUE) {
        // Writers would otherwise choose it for one new ledger after another.
        throw new IOException("it takes no appends until it has reached the metadata store");
      }
      MetadataGuard heeded = metadata;
      Mark mark = heeded == null ? null : heeded.mark();
      byte[] report =
          entryId != 0
              ? tails.bytesOf(entryId)
              : Json.toBytes(
                  new Report(
                      appendsFrom, disk.hasRoom(), disk.isSpent(), disk.fittingBytes(), mark));
      return LedgerEntry.of(ledger, entryId, -1, 0, report).writeTo(Unpooled.buffer());
    }
    if (guard.neverHad(ledger, entryId)) {
      throw new Bookie.NoEntryException(ledger, entryId);
    }
    boolean damaged;
    try {
      ByteBuf entry =
          entryId == Bookies.LAST_ENTRY ? readLast(ledger) : store.read(ledger, entryId);
      if (entry != null) {
        return entry;
      }
      damaged = disk.hasSetAside() || store.hasLostSlots(ledger);
    } catch (DamagedException e) {
      damaged = true;
    }
    if (guard.explainAbsence(ledger, entryId, damaged) == Bookies.Knows.DAMAGED) {
      // This reaches the client as "damaged".
      throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
    }
    // The protocol's own "unknown" reaches a client as an I/O error, like no answer at all.
    throw new Bookie.NoLedgerException(ledger);
  }

  @Override
  public int check(long ledger, long entryId) throws IOException {
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      return -1;
    }
    int size = LedgerEntry.isTombstone(entry) ? TOMBSTONE : entry.readableBytes();
    entry.release();
    return size;
  }

  @Override
  public @Nullable LedgerEntry read(long ledger, long entryId) throws IOException {
    ByteBuf entry = readIntact(ledger, entryId);
    if (entry == null) {
      return null;
    }
    try {
      return LedgerEntry.parse(entry);
    } finally {
      entry.release();
    }
  }

  @Override
  public boolean hasSeenArrive(Stretch closed) {
    Chain chain = chains.get(closed.segment().ledger());
    return chain != null && chain.covers(closed);
  }

  @Override
  public boolean hasSynced(long ledger) {
    return store.hasSynced(ledger);
  }

  @Override
  public Set<Long> ledgers() {
    return store.ledgers().stream()
        .filter(id -> !ManifestTail.isStoredAs(id))
        .collect(Collectors.toSet());
  }

  @Override
  public Set<Long> tailIds() {
    return tails.ids();
  }

  long newestLedger() {
    return ledgers().stream().max(Long::compare).orElse(0L);
  }

  @Override
  public void checkMetadata() throws IOException {
    requireNonNull(metadata).check();
  }

  @Override
  public void keepLostSegments(List<Manifest> manifests) throws IOException {
    for (ManifestTail tail : tails.stored()) {
      int log = LedgerIds.logNumberOf(tail.id());
      if (log >= manifests.size() || tail.isAheadOf(manifests.get(log))) {
        continue;
      }
      for (Segment segment : tail.segments()) {
        if (manifests.get(log).hasSkipped(segment.ledger()) && store.lastId(segment.ledger()) > 0) {
          checkMetadata();
          LOG.error("Log {} has gone on without its ledger {}", tail.log(), segment.ledger());
          disk.keepAsLost(segment.ledger());
        }
      }
      tails.deleteIfSuperseded(tail);
    }
  }

  @Override
  public void delete(long ledger) {
    chains.remove(ledger);
    store.delete(ledger);
  }

  @Override
  public void discardSetAside() throws IOException {
    if (disk.hasSetAside()) {
      checkMetadata();
      Disk.delete(disk.setAside());
    }
  }

  @Override
  public long storedBytes() {
    return disk.storedBytes();
  }

  @Override
  public boolean hasRoom() {
    return disk.hasRoom();
  }

  @Override
  public boolean isRunning() {
    return store.failure() == null;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public boolean isAvailableForHighPriorityWrites() {
    return true;
  }

  // The store is opened before the server starts, and closed after it stops.

  @Override
  public void start() {}

  @Override
  public void join() {}

  @Override
  public int shutdown() {
    return ExitCode.OK;
  }

  @Override
  public int getExitCode() {
    return ExitCode.OK;
  }

  // Only BookKeeper's own ledger client and tools ask for the rest.

  @Override
  public void forceLedger(long ledger, WriteCallback callback, Object context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setExplicitLac(ByteBuf entry, WriteCallback callback, Object context, byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ByteBuf getExplicitLac(long ledger) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long readLastAddConfirmed(long ledger) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean waitForLastAddConfirmedUpdate(
      long ledger, long known, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void cancelWaitForLastAddConfirmedUpdate(
      long ledger, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw new UnsupportedOperationException();
  }

  @Override
  public PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledger) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getTotalDiskSpace() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getTotalFreeSpace() {
    throw new UnsupportedOperationException();
  }

  @Override
  public StateManager getStateManager() {
    throw new UnsupportedOperationException();
  }

  @Override
  public LedgerStorage getLedgerStorage() {
    throw new UnsupportedOperationException();
  }

  private boolean isAddressee(byte[] to) {
    return self.isNamedIn(to) && !guard.hearOf(Addressee.runIn(to));
  }

  private void admit(ByteBuf entry, byte[] to) throws IOException, BookieException {
    if (!isAddressee(to)) {
      throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
    }
    if (!LedgerEntry.isIntact(entry)) {
      throw new IOException("the entry was damaged on its way");
    }
  }

  /**
   * Only a writer that was put back with its memory sends other bytes under the same id. This reads
   * the disk only for an entry that comes a second time, and never for the marker.
   */
  private boolean contradictsAnEarlierAppend(ByteBuf entry) throws IOException {
    long ledger = LedgerEntry.ledgerOf(entry);
    long id = LedgerEntry.idOf(entry);
    return id > 0 && guard.hasTaken(ledger, id) && hasAnotherVersionOf(entry);
  }

  private boolean hasAnotherVersionOf(ByteBuf entry) throws IOException {
    ByteBuf earlier = readIntact(LedgerEntry.ledgerOf(entry), LedgerEntry.idOf(entry));
    if (earlier == null) {
      return false;
    }
    try {
      return !earlier.equals(entry)
          && !LedgerEntry.isTombstone(earlier)
          && !LedgerEntry.isTombstone(entry);
    } finally {
      earlier.release();
    }
  }

  /**
   * A tombstone replaces nothing. And each try of a takeover writes the same entries back, which
   * would use up the reserve.
   */
  private boolean isNeedless(ByteBuf writeBack) throws IOException {
    long ledger = LedgerEntry.ledgerOf(writeBack);
    long id = LedgerEntry.idOf(writeBack);
    return LedgerEntry.isTombstone(writeBack)
        ? check(ledger, id) >= TOMBSTONE
        : !disk.hasRoom() && check(ledger, id) > TOMBSTONE;
  }

  private static Consumer<Boolean> answerTo(ByteBuf entry, WriteCallback callback, Object context) {
    long ledger = LedgerEntry.ledgerOf(entry);
    long id = LedgerEntry.idOf(entry);
    return synced -> {
      ResumeGuard.haltIfResumed();
      callback.writeComplete(
          synced ? BookieProtocol.EOK : BookieProtocol.EIO, ledger, id, null, context);
    };
  }

  /** Null says that the disk does not have it, which a passing failure must not be taken for. */
  private @Nullable ByteBuf readIntact(long ledger, long entryId) throws IOException {
    try {
      return store.read(ledger, entryId);
    } catch (DamagedException e) {
      return null;
    }
  }

  private @Nullable ByteBuf readLast(long ledger) throws IOException {
    long last = store.lastId(ledger);
    for (long id = last; id >= 0 && id > last - TAIL_ENTRIES; id--) {
      ByteBuf entry = readIntact(ledger, id);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }
}
