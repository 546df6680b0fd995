/**
 * The bytes of a group's log.
 *
 * <p>Begin with {@link GroupEntry}, which holds its batches as {@link Columns}.
 */
package dev.magpie.server.pipeline.shard.entry;
