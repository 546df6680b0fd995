/**
 * The bytes of a group's log.
 *
 * <p>Begin with {@link GroupEntry}, which holds {@link BatchItems}, the {@link LiveLists} or a part
 * of a {@link Checkpoint}. {@link GroupLog} finds entries, and an {@link EntryReader} gives their
 * batches.
 */
package dev.magpie.server.group.entry;
