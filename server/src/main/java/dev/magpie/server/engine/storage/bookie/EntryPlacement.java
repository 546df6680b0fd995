package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/**
 * Decides which entries stay in the {@link SharedFiles}, so that each of those holds only what
 * expires at about the same time. A wrong choice merely makes work for the {@link Compactor}. Not
 * thread-safe.
 */
final class EntryPlacement {
  private final StorageSettings settings;
  // By log number. A log's name is learnt from its markers.
  private final BitSet longLived = new BitSet();

  EntryPlacement(StorageSettings settings) {
    this.settings = settings;
  }

  boolean staysInJournal(ByteBuf entry) {
    long ledger = LedgerEntry.ledgerOf(entry);
    if (settings.engine() == StorageEngine.BOOKKEEPER || ManifestTail.isStoredAs(ledger)) {
      return false;
    }
    int log = LedgerIds.logNumberOf(ledger);
    if (LedgerEntry.idOf(entry) == 0
        && settings.longLivedLogs().contains(new String(LedgerEntry.payloadOf(entry), UTF_8))) {
      longLived.set(log);
    }
    // A smaller entry might hold on to more padding than it has bytes.
    return entry.readableBytes() >= BlockFile.BLOCK_BYTES && !longLived.get(log);
  }
}
