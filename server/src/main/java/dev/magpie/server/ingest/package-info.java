/**
 * Splits a batch by group, carries the pieces to their owners, and makes the receipt. {@code
 * credit} first keeps the batch waiting until there is room.
 *
 * <p>Begin with {@link Ingest}. A {@link BatchForwarder} takes each {@link Piece} to {@code group}.
 */
package dev.magpie.server.ingest;
