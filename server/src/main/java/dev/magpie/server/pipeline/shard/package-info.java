/**
 * A group of shards as a function of its log: saves, seals and replay.
 *
 * <p>Begin with {@link Groups}. A batch goes through an {@link Inbox} to the owner's {@link
 * BatchSaver}, past {@code session} into an {@code entry}, and once that is durable to a {@link
 * WindowRecorder}. Its window ends in {@link SealedParts}. In a takeover, a {@link Follower} makes
 * the same {@link GroupState} from the {@link GroupLog}.
 */
package dev.magpie.server.pipeline.shard;
