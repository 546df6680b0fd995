package dev.magpie.server.runtime;

/**
 * Divides a node's heap among everything that input can make grow. Each user of a share refuses or
 * evicts when it is full, so the sum holds even if all are full at once.
 *
 * <p>The shares add up to 82%. The rest is for the storage and metadata engines, for what a thread
 * holds during one step of its work, and for the collector, which needs free space to be quick.
 *
 * @param onlyShards whether the node has no other role. It then has no engine to leave room for,
 *     and takes no batches or replays from clients, so its groups get more
 */
public record HeapShares(long heapBytes, boolean onlyShards) {
  public HeapShares(long heapBytes) {
    this(heapBytes, false);
  }

  public static HeapShares ofThisProcess() {
    return new HeapShares(Runtime.getRuntime().maxMemory());
  }

  /** The windows, sealed parts and sessions of all groups that the node runs or replays. */
  public long groups() {
    return percent(onlyShards ? 60 : 40);
  }

  /**
   * What one group's sessions may take in the default layout, with all that they remember. It is a
   * part of {@link #groups}.
   */
  public long sessionsOfGroup() {
    return percent(1);
  }

  /** Batches that this node has taken from clients and not yet answered. */
  public long ingest() {
    return percent(4);
  }

  /** Batches that wait for an entry in the logs of this node's groups. */
  public long inboxes() {
    return percent(3);
  }

  /** The parts of the windows that the publisher is gathering. */
  public long publishing() {
    return percent(5);
  }

  /** Published results that are kept at hand. */
  public long results() {
    return percent(1);
  }

  /** Stored summaries that are cached or being folded for a range. */
  public long rollups() {
    return percent(4);
  }

  /** Requests that are being parsed. */
  public long requests() {
    return percent(6);
  }

  /**
   * Each of the client port's three buffers: large requests that are arriving, answers that their
   * readers have not yet taken, and what connections keep between two reads.
   */
  public long portBuffer() {
    return percent(2);
  }

  /** What open connections hold, even when they are idle. */
  public long connections() {
    return percent(7);
  }

  /** Saved events on their way from the logs to a reader. */
  public long replays() {
    return percent(6);
  }

  /** Of an HTTP request. Parsing one takes up to three times as much. */
  public int largestBody() {
    return (int) Math.min(16 << 20, heapBytes / 30);
  }

  private long percent(int percent) {
    return heapBytes / 100 * percent;
  }
}
