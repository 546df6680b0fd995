package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** The one place that decides which ledgers a node deletes, whether its store runs or not. */
final class Garbage {
  /** Throws unless the metadata that has been read so far fits this node's disk. */
  interface MetadataCheck {
    void run() throws IOException;
  }

  private Garbage() {}

  /**
   * Gives them in rising order. It may block.
   *
   * @param ledgers with those that hold tails. A log whose manifest is behind its tail loses none.
   * @param manifests by the numbers of their logs
   */
  static List<Long> among(Set<Long> ledgers, List<Manifest> manifests, MetadataCheck check)
      throws IOException {
    List<LongPredicate> byLog = new ArrayList<>(manifests.stream().map(Manifest::garbage).toList());
    for (long id : ledgers) {
      int log = LedgerIds.logNumberOf(id);
      if (ManifestTail.isStoredAs(id)
          && log < byLog.size()
          && ManifestTail.openLedgerOf(id) > manifests.get(log).openLedger()) {
        byLog.set(log, ledger -> false);
      }
    }
    List<Long> garbage =
        ledgers.stream()
            .filter(
                ledger -> {
                  int log = LedgerIds.logNumberOf(ledger);
                  return log < byLog.size() && byLog.get(log).test(ledger);
                })
            .sorted()
            .toList();
    if (!garbage.isEmpty()) {
      check.run();
    }
    return garbage;
  }
}
