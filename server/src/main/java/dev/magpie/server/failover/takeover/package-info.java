/**
 * Keeps a working owner for every log: through failures, rebalancing and shutdown.
 * docs/design/failover.md tells the whole story.
 *
 * <p>Begin with {@link FailoverController}. The {@link FailureDetector} finds that an owner lags,
 * the log's {@link Standby} prepares and gives the owner up, the controller claims the log, and
 * {@link OwnedLogs} begins an {@link OwnerTerm}, which fences the old writer. {@code shard} or
 * {@code publish} then reads on from there.
 */
package dev.magpie.server.failover.takeover;
