package dev.magpie.server.contracts.runtime;

/**
 * Divides a node's heap among everything that input can make grow. Each user of a share refuses or
 * evicts when it is full, so the sum holds even if all are full at once.
 *
 * <p>The shares add up to at most 93%, for every heap from {@link #LEAST_BYTES} on. The rest is for
 * the storage and metadata engines, for what a thread holds during one step of its work, and for
 * the collector, which needs free space to be quick.
 *
 * @param onlyShards whether the node has no other role. It then has no engine to leave room for,
 *     and takes no batches or replays from clients, so its groups get more
 */
public record HeapShares(long heapBytes, boolean onlyShards) {
  /** With less, the largest frame that a client may send would not fit the port's buffer. */
  public static final long LEAST_BYTES = 105L << 20;

  /** The largest entry unpacked, and its batches made again. */
  public static final int BYTES_PER_REPLAY = 8_000_000;

  public static final long MOST_FOR_RANGE_FOLD = 64 << 20;

  public HeapShares(long heapBytes) {
    this(heapBytes, false);
  }

  public static HeapShares ofThisProcess() {
    return new HeapShares(Runtime.getRuntime().maxMemory());
  }

  /** Throws, with the reason, if the shares would not hold. */
  public void checkSize() {
    if (heapBytes < LEAST_BYTES) {
      throw new IllegalArgumentException(
          "a node needs a heap of at least %d MB to bound what senders can make it hold, and this one has %d MB; raise -Xmx"
              .formatted(LEAST_BYTES >> 20, heapBytes >> 20));
    }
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

  /** Stored summaries that are cached. */
  public long rollups() {
    return percent(2);
  }

  /** The parts of one fold for a range. Two may run at once. */
  public long rangeFold() {
    return Math.min(MOST_FOR_RANGE_FOLD, percent(5));
  }

  /**
   * Scans for queries, and the parts that they send. From a heap of 2 GB on, it is what the folds
   * of ranges leave of their 10%.
   */
  public long queries() {
    return Math.max(percent(4), percent(10) - 2 * rangeFold());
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

  /** What open connections hold, even when they are idle. They give way to the first replays. */
  public long connections() {
    return percent(11) - replays();
  }

  /**
   * Saved events on their way from the logs to a reader. Only the smallest heaps have fewer than
   * two replays, since a reader's next one can come before its last one has given its place back.
   */
  public long replays() {
    return Math.max(percent(4), Math.min(2, percent(8) / BYTES_PER_REPLAY) * BYTES_PER_REPLAY);
  }

  /** Of an HTTP request. Two fit the port's buffer, and parsing one takes three times as much. */
  public int largestBody() {
    return (int) Math.min(16 << 20, percent(1));
  }

  /** How many of the largest bodies may be parsed at once. */
  public int parsers() {
    return (int) Math.min(4, requests() / (3L * largestBody()));
  }

  private long percent(int percent) {
    return heapBytes / 100 * percent;
  }
}
