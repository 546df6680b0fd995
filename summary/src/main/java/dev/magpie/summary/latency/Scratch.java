package dev.magpie.summary.latency;

/**
 * Working memory, shared by all recorders and merges of one thread. Thousands of recorders take
 * turns on a thread, so what they share stays in its cache. Nothing here outlives a call.
 */
final class Scratch {
  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);
  private static final int KEPT_STEPS = 8192;

  final BatchSorter sorter = new BatchSorter();
  final long[] batchSteps = new long[(LatencyRecorder.BATCH + 1) * RankSummary.STRIDE];

  /** A count for each histogram cell. Invariant: all zero between calls. */
  final long[] cellCounts = new long[Cells.COUNT];

  private final long[] steps = new long[KEPT_STEPS * RankSummary.STRIDE];

  private Scratch() {}

  static Scratch get() {
    return OF_THREAD.get();
  }

  /** An array of at least this length. A rare large one is not kept. */
  long[] steps(int length) {
    return length <= steps.length ? steps : new long[length];
  }
}
