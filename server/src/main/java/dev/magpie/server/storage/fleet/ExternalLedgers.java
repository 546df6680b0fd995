package dev.magpie.server.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;

/** Keeps fields of our own in the metadata of an external BookKeeper's ledgers. Thread-safe. */
final class ExternalLedgers {
  private final LedgerManager ledgers;
  private final byte[] password;

  ExternalLedgers(LedgerManager ledgers, byte[] password) {
    this.ledgers = ledgers;
    this.password = password;
  }

  CompletableFuture<Optional<Versioned<LedgerMetadata>>> read(long id) {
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

  /** Fails if the ledger has changed since it was read. */
  CompletableFuture<Versioned<LedgerMetadata>> write(
      long id, Versioned<LedgerMetadata> old, Map<String, byte[]> fields) {
    Map<String, byte[]> custom = new HashMap<>(old.getValue().getCustomMetadata());
    custom.putAll(fields);
    return ledgers.writeLedgerMetadata(
        id,
        LedgerMetadataBuilder.from(old.getValue()).withCustomMetadata(custom).build(),
        old.getVersion());
  }

  /** BookKeeper demands a bookie for each ledger, though this one is sent nothing. */
  CompletableFuture<Versioned<LedgerMetadata>> createEmpty(
      long id, String bookie, Map<String, byte[]> fields) {
    return ledgers.createLedgerMetadata(
        id,
        LedgerMetadataBuilder.create()
            .withId(id)
            .withEnsembleSize(1)
            .withWriteQuorumSize(1)
            .withAckQuorumSize(1)
            .withDigestType(DigestType.CRC32C)
            .withPassword(password)
            .withCustomMetadata(fields)
            .newEnsembleEntry(0, List.of(BookieId.parse(bookie)))
            .withClosedState()
            .withLastEntryId(-1)
            .withLength(0)
            .build());
  }
}
