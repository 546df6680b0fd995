package dev.magpie.server.contracts.cluster;

/**
 * How a node behaves among many. What every node does to a few others, such as asking the voters
 * for the time, it does less often in a larger cluster, so that those few get no busier.
 */
public final class Crowd {
  /** Up to this many members, everybody may talk to everybody. */
  public static final int SMALL = 32;

  /**
   * With more, most nodes have little to do, and what they cost is how often their threads wake.
   */
  public static final int LARGE = 128;

  /** Reached at 512 members. Beyond it, news would take seconds to be noticed. */
  private static final int MAX_STRETCH = 16;

  private Crowd() {}

  /** By how much pauses are lengthened: 1 in a small cluster. */
  public static int stretch(ClusterView view) {
    return Math.min(MAX_STRETCH, 1 + Math.max(0, view.members().size() - 1) / SMALL);
  }

  /** For a node that does not know the cluster yet: a long wait may be the work of a crowd. */
  public static int stretchAfterWaiting(long waitedMs) {
    return (int) Math.min(MAX_STRETCH, 2 + waitedMs / 200);
  }

  /** The same number on every node. Ids that are alike, as on one machine, land far apart. */
  public static int scatter(String id) {
    int mixed = id.hashCode() * 0x9E37_79B9;
    return (mixed ^ mixed >>> 15) & Integer.MAX_VALUE;
  }
}
