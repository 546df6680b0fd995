/**
 * Logs as lists of BookKeeper ledgers: the side that takes them over, writes and reads.
 * docs/design/storage.md has the protocol and why it is safe.
 *
 * <p>Begin with {@link LedgerLogStore}. An entry goes through a {@link SegmentWriter} to a {@link
 * LedgerWriter}, over {@code fleet} to each copy's {@code bookie}; {@code manifest} records where
 * it went. Beside the ledger's writer, {@link Ensemble} says what its members can do, {@link
 * PaceWatch} which are slow, and {@link SpareCopy} whom a receipt awaits beyond the quorum.
 */
package dev.magpie.server.engine.storage;
