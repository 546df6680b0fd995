/**
 * Gives a cluster the results and summaries of an earlier one, for windows before its own first.
 *
 * <p>The publisher's {@link RestoreWriter} stores them in a log of their own, and every node reads
 * them through its {@link RestoredPast}.
 */
package dev.magpie.server.history.restore;
