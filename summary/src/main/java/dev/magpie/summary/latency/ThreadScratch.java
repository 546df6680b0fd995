package dev.magpie.summary.latency;

/**
 * Working memory, shared by all recorders and merges of one thread. Thousands of recorders take
 * turns on a thread, so what they share stays in its cache. Nothing here outlives a call.
 */
final class ThreadScratch {
  private static final ThreadLocal<ThreadScratch> OF_THREAD =
      ThreadLocal.withInitial(ThreadScratch::new);

  /** Enough for a full chain and a full batch at the default settings. */
  private static final int KEPT_LONGS = 3 * 8192;

  final BatchSorter sorter = new BatchSorter();
  final FineCells fineCells = new FineCells();

  /** Invariant: empty between calls. */
  final CellCounts cells = new CellCounts();

  private final long[] longs = new long[KEPT_LONGS];

  private ThreadScratch() {}

  static ThreadScratch get() {
    return OF_THREAD.get();
  }

  /** An array of at least this length. A rare large one is not kept. */
  long[] longs(int length) {
    return length <= longs.length ? longs : new long[length];
  }
}
