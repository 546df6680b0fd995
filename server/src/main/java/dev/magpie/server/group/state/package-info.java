/**
 * What a group's log implies, and the memory that it may take.
 *
 * <p>Begin with {@link GroupState}. It holds the open windows, and in {@link SavedBatches} the
 * sessions, spans and senders. A {@link Follower} makes the same state from the log, for a new
 * owner: with a {@link Replayer}, and from a {@link Snapshot} if it can have one. {@link Admission}
 * keeps a group within its {@link GroupMemory}, and {@link SealedParts} keeps the closed windows
 * until they are published.
 */
package dev.magpie.server.group.state;
