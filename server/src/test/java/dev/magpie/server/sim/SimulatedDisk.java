package dev.magpie.server.sim;

import dev.magpie.server.engine.storage.bookie.LocalStore;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's ledgers. A write can be read at once and is synced later; a crash in between may
 * or may not lose it. The disk outlives the node's processes.
 */
final class SimulatedDisk implements LocalStore {
  /** One entry as it lies on the disk. */
  private record Copy(LedgerEntry entry, boolean damaged) {}

  private record Write(LedgerEntry entry, Runnable synced) {}

  /** Below the reserve: the node says that it has no room, and still writes. */
  final Spell noRoom;

  /** The node refuses every write. */
  final Spell full;

  /** Syncs fail, which stops the bookie. */
  final Spell failing;

  final Spell slow;
  long syncMs;

  // As on a small real disk, a third of it is the reserve.
  private long capacityBytes = Long.MAX_VALUE;
  private long usedBytes;

  private final Scheduler scheduler;
  private final Host host;
  private final LogChecker checker;
  private SortedMap<Long, NavigableMap<Long, Copy>> ledgers = new TreeMap<>();
  private SortedMap<Long, NavigableMap<Long, Copy>> snapshot = new TreeMap<>();
  private final List<Write> unsynced = new ArrayList<>();
  private boolean setAside;

  SimulatedDisk(Scheduler scheduler, Host host, LogChecker checker) {
    this.scheduler = scheduler;
    this.host = host;
    this.checker = checker;
    noRoom = new Spell(scheduler);
    full = new Spell(scheduler);
    failing = new Spell(scheduler);
    slow = new Spell(scheduler);
  }

  /** For a disk that is never wiped or put back. */
  void limitTo(long bytes) {
    capacityBytes = bytes;
  }

  long usedBytes() {
    return usedBytes;
  }

  boolean takes(LedgerEntry entry) {
    return !full.isOn() && usedBytes + entry.size() <= capacityBytes;
  }

  boolean isSpent() {
    return usedBytes > capacityBytes - capacityBytes / 5;
  }

  void write(LedgerEntry entry, Runnable synced) {
    unsynced.add(new Write(entry, synced));
  }

  int unsyncedWrites() {
    return unsynced.size();
  }

  long syncDelayMs() {
    return slow.isOn() ? scheduler.between(syncMs / 2, syncMs) : scheduler.between(0, 2);
  }

  /** Makes the oldest writes durable, and tells their senders. */
  void sync(int writes) {
    List<Write> oldest = unsynced.subList(0, writes);
    List<Write> done = List.copyOf(oldest);
    oldest.clear();
    done.forEach(write -> keep(write.entry()));
    done.forEach(write -> write.synced().run());
  }

  /** Any of the writes that were not synced may have reached the disk, in any order. */
  void cutPower() {
    double survival = scheduler.pick(List.of(0.0, 0.5, 1.0));
    for (Write write : unsynced) {
      if (scheduler.chance(survival)) {
        keep(write.entry());
      } else {
        scheduler.reach(Rare.UNSYNCED_WRITE_LOST);
      }
    }
    unsynced.clear();
  }

  /** The entry, synced or not, or null if it is missing or damaged. */
  @Override
  public @Nullable LedgerEntry read(long ledger, long entryId) {
    for (Write write : unsynced) {
      if (write.entry().ledger() == ledger && write.entry().id() == entryId) {
        return write.entry();
      }
    }
    Copy copy = copyOf(ledger, entryId);
    return copy == null || copy.damaged() ? null : copy.entry();
  }

  /** The highest id that the ledger has here, or -1. */
  long lastEntryOf(long ledger) {
    NavigableMap<Long, Copy> copies = ledgers.get(ledger);
    long last = copies == null ? -1 : copies.lastKey();
    for (Write write : unsynced) {
      last = write.entry().ledger() == ledger ? Math.max(last, write.entry().id()) : last;
    }
    return last;
  }

  boolean hasIntact(long ledger, long entryId) {
    Copy copy = copyOf(ledger, entryId);
    return copy != null && !copy.damaged();
  }

  /** Whether the disk itself shows that it may have had this entry. */
  boolean showsDamageAt(long ledger, long entryId) {
    return setAside || copyOf(ledger, entryId) != null;
  }

  void setDamaged(long ledger, long entryId, boolean damaged) {
    NavigableMap<Long, Copy> copies = ledgers.get(ledger);
    if (copies != null) {
      copies.computeIfPresent(entryId, (id, copy) -> new Copy(copy.entry(), damaged));
    }
  }

  /** Damages each entry with this probability. */
  void rot(double share) {
    for (NavigableMap<Long, Copy> copies : ledgers.values()) {
      copies.replaceAll(
          (id, copy) -> scheduler.chance(share) ? new Copy(copy.entry(), true) : copy);
    }
  }

  /**
   * For a stopped node.
   *
   * @param knowingly the node has set its store aside itself, and so knows of the damage
   */
  void wipe(boolean knowingly) {
    unsynced.clear();
    ledgers = new TreeMap<>();
    setAside = knowingly;
  }

  void takeSnapshot() {
    snapshot = duplicate(ledgers);
  }

  /** For a stopped node. Deleted ledgers come back too. */
  void goBackToSnapshot() {
    wipe(false);
    ledgers = duplicate(snapshot);
  }

  @Override
  public Set<Long> ledgers() {
    Set<Long> all = new TreeSet<>(ledgers.keySet());
    unsynced.forEach(write -> all.add(write.entry().ledger()));
    return all;
  }

  @Override
  public int check(long ledger, long entryId) {
    LedgerEntry entry = read(ledger, entryId);
    return entry == null ? -1 : entry.size();
  }

  @Override
  public boolean hasSynced(long ledger) {
    return unsynced.stream().noneMatch(write -> write.entry().ledger() == ledger);
  }

  @Override
  public void delete(long ledger) {
    checker.deleting(host, ledger);
    NavigableMap<Long, Copy> gone = ledgers.remove(ledger);
    if (gone != null) {
      gone.values().forEach(copy -> usedBytes -= copy.entry().size());
    }
  }

  @Override
  public void discardSetAside() {
    setAside = false;
  }

  /** Only the scrubber asks, and it goes through a store of this size at its lowest pace. */
  @Override
  public long storedBytes() {
    return 0;
  }

  @Override
  public boolean hasRoom() {
    return !noRoom.isOn() && !full.isOn() && usedBytes < capacityBytes - capacityBytes / 3;
  }

  private void keep(LedgerEntry entry) {
    Copy old =
        ledgers
            .computeIfAbsent(entry.ledger(), id -> new TreeMap<>())
            .put(entry.id(), new Copy(entry, false));
    usedBytes += entry.size() - (old == null ? 0 : old.entry().size());
    if (old != null && old.damaged()) {
      scheduler.reach(Rare.DAMAGED_COPY_REPLACED);
    }
    checker.synced(host, entry);
  }

  private @Nullable Copy copyOf(long ledger, long entryId) {
    NavigableMap<Long, Copy> copies = ledgers.get(ledger);
    return copies == null ? null : copies.get(entryId);
  }

  private static SortedMap<Long, NavigableMap<Long, Copy>> duplicate(
      SortedMap<Long, NavigableMap<Long, Copy>> ledgers) {
    SortedMap<Long, NavigableMap<Long, Copy>> copy = new TreeMap<>();
    ledgers.forEach((ledger, copies) -> copy.put(ledger, new TreeMap<>(copies)));
    return copy;
  }
}
