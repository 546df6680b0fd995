/**
 * The bytes of a group's log.
 *
 * <p>Begin with {@link GroupEntry}, which holds its batches as {@link Columns}, or a part of a
 * {@link Checkpoint}. {@link GroupLog} finds and reads entries.
 */
package dev.magpie.server.group.entry;
