package dev.magpie.server.sim;

import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.bookie.BookieGuard;
import dev.magpie.server.engine.storage.bookie.Repair;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One run of a bookie: the production {@link BookieGuard} and {@link Repair} over a simulated disk.
 * It stands for what BookKeeper does around them, and stops at its first failed sync.
 */
final class SimulatedBookie {
  final Life life;
  final LedgerLogStore store;
  final Repair repair;

  private final Scheduler scheduler;
  private final SimulatedDisk disk;
  private final BookieGuard guard = new BookieGuard();
  private final Life.StorageLoop loop;
  private final Runnable restart;
  private boolean syncing;

  SimulatedBookie(
      Scheduler scheduler,
      Life life,
      SimulatedDisk disk,
      LedgerLogStore store,
      long run,
      Duration replaceAfter,
      Runnable restart) {
    this.scheduler = scheduler;
    this.life = life;
    this.store = store;
    this.disk = disk;
    this.restart = restart;
    this.loop = life.newStorageLoop();
    guard.begin(run);
    repair = new Repair(store, store.own(), guard, disk, replaceAfter, loop, loop);
  }

  boolean isRunning() {
    return life.isAlive() && !loop.isStopped();
  }

  Report report() {
    return new Report(guard.trustedFrom(), disk.hasRoom(), disk.isSpent(), Long.MAX_VALUE, null);
  }

  /** It keeps no tails. */
  Bookies.Extent extent(long ledger) {
    return new Bookies.Extent(disk.lastEntryOf(ledger) + 1, 0, !guard.isWhole(ledger));
  }

  /** Whether the sender knows of no later run. */
  boolean isAddressee(long run) {
    return !guard.hearOf(run);
  }

  /**
   * @param restoring the entry was read from another copy, and passes fences
   */
  void add(LedgerEntry entry, boolean restoring, Consumer<Added> reply) {
    if (!disk.takes(entry)) {
      scheduler.reach(Rare.WRITE_TO_A_FULL_DISK);
      reply.accept(Added.FAILED);
      return;
    }
    BookieGuard.Write write =
        () -> {
          disk.write(entry, () -> reply.accept(Added.SYNCED));
          syncSoon();
        };
    try {
      if (restoring) {
        guard.restore(entry.ledger(), entry.id(), write);
        return;
      }
      switch (guard.append(entry.ledger(), entry.id(), 0, write)) {
        case TAKEN -> {}
        case FENCED -> {
          scheduler.reach(Rare.APPEND_FENCED);
          reply.accept(Added.FENCED);
        }
        case UNTRUSTED -> {
          scheduler.reach(Rare.APPEND_TO_AN_OLDER_LEDGER);
          reply.accept(Added.REFUSED);
        }
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  Answer fenceAndRead(long ledger, long entryId) {
    guard.fence(ledger);
    Answer answer = read(ledger, entryId);
    if (entryId != Bookies.LAST_ENTRY && answer.knows() == Knows.DAMAGED) {
      scheduler.reach(Rare.RECOVERY_MEETS_DAMAGE);
    } else if (entryId != Bookies.LAST_ENTRY && answer.knows() == Knows.MAY_HAVE_LOST_IT) {
      scheduler.reach(Rare.RECOVERY_MEETS_A_RESTARTED_BOOKIE);
    }
    return answer;
  }

  /** It may stop early, as a real one does after 2 MB. */
  List<LedgerEntry> read(long ledger, long from, long to) {
    long end = scheduler.chance(0.5) ? to : scheduler.between(from + 1, to);
    List<LedgerEntry> entries = new ArrayList<>();
    for (long id = from; id < end; id++) {
      LedgerEntry entry = read(ledger, id).entry();
      if (entry == null) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private Answer read(long ledger, long entryId) {
    if (guard.neverHad(ledger, entryId)) {
      return new Answer(Knows.NEVER_HAD_IT, null);
    }
    boolean last = entryId == Bookies.LAST_ENTRY;
    LedgerEntry entry = disk.read(ledger, last ? disk.lastEntryOf(ledger) : entryId);
    if (entry != null) {
      return new Answer(Knows.HAS_IT, entry);
    }
    return new Answer(
        guard.explainAbsence(ledger, entryId, disk.showsDamageAt(ledger, entryId)), null);
  }

  /** One sync serves all the writes that were waiting when it began. */
  private void syncSoon() {
    int writes = disk.unsyncedWrites();
    if (syncing || writes == 0) {
      return;
    }
    syncing = true;
    life.later(
        disk.syncDelayMs(),
        () -> {
          if (disk.failing.isOn()) {
            scheduler.reach(Rare.BOOKIE_STOPPED_BY_A_FAILED_SYNC);
            loop.stop();
            restart.run();
          } else {
            disk.sync(writes);
            syncing = false;
            syncSoon();
          }
        });
  }
}
