package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.manifest.Progress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The appends that one run of a bookie has synced. Thread-safe. */
final class SyncedAppends {
  private final Map<Long, BitSet> byLedger = new HashMap<>();
  private boolean stopped;

  /** Says whether the append may still be acknowledged. */
  synchronized boolean add(long ledger, long entryId) {
    if (!stopped) {
      byLedger.computeIfAbsent(ledger, unused -> new BitSet()).set(Math.toIntExact(entryId));
    }
    return !stopped;
  }

  synchronized void stop() {
    stopped = true;
  }

  /** For a ledger that is closed. */
  synchronized void forget(long ledger) {
    byLedger.remove(ledger);
  }

  synchronized Map<Long, Progress> progress() {
    Map<Long, Progress> progress = new HashMap<>();
    byLedger.forEach(
        (ledger, ids) -> progress.put(ledger, new Progress(ids.nextClearBit(0), stopped, false)));
    return progress;
  }
}
