package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads entries from one member that may hold a version which was outvoted. An entry is proven to
 * be the log's if those behind it lead, checksum by checksum, to the segment's digest or to one
 * that calls it durable. No entry is ever written behind a losing version that calls that durable.
 */
final class ProvenRead {
  /**
   * What the member has of the range, from its first entry on.
   *
   * @param proven otherwise none of them is
   */
  record Row(List<LedgerEntry> entries, boolean proven) {}

  private final Bookies bookies;
  private final String node;
  private final Stretch stretch;
  private final long from;
  private final long to;
  private final List<LedgerEntry> chain = new ArrayList<>();
  private long provenBelow;

  private ProvenRead(Bookies bookies, String node, Stretch stretch, long from, long to) {
    this.bookies = bookies;
    this.node = node;
    this.stretch = stretch;
    this.from = from;
    this.to = to;
  }

  /** Fails if the member does not answer. */
  static CompletableFuture<Row> of(
      Bookies bookies, String node, Stretch stretch, long from, long to) {
    ProvenRead read = new ProvenRead(bookies, node, stretch, from, to);
    return stretch.needsProof()
        ? read.readOn(1)
        : read.ask(from, to).thenApply(entries -> new Row(entries, true));
  }

  private CompletableFuture<List<LedgerEntry>> ask(long first, long end) {
    return bookies
        .tryRead(node, stretch.segment().ledger(), first, end)
        .thenApply(answer -> answer.orElseThrow(() -> new LogException(node + " does not answer")));
  }

  private CompletableFuture<Row> readOn(long ahead) {
    long next = from + chain.size();
    return ask(next, Math.min(stretch.entries(), Math.max(next, to) + ahead))
        .thenCompose(
            entries -> {
              boolean unbroken = extend(entries);
              if (provenBelow > from) {
                return completedFuture(new Row(below(provenBelow), true));
              }
              return unbroken && !entries.isEmpty() && from + chain.size() < stretch.entries()
                  ? readOn(4 * ahead)
                  : completedFuture(new Row(below(from + chain.size()), false));
            });
  }

  private boolean extend(List<LedgerEntry> entries) {
    for (LedgerEntry entry : entries) {
      if (!chain.isEmpty() && entry.contradicts(chain.get(chain.size() - 1))) {
        return false;
      }
      chain.add(entry);
      // Where an operator has given up the entry that was the proof, the rest is taken as it is.
      boolean anchor = entry.isTombstone() || stretch.endsWith(entry.id(), entry.checksum());
      provenBelow = Math.max(provenBelow, 1 + (anchor ? entry.id() : entry.lastConfirmed()));
    }
    return true;
  }

  private List<LedgerEntry> below(long end) {
    return List.copyOf(chain.subList(0, (int) (Math.min(end, to) - from)));
  }
}
