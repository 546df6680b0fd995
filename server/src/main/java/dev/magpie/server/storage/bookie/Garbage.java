package dev.magpie.server.storage.bookie;

import dev.magpie.server.storage.manifest.LedgerIds;
import dev.magpie.server.storage.manifest.Manifest;
import java.io.IOException;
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
   * @param manifests by the numbers of their logs
   */
  static List<Long> among(Set<Long> ledgers, List<Manifest> manifests, MetadataCheck check)
      throws IOException {
    List<LongPredicate> byLog = manifests.stream().map(Manifest::garbage).toList();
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
