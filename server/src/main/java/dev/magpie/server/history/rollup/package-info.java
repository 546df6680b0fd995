/**
 * Answers for ranges of windows, folded from their stored summaries.
 *
 * <p>Begin with {@link Rollups}, which puts a {@link Question} to the {@link Archive}. On the
 * publisher's node, the {@link Archivist} stores the {@link Block}s that make this quick.
 */
package dev.magpie.server.history.rollup;
