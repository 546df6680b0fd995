package dev.magpie.server.failover.placement;

import java.util.concurrent.CompletableFuture;

/** The processors that a node may use. What they report only guides where logs go. */
public interface Processors {
  /** The share in use from which they count as full. */
  double FULL = 0.95;

  /** Whether they have just had next to no idle time, so that any thread may have to wait. */
  boolean areFull();

  /**
   * The same for the last moment alone, and only if other processes have a part in it. A node's own
   * burst, such as its replay of a silent owner's log, starves no other node. To be called often.
   */
  boolean areFullNow();

  /** Whether the last look of {@link #areFullNow} found them so, which takes several to be sure. */
  default boolean wereContended() {
    return false;
  }

  /** The processor time that the threads which replay and fold have used. Thread-safe. */
  long computedMs();

  /** False while the code that they run is too cold to fold a window in time. */
  boolean isWarm();

  /** Whether the node is meant for a load at which cold code would delay a result. */
  default boolean needsWarmUp() {
    return false;
  }

  /** Runs a thread for a moment, and gives the share of a processor that it got. */
  CompletableFuture<Double> trySpeed();
}
