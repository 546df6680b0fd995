package dev.magpie.server.ingest.credit;

import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.HeapShares;

/**
 * How much credit a node has.
 *
 * @param nodeBytes for all groups together. The last request to get in may exceed it
 * @param groupBytes the most for one group
 * @param bufferedBytes for requests that had to be read whole before they could wait
 */
public record Capacity(long nodeBytes, long groupBytes, long bufferedBytes) {
  /**
   * About 500,000 ordinary events. A batch holds its credit for a flush interval and a sync,
   * however idle the thread is, so less would cap the rate. More would only lengthen the queues in
   * which all wait.
   */
  private static final long BYTES_PER_THREAD = 12 << 20;

  /** So many busy groups keep a node's threads at work. */
  private static final int BUSY_GROUPS = 3;

  /**
   * A group's owner lets up to 25 MB of one token wait for its log, and refuses more. This leaves
   * most of that for what other nodes forward.
   */
  private static final long MOST_GROUP_BYTES = 10 << 20;

  public static Capacity of(HeapShares heap, boolean ownsShards, int threads, Layout layout) {
    long nodeBytes = heap.ingest(ownsShards);
    int queues = Math.min(layout.groups(), layout.spread());
    long groupBytes = BYTES_PER_THREAD * threads / Math.min(BUSY_GROUPS, queues);
    // Half of what an owner has for all its groups' batches is for their copies in entries.
    long ownersBytes = Math.min(MOST_GROUP_BYTES, heap.inboxes() / 4);
    groupBytes = Math.max(GroupQueue.LEAST_LIMIT_BYTES, Math.min(groupBytes, ownersBytes));
    // Buffered requests stay in the port's buffer, and must leave room for others to arrive.
    return new Capacity(nodeBytes, groupBytes, heap.portBuffer() / 2);
  }
}
