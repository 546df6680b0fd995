package dev.magpie.server.contracts.runtime;

/**
 * Divides a node's heap among everything that input can make grow. Each user of a share refuses or
 * evicts when it is full, so the sum holds even if all are full at once.
 *
 * <p>Some shares are reserved. What they and the {@link #program} leave is for the groups and for
 * {@link Loans}. Replays, queries and the folds of ranges have limits of their own, but must borrow
 * within them. So the sum fits every heap from {@link #LEAST_BYTES} on.
 *
 * @param onlyShards whether the node has no other role. It then has no engine to leave room for,
 *     and takes no batches or replays from clients, so its port gets less and its groups more
 */
public record HeapShares(long heapBytes, boolean onlyShards) {
  /** With less, the largest frame that a client may send would not fit the port's buffer. */
  public static final long LEAST_BYTES = 105L << 20;

  /**
   * Two reads of entries, and ordinary batches made again. A replay borrows more for a large one.
   */
  public static final int BYTES_PER_REPLAY = 8_000_000;

  public static final long MOST_FOR_RANGE_FOLD = 64 << 20;

  /** What a node was estimated to hold when it is idle. */
  private static final long LEAST_PROGRAM_BYTES = 14 << 20;

  /** A token gets two, since its next can come before its last has ended, and leaves the third. */
  private static final int LEAST_REPLAYS = 3;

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
    return onlyShards ? Math.min(percent(60), groupsAndLoans(true)) : percent(40);
  }

  /** What is not reserved. */
  public long groupsAndLoans(boolean ownsShards) {
    if (heapBytes < LEAST_BYTES) {
      return new HeapShares(LEAST_BYTES, onlyShards).groupsAndLoans(ownsShards);
    }
    long forLogs = ownsShards ? inboxes() + publishingAtMost() : 0;
    long forSenders = onlyShards ? 0 : ingest(ownsShards) + requests();
    long forPort = portBuffer() * 13 / 4 + connections();
    long forCaches = results() + answers() + rollups();
    return heapBytes - program() - forLogs - forSenders - forPort - forCaches - relayed();
  }

  /**
   * For the storage and metadata engines, for what a thread holds during one step of its work, and
   * for the collector, which needs free space to be quick.
   */
  public long program() {
    return Math.max(LEAST_PROGRAM_BYTES, percent(7));
  }

  /**
   * What one group's sessions may take in the default layout, with all that they remember. It is a
   * part of {@link #groups}.
   */
  public long sessionsOfGroup() {
    return percent(1);
  }

  /** Batches that this node has taken from clients and not yet answered. */
  public long ingest(boolean ownsShards) {
    // A node without shards has their share to spare.
    return percent(4) + (ownsShards ? 0 : groups() / 2);
  }

  /** Batches that wait for an entry in the logs of this node's groups. */
  public long inboxes() {
    return percent(3);
  }

  /** Batches that this node passes on for others, whose links to an owner are bad. */
  public long relayed() {
    return percent(1);
  }

  /** The parts of the windows that the publisher is gathering. */
  public long publishing() {
    return percent(5);
  }

  /**
   * For the next window's parts, however small that share is. Merging early costs a cut of the
   * counters, so it is not done for ordinary parts. But a fold holds its inputs and its output at
   * once, so they get an eighth of the heap at most.
   */
  public static long leastForNextWindow(long heapBytes) {
    return Math.min(40 << 20, heapBytes / 8);
  }

  /**
   * Likewise for one large part. Shrinking costs the rank bound, which the reference load keeps on
   * any heap. A part is copied a few times on its way, so it gets a 32nd of the heap at most.
   */
  public static long leastForLargePart(long heapBytes) {
    return Math.min(16 << 20, heapBytes / 32);
  }

  private long publishingAtMost() {
    long fifth = publishing() / 5;
    return 2 * fifth
        + Math.max(2 * fifth, leastForNextWindow(heapBytes))
        + Math.max(fifth, leastForLargePart(heapBytes));
  }

  /** Answers about ranges that are cached. */
  public long answers() {
    return onlyShards ? 0 : Math.min(4 << 20, percent(1));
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

  /**
   * For one recorder of views, or one merge of them. Views that need more get wider bounds. A
   * replay or a merge borrows twice as much.
   */
  public long roomForViews() {
    return Math.max(6 << 20, Math.min(40 << 20, percent(2)));
  }

  /** For the merge of stored views. From a heap of 512 MB on, all that is exact there stays so. */
  public long roomForStoredViews() {
    return Math.max(roomForViews(), Math.min(40 << 20, percent(8)));
  }

  /** How many groups each lane of views may replay at once. */
  public int viewReplays() {
    return (int) Math.max(1, percent(8) / (2 * roomForViews()));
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
    return percent(onlyShards ? 1 : 2);
  }

  /** What open connections hold, even when they are idle. They leave room for the first replays. */
  public long connections() {
    long firstReplays = Math.min(2, percent(8) / BYTES_PER_REPLAY) * BYTES_PER_REPLAY;
    return onlyShards ? percent(1) : percent(11) - Math.max(percent(4), firstReplays);
  }

  /** How many readers may be given saved events at once. */
  public int replays() {
    return (int) Math.max(LEAST_REPLAYS, Math.min(64, percent(4) / BYTES_PER_REPLAY));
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
