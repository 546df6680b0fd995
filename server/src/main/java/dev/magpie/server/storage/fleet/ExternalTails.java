package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.log.LogException;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.ManifestTail;
import dev.magpie.server.storage.manifest.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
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

  private final LedgerManager ledgers;
  private final String clusterId;
  private final byte[] password;

  ExternalTails(LedgerManager ledgers, String clusterId, byte[] password) {
    this.ledgers = ledgers;
    this.clusterId = clusterId;
    this.password = password;
  }

  public static long anchorOf(String clusterId, String log) {
    return FIRST_ANCHOR | ManifestTail.keyOf(clusterId + "/" + log);
  }

  /**
   * Records a manifest that has been committed and has a segment. It fails if somebody else changes
   * the same metadata meanwhile.
   *
   * @return false if a later segment has been recorded
   */
  CompletableFuture<Boolean> record(String log, Manifest manifest) {
    Anchor ours = new Anchor(ManifestTail.of(log, manifest), manifest.firstIndex());
    CompletableFuture<?> linked = link(ours.tail());
    long id = anchorOf(clusterId, log);
    return read(id)
        .thenCompose(
            old ->
                old.isEmpty()
                    ? ledgers.createLedgerMetadata(id, emptyLedger(id, ours))
                    : raise(id, old.get(), ours))
        .thenCombine(linked, (now, done) -> !anchorIn(now).tail().isAheadOf(manifest));
  }

  /** If the manifest is older than the record, gives the change that brings it up to date. */
  CompletableFuture<Optional<UnaryOperator<Manifest>>> correctionOf(String log, Manifest manifest) {
    return read(anchorOf(clusterId, log))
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
    return read(known.get(place).ledger())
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
    return read(id)
        .thenCompose(
            old ->
                old.isEmpty() || old.get().getValue().getCustomMetadata().containsKey(TAIL)
                    ? completedFuture(null)
                    : write(id, old.get(), Map.of(TAIL, tail.toBytes())));
  }

  private CompletableFuture<Versioned<LedgerMetadata>> raise(
      long id, Versioned<LedgerMetadata> old, Anchor ours) {
    Anchor raised = anchorIn(old).max(ours);
    return raised.equals(anchorIn(old)) ? completedFuture(old) : write(id, old, raised.fields());
  }

  private static Anchor anchorIn(Versioned<LedgerMetadata> stored) {
    return Anchor.in(stored.getValue().getCustomMetadata());
  }

  private CompletableFuture<Versioned<LedgerMetadata>> write(
      long id, Versioned<LedgerMetadata> old, Map<String, byte[]> fields) {
    Map<String, byte[]> custom = new HashMap<>(old.getValue().getCustomMetadata());
    custom.putAll(fields);
    return ledgers.writeLedgerMetadata(
        id,
        LedgerMetadataBuilder.from(old.getValue()).withCustomMetadata(custom).build(),
        old.getVersion());
  }

  private CompletableFuture<Optional<Versioned<LedgerMetadata>>> read(long id) {
    return ledgers
        .readLedgerMetadata(id)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                BKException.getExceptionCode(failure)
                        == BKException.Code.NoSuchLedgerExistsOnMetadataServerException
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }

  /** BookKeeper demands a bookie for each ledger, though this one is sent nothing. */
  private LedgerMetadata emptyLedger(long id, Anchor anchor) {
    return LedgerMetadataBuilder.create()
        .withId(id)
        .withEnsembleSize(1)
        .withWriteQuorumSize(1)
        .withAckQuorumSize(1)
        .withDigestType(DigestType.CRC32C)
        .withPassword(password)
        .withCustomMetadata(anchor.fields())
        .newEnsembleEntry(0, List.of(BookieId.parse(anchor.tail().open().members().get(0))))
        .withClosedState()
        .withLastEntryId(-1)
        .withLength(0)
        .build();
  }
}
