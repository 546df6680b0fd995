package dev.magpie.server.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.cluster.Documents;
import dev.magpie.server.cluster.Documents.Document;
import dev.magpie.server.log.DurableMark;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** The logs' manifests in the metadata store, and the newest seen of each. Thread-safe. */
public final class Manifests {
  public record Versioned(Manifest manifest, int version) {}

  private static final Versioned ABSENT = new Versioned(Manifest.EMPTY, Documents.ABSENT);

  private final Documents documents;
  private final Map<String, Versioned> newest = new ConcurrentHashMap<>();
  // Invariant: the newest manifest seen is right about where each index below this one lives.
  private final Map<String, Long> settledBelow = new ConcurrentHashMap<>();
  private final Set<String> refreshing = ConcurrentHashMap.newKeySet();

  public Manifests(Documents documents) {
    this.documents = documents;
  }

  /** The newest that was seen here, however long ago. */
  public Manifest known(String log) {
    return newest.getOrDefault(log, ABSENT).manifest();
  }

  /** May be stale. */
  public CompletableFuture<Versioned> read(String log) {
    return documents.read(nameOf(log)).thenApply(document -> learn(log, document));
  }

  public CompletableFuture<Versioned> readLatest(String log) {
    return documents.readLatest(nameOf(log)).thenApply(document -> learn(log, document));
  }

  /**
   * A manifest that is right about the durable entries below this index. A stale one need not be:
   * its open ledger may have been closed since, and hold other bytes for an index beyond its end.
   */
  public CompletableFuture<Manifest> covering(String log, long end) {
    long settled = settledBelow.getOrDefault(log, 0L);
    Manifest known = known(log);
    Segment open = known.open();
    if (open != null && end <= Math.max(settled, open.first())) {
      return completedFuture(known);
    }
    return readLatest(log)
        .thenApply(
            latest -> {
              settle(log, end);
              return latest.manifest();
            });
  }

  /** For a writer on this node, whose segments are known here without asking. */
  public void settle(String log, long end) {
    settledBelow.merge(log, end, Math::max);
  }

  /**
   * For a writer elsewhere. A manifest that ends with the writer's segment is right about all that
   * the writer has called durable. Any other is read again, in time for a later mark.
   */
  public void settleByWordOf(String log, DurableMark mark) {
    if (known(log).openLedger() == mark.segment()) {
      settle(log, mark.end());
    } else if (refreshing.add(log)) {
      read(log).whenComplete((now, failure) -> refreshing.remove(log));
    }
  }

  /** Compare-and-set. After a failure it may have taken effect. */
  private CompletableFuture<Boolean> replace(String log, Versioned old, Manifest next) {
    return documents
        .write(nameOf(log), next.toBytes(), old.version())
        .thenApply(
            written -> {
              if (written) {
                remember(log, new Versioned(next, old.version() + 1));
              }
              return written;
            });
  }

  /** Applies the change until it wins or changes nothing, and gives the manifest as it then was. */
  public CompletableFuture<Manifest> update(String log, UnaryOperator<Manifest> change) {
    return read(log)
        .thenCompose(
            old -> {
              Manifest next = change.apply(old.manifest());
              if (next.equals(old.manifest())) {
                return completedFuture(next);
              }
              return replace(log, old, next)
                  .thenCompose(written -> written ? completedFuture(next) : update(log, change));
            });
  }

  private Versioned learn(String log, Document document) {
    Versioned known = newest.getOrDefault(log, ABSENT);
    return document.version() <= known.version()
        ? known
        : remember(log, new Versioned(Manifest.parse(document.bytes()), document.version()));
  }

  private Versioned remember(String log, Versioned seen) {
    return newest.merge(log, seen, (a, b) -> a.version() >= b.version() ? a : b);
  }

  private static String nameOf(String log) {
    return "logs/" + log;
  }
}
