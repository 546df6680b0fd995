/**
 * Splits a batch by group, carries the pieces to their owners, and makes the receipt.
 *
 * <p>Begin with {@link Ingest}. A {@link BatchForwarder} takes each {@link Piece} to {@code shard}.
 */
package dev.magpie.server.pipeline.ingest;
