package dev.magpie.server.result.fold;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.runtime.HeapShares;

/**
 * Divides the heap's share for publishing. Two fifths are for the parts of the window that is next,
 * two fifths for those of all windows behind it, and a fifth for one large part. Replies on their
 * way and the output of a merge are held for one step only.
 */
public record FoldLimits(long shareBytes, long heapBytes, long owners) {
  private static final int MAX_WINDOWS_AT_ONCE = 8;

  /** What an ordinary part takes on the heap, and twice what it takes as bytes. */
  private static final int ORDINARY_BYTES = 1 << 20;

  public static FoldLimits of(Context context) {
    return new FoldLimits(
        context.heap().publishing(),
        Math.max(HeapShares.LEAST_BYTES, context.heap().heapBytes()),
        context.directory().view().owners().values().stream()
            .map(Ownership::owner)
            .distinct()
            .count());
  }

  /** How many windows to gather at once, while a backlog is worked off. */
  public int windowsAtOnce() {
    long fitting = shareBytes / 2 / replies() / ORDINARY_BYTES;
    return (int) Math.max(2, Math.min(MAX_WINDOWS_AT_ONCE, fitting));
  }

  /** For all the parts of one window, be it the next or one that waits. */
  public long heldBytes(boolean next) {
    long bytes = shareBytes * 2 / 5;
    return next
        ? Math.max(HeapShares.leastForNextWindow(heapBytes), bytes)
        : bytes / (windowsAtOnce() - 1);
  }

  /** For an ordinary reply. Those of all waiting windows share a quarter, as do the next one's. */
  int replyBytes(boolean next) {
    long fitting = shareBytes / 4 / replies() / (next ? 1 : windowsAtOnce());
    return (int) Math.max(ORDINARY_BYTES / 2, Math.min(NodeFold.SLICE_BYTES, fitting));
  }

  /** How many owners may be asked at once for the next window, if all send the largest reply. */
  long mostAskedDirectly() {
    return heapBytes / 4 / replyBytes(true);
  }

  /** The root takes its place, while that is made and read. */
  public int largePartBytes() {
    return (int)
        Math.min(1 << 30, Math.max(HeapShares.leastForLargePart(heapBytes), shareBytes / 5));
  }

  private long replies() {
    return Math.max(1, Math.min(NodeFold.FAN_IN, owners));
  }
}
