package dev.magpie.server.cluster;

/**
 * The rhythm in which busy groups append, by the cluster's clock. All keep the same, so that their
 * entries share fsyncs and wake-ups. Nothing relies on it for being right.
 */
public final class Beat {
  /**
   * Receipts should leave within the 40 ms after which TCP spends a packet on an acknowledgement of
   * its own.
   */
  private static final long QUICK_MS = 25;

  private static final long SLOW_MS = 2 * QUICK_MS;

  /** Time for a message to reach an owner on a busy machine. */
  private static final long LEAD_MS = 10;

  private Beat() {}

  public static long periodMs(ClusterView view) {
    return isSlow(view) ? SLOW_MS : QUICK_MS;
  }

  /**
   * How long to hold pieces for another node's group. In a large cluster they all leave just ahead
   * of a beat, since the owner would only keep them until then. In a small one they leave at once.
   */
  public static long holdMs(ClusterView view, long timeMs) {
    return isSlow(view) ? SLOW_MS - Math.floorMod(timeMs + LEAD_MS, SLOW_MS) : 0;
  }

  private static boolean isSlow(ClusterView view) {
    return view.members().size() > Crowd.LARGE;
  }
}
