package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.engine.storage.fleet.Bookies.Extent;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a ledger's members whether its log has gone further than its writer remembers, or another
 * way. Belongs to the store's loop.
 *
 * <p>It needs all members but one. If a receipt takes three copies, two of those have each
 * acknowledged entry, and only one can have gone back with the writer. If it takes two there is no
 * such spare, so all that seem to be up get some time.
 */
final class EndCheck {
  private static final long THIRD_ANSWER_MS = 200;

  private final SegmentWriter.Shared shared;
  private final String log;
  private final LedgerWriter ledger;
  private final long newestLedger;
  private final int needed;
  private final Set<String> awaited;
  private final Set<String> silent = new TreeSet<>();
  private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();
  private final Set<String> agreeing = new TreeSet<>();
  private int knowingLaterSegments;

  /**
   * @param newestLedger the last of the log that the writer knows
   */
  EndCheck(SegmentWriter.Shared shared, String log, LedgerWriter ledger, long newestLedger) {
    this.shared = shared;
    this.log = log;
    this.ledger = ledger;
    this.newestLedger = newestLedger;
    this.needed = ledger.neededToClose();
    this.awaited = new TreeSet<>(ledger.members());
  }

  /** Tells whether the writer knows all of its log. Fails if too few members answer. */
  CompletableFuture<Boolean> run() {
    for (String node : ledger.members()) {
      shared
          .loop()
          .after(
              shared.fleet().bookies().extent(node, log, ledger.ledger()),
              extent -> weigh(node, extent),
              failure -> missed(node));
    }
    return verdict;
  }

  /**
   * Whether all members have agreed, or three. One of three would know of a later segment, since
   * all but one were told of it, and only one can have gone back.
   */
  boolean isConclusive() {
    return agreeing.size() >= Math.min(3, ledger.members().size());
  }

  /** The members that have not agreed. */
  List<String> unheard() {
    return ledger.members().stream().filter(node -> !agreeing.contains(node)).toList();
  }

  private void weigh(String node, Extent extent) {
    if (extent.entries() > ledger.added()) {
      verdict.complete(false);
    } else if (extent.openLedger() > newestLedger) {
      // One alone may have a disk from a copy of the cluster.
      knowingLaterSegments++;
      heardFrom(node);
    } else {
      shared
          .loop()
          .after(
              ledger.isOwnVersion(node, extent.entries()),
              same -> compared(node, same),
              failure -> missed(node));
    }
  }

  private void compared(String node, boolean same) {
    if (same) {
      agreeing.add(node);
      heardFrom(node);
    } else {
      verdict.complete(false);
    }
  }

  private void missed(String node) {
    silent.add(node);
    heardFrom(node);
  }

  private void heardFrom(String node) {
    awaited.remove(node);
    if (knowingLaterSegments > ledger.members().size() - needed) {
      verdict.complete(false);
    } else if (agreeing.size() < needed) {
      if (awaited.isEmpty()) {
        verdict.completeExceptionally(
            new LogException("waiting for storage node " + String.join(" or ", silent)));
      }
    } else if (ledger.outvotesAResume()
        || awaited.stream().noneMatch(other -> shared.health().of(other).isUp())) {
      verdict.complete(true);
    } else {
      shared.loop().schedule(THIRD_ANSWER_MS, () -> verdict.complete(true));
    }
  }
}
