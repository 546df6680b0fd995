package dev.magpie.server.failover.placement;

import java.util.concurrent.CompletableFuture;

/** The processors that a node may use. What they report only guides where logs go. */
public interface Processors {
  /** The share in use from which they count as full. */
  double FULL = 0.95;

  /**
   * Shares of them, from 0 to 1.
   *
   * @param own what this node has used
   * @param work the part of that which its threads for batches have
   * @param taken what other processes or a hypervisor have, or a quota has withheld
   * @param takenNow the same, in the last second alone
   */
  record Load(double own, double work, double taken, double takenNow) {
    public static final Load NONE = new Load(0, 0, 0, 0);

    /** Much longer than a window's close, and short enough to act within the window. */
    public static final long OVER_MS = 2500;

    /** With storage and the collector, batches need up to so many times what their threads do. */
    private static final double OWN_FOR_WORK = 2.5;

    double busy() {
      return own + taken;
    }

    /**
     * What would be busy with this share of the batches. Compiling and reading do not count, since
     * they pass or can wait. Nor do neighbours, where there is hardly any work to hold up.
     */
    double lasting(double share) {
      return share * needed() + Math.min(taken, 10 * share * needed());
    }

    /** The share of its batches with which no more than so much would now be busy. */
    double fittingInto(double busy) {
      return needed() == 0 ? 1 : (busy - takenNow) / needed();
    }

    private double needed() {
      return Math.min(own, OWN_FOR_WORK * work);
    }
  }

  /** Over the last {@link Load#OVER_MS}. To be called often. */
  Load load();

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
