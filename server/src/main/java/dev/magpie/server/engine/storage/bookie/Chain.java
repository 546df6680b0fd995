package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Stretch;
import io.netty.buffer.ByteBuf;
import java.util.TreeMap;

/**
 * Follows one ledger's entries as they arrive, for as long as each belongs behind the one before.
 * It spares {@link Repair} reading a copy to compare it with its digest. Thread-safe.
 */
final class Chain {
  // By id, the checksums of the entries that no later one calls durable, among them the last.
  private final TreeMap<Long, Integer> unconfirmed = new TreeMap<>();
  private long entries;

  synchronized void add(ByteBuf entry) {
    if (LedgerEntry.idOf(entry) == entries
        && (entries == 0 || unconfirmed.lastEntry().getValue() == LedgerEntry.previousOf(entry))) {
      unconfirmed.headMap(LedgerEntry.lastConfirmedOf(entry), true).clear();
      unconfirmed.put(entries++, LedgerEntry.checksumOf(entry));
    }
  }

  /** Whether it has seen all of the segment, in the version with which that was closed. */
  synchronized boolean covers(Stretch closed) {
    long last = closed.entries() - 1;
    Integer checksum = unconfirmed.get(last);
    return last < entries && (checksum == null || closed.endsWith(last, checksum));
  }
}
