package dev.magpie.protocol;

/**
 * The windows that a shard accepted events for when it saved a batch, both ends included. It is
 * written in the log beside the batch, and settles each event's window for ever.
 */
public record OpenWindows(long oldest, long newest) {
  /** Stands for any range that left all of a batch's events in their own windows. */
  public static final OpenWindows ALL = new OpenWindows(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Stands in for the dating of a batch that was withdrawn before it was saved. */
  public static final OpenWindows WITHDRAWN = new OpenWindows(Long.MIN_VALUE, Long.MIN_VALUE);

  public OpenWindows {
    if (oldest > newest) {
      throw new IllegalArgumentException("no window is open: " + oldest + " > " + newest);
    }
  }

  /** The window in which an event counts: its own if that is open, else the oldest open one. */
  public long place(long ownWindow) {
    return contains(ownWindow) ? ownWindow : oldest;
  }

  public boolean contains(long window) {
    return oldest <= window && window <= newest;
  }

  public boolean redatesAny(BatchHead batch, Layout layout) {
    return !contains(layout.windowOf(batch.earliestMs()))
        || !contains(layout.windowOf(batch.latestMs()));
  }
}
