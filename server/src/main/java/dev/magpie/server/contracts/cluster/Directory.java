package dev.magpie.server.contracts.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The members of the cluster and the owners of its logs, as seen by one node that has joined.
 * Thread-safe; no method blocks, and every future completes within some seconds.
 */
public interface Directory {
  /** Cheap: the same object until something changes. */
  ClusterView view();

  /**
   * Makes this node the log's owner at {@code epoch + 1}, if its epoch is still {@code epoch} (0 if
   * it was never claimed). The view shows a claim that succeeded by the time the future completes.
   *
   * <p>A claim is not queued or retried while the store is out of reach: the reason for it would be
   * stale by then. One that fails may yet have taken effect, and then shows in the view later.
   */
  CompletableFuture<Boolean> claim(String log, long epoch);

  /**
   * Whether, at some instant during the call, the log's epoch was this one and no other process had
   * replaced this one. Never a stale read.
   */
  CompletableFuture<Boolean> isCurrent(String log, long epoch);

  /**
   * Says that this node has fallen silent. If the store is reached through it, another way is
   * sought at once, since a claim is about to need one. May be called often.
   */
  default void suspect(String node) {}

  /** Whether another process has started with this node's id since. Never a stale read. */
  default CompletableFuture<Boolean> isReplaced() {
    return CompletableFuture.completedFuture(false);
  }

  /** The same without a vote. It may be stale, but is never older than this node's last claim. */
  default CompletableFuture<Boolean> isKnownToBeReplaced() {
    return isReplaced();
  }

  /**
   * Tells all nodes. It does nothing if this one is already leaving, was replaced, or is no member.
   *
   * @param mostLogs see {@link Member#mostLogs}
   */
  CompletableFuture<Void> announce(Availability availability, @Nullable Integer mostLogs);

  default CompletableFuture<Void> announce(Availability availability) {
    return announce(availability, null);
  }

  /**
   * Changes the latest guidance by compare-and-set, and gives it as it then was. The change may be
   * applied more than once, and may throw to refuse.
   */
  CompletableFuture<Guidance> amend(UnaryOperator<Guidance> change);

  /** Strikes a node from the members. It can come back only as a new one, with an empty disk. */
  CompletableFuture<Void> expel(String node);
}
