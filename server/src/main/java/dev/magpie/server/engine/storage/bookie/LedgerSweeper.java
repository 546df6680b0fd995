package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Stretch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of {@link Repair} that deletes the ledgers which no log needs. */
final class LedgerSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerSweeper.class);
  // So many of a log's newest ledgers are left to takeovers and roll-overs that may be under way.
  private static final int UNRECORDED_KEPT = 16;

  private final LedgerLogStore store;
  private final BookieGuard guard;
  private final LocalStore disk;
  // The ledgers that takeovers have closed without this node, as far as it has looked into them.
  private Set<Long> examined = Set.of();

  LedgerSweeper(LedgerLogStore store, BookieGuard guard, LocalStore disk) {
    this.store = store;
    this.guard = guard;
    this.disk = disk;
  }

  /** Runs on a worker. */
  void collectGarbage(List<Manifest> manifests) throws IOException {
    disk.keepLostSegments(manifests);
    keepLostEnds(manifests);
    Set<Long> ledgers = new TreeSet<>(disk.ledgers());
    ledgers.addAll(guard.ledgers());
    ledgers.addAll(disk.tailIds());
    for (long ledger : Garbage.among(ledgers, manifests, disk::checkMetadata)) {
      long open = manifests.get(LedgerIds.logNumberOf(ledger)).openLedger();
      verify(ledger != open, "ledger %s is open, and was taken for garbage", ledger);
      if (ledger < open) {
        guard.forget(ledger);
      } else {
        guard.forgetUnrecorded(ledger);
      }
      disk.delete(ledger);
    }
  }

  /** If two other members' disks were bad, only this one can show that a log was cut short. */
  private void keepLostEnds(List<Manifest> manifests) throws IOException {
    Set<Long> ledgers = new HashSet<>();
    for (Manifest manifest : manifests) {
      for (int place = 1; place < manifest.segments().size(); place++) {
        if (manifest.segments().get(place).unheardBefore().contains(store.own().self())) {
          Stretch closed = manifest.stretchAt(place - 1);
          long ledger = closed.segment().ledger();
          ledgers.add(ledger);
          if (!examined.contains(ledger) && wasAcknowledgedBeyondItsEnd(closed)) {
            LOG.error(
                "A log has gone on without the last acknowledged entries of ledger {}", ledger);
            disk.keepAsLost(ledger);
          }
        }
      }
    }
    examined = ledgers;
  }

  /** Each entry says which ones were durable when it was made. */
  private boolean wasAcknowledgedBeyondItsEnd(Stretch closed) throws IOException {
    for (long id = closed.entries(); ; id++) {
      LedgerEntry entry = disk.read(closed.segment().ledger(), id);
      if (entry == null || entry.lastConfirmed() >= closed.entries()) {
        return entry != null;
      }
    }
  }

  /**
   * Each takeover or roll-over that fails leaves a ledger behind, and they may fail for days. Once
   * the manifest bars those ledgers, they are garbage.
   */
  CompletableFuture<Void> barAbandonedLedgers(
      List<String> logs, List<Manifest> manifests, Set<Long> ledgers) {
    Map<Integer, List<Long>> unrecorded = new TreeMap<>();
    for (long ledger : ledgers) {
      int log = LedgerIds.logNumberOf(ledger);
      if (log < logs.size() && manifests.get(log).mayYetList(ledger)) {
        unrecorded.computeIfAbsent(log, unused -> new ArrayList<>()).add(ledger);
      }
    }
    List<CompletableFuture<Manifest>> barred = new ArrayList<>();
    unrecorded.forEach(
        (log, ids) -> {
          if (ids.size() > 2 * UNRECORDED_KEPT) {
            ids.sort(Comparator.reverseOrder());
            long oldestKept = ids.get(UNRECORDED_KEPT - 1);
            barred.add(
                store
                    .manifests()
                    .update(logs.get(log), manifest -> manifest.refusingLedgersBelow(oldestKept)));
          }
        });
    return Futures.all(barred);
  }
}
