package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.log.LogException;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.ManifestTail;
import dev.magpie.server.storage.manifest.Segment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Keeps a second record of each manifest in an external BookKeeper's metadata, for the case that
 * the cluster's own goes back in time. Thread-safe.
 *
 * <p>Each segment's ledger has the {@link ManifestTail} that ends with it, so the tails form a
 * chain. The newest is also in the log's <em>anchor</em>, an empty ledger whose id follows from the
 * log's name. The anchor tells how far the log is trimmed, too.
 */
public final class ExternalTails {
  private static final String TAIL = "magpie-tail";
  private static final String FIRST_INDEX = "magpie-first-index";
  private static final long FIRST_ANCHOR = 1L << 62;

  /** Invariant: neither the tail's open ledger nor the first index ever falls. */
  private record Anchor(ManifestTail tail, long firstIndex) {
    static Anchor in(Map<String, byte[]> custom) {
      return new Anchor(
          ManifestTail.parse(requireNonNull(custom.get(TAIL))),
          Long.parseLong(new String(requireNonNull(custom.get(FIRST_INDEX)), UTF_8)));
    }

    Map<String, byte[]> fields() {
      return Map.of(TAIL, tail.toBytes(), FIRST_INDEX, Long.toString(firstIndex).getBytes(UTF_8));
    }

    Anchor max(Anchor other) {
      return new Anchor(
          other.tail.id() > tail.id() ? other.tail : tail, Math.max(firstIndex, other.firstIndex));
    }
  }

  private final ExternalLedgers ledgers;
  private final String clusterId;

  ExternalTails(ExternalLedgers ledgers, String clusterId) {
    this.ledgers = ledgers;
    this.clusterId = clusterId;
  }

  public static long anchorOf(String clusterId, String log) {
    return FIRST_ANCHOR | ManifestTail.keyOf(clusterId + "/" + log);
  }

  /**
   * Records a manifest that has been committed and has a segment. It fails if somebody else changes
   * the same metadata meanwhile.
   *
   * @param advance must succeed before the anchor moves on. It is given the segment that the anchor
   *     has called open so far, if there is an anchor.
   * @return false if a later segment has been recorded
   */
  CompletableFuture<Boolean> record(
      String log, Manifest manifest, Function<Optional<Segment>, CompletableFuture<?>> advance) {
    Anchor ours = new Anchor(ManifestTail.of(log, manifest), manifest.firstIndex());
    long id = anchorOf(clusterId, log);
    return ledgers
        .read(id)
        .thenCompose(
            old -> {
              Optional<Segment> former = old.map(stored -> anchorIn(stored).tail().open());
              CompletableFuture<?> ready =
                  former.isPresent() && former.get().ledger() >= manifest.openLedger()
                      ? completedFuture(null)
                      : advance.apply(former).thenCompose(done -> link(ours.tail()));
              String bookie = ours.tail().open().members().get(0);
              return ready.thenCompose(
                  done ->
                      old.isEmpty()
                          ? ledgers.createEmpty(id, bookie, ours.fields())
                          : raise(id, old.get(), ours));
            })
        .thenApply(now -> !anchorIn(now).tail().isAheadOf(manifest));
  }

  /** If the manifest is older than the record, gives the change that brings it up to date. */
  CompletableFuture<Optional<UnaryOperator<Manifest>>> correctionOf(String log, Manifest manifest) {
    return ledgers
        .read(anchorOf(clusterId, log))
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              Anchor anchor = anchorIn(stored.get());
              if (anchor.tail().isAheadOf(manifest)) {
                return extend(anchor.tail().segments(), 0, manifest, anchor.firstIndex())
                    .thenApply(later -> Optional.of(now -> completed(now, later, anchor)));
              }
              UnaryOperator<Manifest> trim = now -> now.trimmedBefore(anchor.firstIndex());
              return completedFuture(
                  trim.apply(manifest).equals(manifest) ? Optional.empty() : Optional.of(trim));
            });
  }

  private static Manifest completed(Manifest manifest, List<Segment> later, Anchor anchor) {
    if (!anchor.tail().isAheadOf(manifest)) {
      return manifest;
    }
    List<Segment> all = joined(manifest.segments(), later);
    return new Manifest(manifest.epoch(), all, manifest.drainsHeeded(), manifest.ledgersFrom())
        .trimmedBefore(Math.max(anchor.firstIndex(), manifest.firstIndex()));
  }

  /**
   * Follows the chain back until it meets the manifest or the log's first index.
   *
   * @param place of the segment to ask; the writers of those before it died too soon to link them
   */
  private CompletableFuture<List<Segment>> extend(
      List<Segment> known, int place, Manifest manifest, long firstIndex) {
    Segment oldest = known.get(0);
    if (oldest.ledger() <= manifest.openLedger() || oldest.first() <= firstIndex) {
      return completedFuture(known);
    }
    if (place == known.size()) {
      return LogException.failed(
          "the metadata has gone back, and BookKeeper does not know what came before entry "
              + oldest.first());
    }
    return ledgers
        .read(known.get(place).ledger())
        .thenCompose(
            stored -> {
              List<Segment> longer =
                  stored
                      .map(ledger -> ledger.getValue().getCustomMetadata().get(TAIL))
                      .map(tail -> joined(ManifestTail.parse(tail).segments(), known))
                      .orElse(known);
              return extend(longer, longer.equals(known) ? place + 1 : 0, manifest, firstIndex);
            });
  }

  /** An open segment that stayed empty has been dropped by its successor. */
  private static List<Segment> joined(List<Segment> earlier, List<Segment> later) {
    long first = later.get(0).first();
    return Stream.concat(earlier.stream().filter(each -> each.first() < first), later.stream())
        .toList();
  }

  private CompletableFuture<?> link(ManifestTail tail) {
    long id = tail.open().ledger();
    return ledgers
        .read(id)
        .thenCompose(
            old ->
                old.isEmpty() || old.get().getValue().getCustomMetadata().containsKey(TAIL)
                    ? completedFuture(null)
                    : ledgers.write(id, old.get(), Map.of(TAIL, tail.toBytes())));
  }

  private CompletableFuture<Versioned<LedgerMetadata>> raise(
      long id, Versioned<LedgerMetadata> old, Anchor ours) {
    Anchor raised = anchorIn(old).max(ours);
    return raised.equals(anchorIn(old))
        ? completedFuture(old)
        : ledgers.write(id, old, raised.fields());
  }

  private static Anchor anchorIn(Versioned<LedgerMetadata> stored) {
    return Anchor.in(stored.getValue().getCustomMetadata());
  }
}
