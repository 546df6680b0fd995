package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.engine.storage.fleet.Bookies.Extent;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a ledger's members whether its log has gone further than its writer remembers. Belongs to
 * the store's loop.
 *
 * <p>Before an entry was acknowledged, three of four members had synced it, or the tail that leads
 * to its segment. Two of those are among any three that answer, and only one can have gone back
 * with the writer. Three members have no such spare, so all that seem to be up get some time.
 */
final class EndCheck {
  private static final long THIRD_ANSWER_MS = 200;

  private final SegmentWriter.Shared shared;
  private final String log;
  private final LedgerWriter ledger;
  private final long newestLedger;
  private final Set<String> awaited;
  private final Set<String> silent = new TreeSet<>();
  private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();
  private int agreeing;
  private int knowingLaterSegments;

  /**
   * @param newestLedger the last of the log that the writer knows
   */
  EndCheck(SegmentWriter.Shared shared, String log, LedgerWriter ledger, long newestLedger) {
    this.shared = shared;
    this.log = log;
    this.ledger = ledger;
    this.newestLedger = newestLedger;
    this.awaited = new TreeSet<>(ledger.members());
  }

  /** Tells whether the writer knows all of its log. Fails if too few members answer. */
  CompletableFuture<Boolean> run() {
    for (String node : ledger.members()) {
      shared
          .loop()
          .after(
              shared.fleet().bookies().extent(node, log, ledger.ledger()),
              extent -> {
                count(extent);
                heardFrom(node);
              },
              failure -> {
                silent.add(node);
                heardFrom(node);
              });
    }
    return verdict;
  }

  private void count(Extent extent) {
    if (extent.entries() > ledger.added()) {
      verdict.complete(false);
    } else if (extent.openLedger() > newestLedger) {
      // One alone may have a disk from a copy of the cluster.
      knowingLaterSegments++;
    } else {
      agreeing++;
    }
  }

  private void heardFrom(String node) {
    awaited.remove(node);
    int members = ledger.members().size();
    if (knowingLaterSegments > members - ledger.quorum()) {
      verdict.complete(false);
    } else if (agreeing < ledger.quorum()) {
      if (awaited.isEmpty()) {
        verdict.completeExceptionally(
            new LogException("waiting for storage node " + String.join(" or ", silent)));
      }
    } else if (Segment.hasSpare(members)
        || awaited.stream().noneMatch(other -> shared.health().of(other).isUp())) {
      verdict.complete(true);
    } else {
      shared.loop().schedule(THIRD_ANSWER_MS, () -> verdict.complete(true));
    }
  }
}
