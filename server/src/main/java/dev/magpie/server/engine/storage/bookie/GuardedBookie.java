package dev.magpie.server.engine.storage.bookie;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.engine.storage.bookie.LedgerFiles.DamagedException;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Extent;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Progress;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.Stretch;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie: takes and says only what its {@link BookieGuard} allows. Thread-safe. */
final class GuardedBookie implements LocalStore {
  /** What it knows of an entry. The caller releases that. */
  record Found(Knows knows, @Nullable ByteBuf entry) {}

  private static final Logger LOG = LoggerFactory.getLogger(GuardedBookie.class);
  // How far back from a ledger's end it looks for an intact entry.
  private static final int TAIL_ENTRIES = 1000;

  private final LedgerStore store;
  private final Disk disk;
  private final Contact contact;
  private final TailStore tails;
  private final SyncedAppends synced = new SyncedAppends();
  private final BookieGuard guard = new BookieGuard();
  private final Map<Long, Chain> chains = new ConcurrentHashMap<>();
  private final Object offers = new Object();
  private volatile @Nullable MetadataGuard metadata;

  GuardedBookie(LedgerStore store, Disk disk, Contact contact) {
    this.contact = contact;
    this.store = store;
    this.disk = disk;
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

  /**
   * Takes an intact entry from its writer. It reads the disk only if the entry {@link #isRepeated}.
   *
   * @param answer hears once, unless this throws or the run ends first
   */
  void append(ByteBuf entry, int rollOvers, Consumer<Added> answer)
      throws IOException, InterruptedException {
    long ledger = LedgerEntry.ledgerOf(entry);
    if (ManifestTail.isStoredAs(ledger)) {
      // A writer that is resumed from a snapshot may have forgotten that it rolled over.
      guard.fenceBefore(ManifestTail.openLedgerOf(ledger));
      tails.add(entry, whenSynced(answer));
      return;
    }
    if (LedgerEntry.isAnnouncement(entry)) {
      guard.hearOfRollOvers(ledger, rollOvers);
      answer.accept(Added.SYNCED);
      return;
    }
    long id = LedgerEntry.idOf(entry);
    // Only a writer that was put back with its memory sends other bytes under the same id.
    if (isRepeated(ledger, id) && hasAnotherVersionOf(entry)) {
      guard.fence(ledger);
    } else if (ledger < contact.appendsFrom()) {
      answer.accept(Added.REFUSED);
      return;
    }
    Consumer<Boolean> noteAndAnswer =
        ok -> {
          // A run that is ending gives no answer. Nothing failed, and its connections close next.
          if (!ok || synced.add(ledger, id)) {
            whenSynced(answer).accept(ok);
          }
        };
    switch (guard.append(ledger, id, rollOvers, () -> take(entry, false, noteAndAnswer))) {
      case TAKEN -> contact.note();
      case FENCED -> answer.accept(Added.FENCED);
      case UNTRUSTED -> answer.accept(Added.REFUSED);
    }
  }

  /** Whether this run has taken an entry under that id before. A marker is always the same. */
  boolean isRepeated(long ledger, long id) {
    return id > 0 && id <= Integer.MAX_VALUE && guard.hasTaken(ledger, id);
  }

  /** See {@link Bookies#offer}. */
  void offer(ByteBuf entry, Consumer<Added> answer) throws IOException, InterruptedException {
    // Neither an append nor another offer may come between the look and the write.
    guard.fence(LedgerEntry.ledgerOf(entry));
    synchronized (offers) {
      if (hasAnotherVersionOf(entry)) {
        answer.accept(Added.FENCED);
      } else {
        restore(entry, answer);
      }
    }
  }

  /** See {@link Bookies#restore}. */
  void restore(ByteBuf entry, Consumer<Added> answer) throws IOException, InterruptedException {
    if (isNeedless(entry)) {
      store.confirm(whenSynced(answer));
    } else {
      guard.restore(
          LedgerEntry.ledgerOf(entry),
          LedgerEntry.idOf(entry),
          () -> take(entry, true, whenSynced(answer)));
    }
  }

  private void take(ByteBuf entry, boolean isWriteBack, Consumer<Boolean> answer)
      throws IOException, InterruptedException {
    store.add(entry, isWriteBack, answer);
    chains.computeIfAbsent(LedgerEntry.ledgerOf(entry), ledger -> new Chain()).add(entry);
  }

  Report report() throws IOException {
    MetadataGuard heeded = metadata;
    Mark mark = heeded == null ? null : heeded.mark();
    return new Report(appendsFrom(), disk.hasRoom(), disk.isSpent(), disk.fittingBytes(), mark);
  }

  /** The tail of the log with this key, or no bytes. */
  byte[] tail(long key) throws IOException {
    appendsFrom();
    return tails.bytesOf(key);
  }

  /** Throws if there is no such ledger. Writers would otherwise choose it again and again. */
  private long appendsFrom() throws IOException {
    store.checkRunning();
    long lowest = Math.max(guard.trustedFrom(), contact.appendsFrom());
    if (lowest == Long.MAX_VALUE) {
      throw new IOException("it takes no appends until it has reached the metadata store");
    }
    return lowest;
  }

  /** See {@link Bookies#extent}. It reads the disk only for a ledger of an earlier run. */
  Extent extent(long ledger, long tailKey) throws IOException {
    store.checkRunning();
    long taken = guard.takenBelow(ledger);
    long entries = guard.isTrusted(ledger) ? taken : store.lastId(ledger) + 1;
    return new Extent(entries, tails.openLedgerOf(tailKey), !guard.isWhole(ledger));
  }

  /** Throws if it cannot tell just now. */
  Found find(long ledger, long entryId) throws IOException {
    try (OpenFiles open = new OpenFiles()) {
      return find(ledger, entryId, open);
    }
  }

  /** The same for one of a row. */
  Found find(long ledger, long entryId, OpenFiles open) throws IOException {
    store.checkRunning();
    if (guard.neverHad(ledger, entryId)) {
      return new Found(Knows.NEVER_HAD_IT, null);
    }
    boolean damaged;
    try {
      ByteBuf entry =
          entryId == Bookies.LAST_ENTRY ? readLast(ledger) : store.read(ledger, entryId, open);
      if (entry != null) {
        return new Found(Knows.HAS_IT, entry);
      }
      damaged = disk.hasSetAside() || store.hasLostSlots(ledger);
    } catch (DamagedException e) {
      damaged = true;
    }
    return new Found(guard.explainAbsence(ledger, entryId, damaged), null);
  }

  @Override
  public int check(long ledger, long entryId) throws IOException {
    try (OpenFiles open = new OpenFiles()) {
      return check(ledger, entryId, open);
    }
  }

  @Override
  public int check(long ledger, long entryId, OpenFiles open) throws IOException {
    ByteBuf entry = readIntact(ledger, entryId, open);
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
          keepAsLost(segment.ledger());
          LOG.error("Log {} has gone on without its ledger {}", tail.log(), segment.ledger());
        }
      }
      tails.deleteIfSuperseded(tail);
    }
  }

  @Override
  public void keepAsLost(long ledger) throws IOException {
    checkMetadata();
    disk.keepAsLost(ledger);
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
  public long roomBytes() {
    return disk.roomBytes();
  }

  @Override
  public boolean hasRoom() {
    return disk.hasRoom();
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

  private static Consumer<Boolean> whenSynced(Consumer<Added> answer) {
    return synced -> answer.accept(synced ? Added.SYNCED : Added.FAILED);
  }

  /** Null says that the disk does not have it, which a passing failure must not be taken for. */
  private @Nullable ByteBuf readIntact(long ledger, long entryId) throws IOException {
    try (OpenFiles open = new OpenFiles()) {
      return readIntact(ledger, entryId, open);
    }
  }

  private @Nullable ByteBuf readIntact(long ledger, long entryId, OpenFiles open)
      throws IOException {
    try {
      return store.read(ledger, entryId, open);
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
