/**
 * Keeps a working owner for every log: through failures, overload, rebalancing and shutdown.
 *
 * <p>Begin with {@link LogKeeper}. Its {@link Standby} gives an owner up, it claims the log, and
 * {@link Holdings} begins a {@link Tenure}, which fences the old writer. {@code shard} or {@code
 * publish} then reads on from there.
 */
package dev.magpie.server.takeover;
