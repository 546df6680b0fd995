package dev.magpie.protocol;

/**
 * What a cluster is told once for all its nodes.
 *
 * @param histogramOnly whether latencies go without their GK summary
 * @param secondRound whether the shards are asked again when the top merchants are not certain
 * @param graceMs how long after its end a window waits for sources that are not done with it
 * @param partialAfterMs how long a window waits for shards that make no progress
 * @param maxWaitMs how long after its end a window may wait for events that an outage held up
 * @param retentionMs for how long an event can be replayed, in time served after its result
 */
public record ClusterSettings(
    Layout layout,
    String counterTree,
    String latencyTree,
    boolean histogramOnly,
    boolean secondRound,
    long graceMs,
    long partialAfterMs,
    long maxWaitMs,
    long retentionMs) {
  public static final long DEFAULT_MAX_WAIT_MS = 60_000;

  public ClusterSettings {
    if (graceMs < 0 || partialAfterMs <= graceMs) {
      throw new IllegalArgumentException("partial-after must be longer than the grace");
    }
    if (retentionMs <= 0) {
      throw new IllegalArgumentException("retention must be more than zero");
    }
  }

  /** With both latency summaries, a second round, and the default longest wait. */
  public ClusterSettings(
      Layout layout,
      String counterTree,
      String latencyTree,
      long graceMs,
      long partialAfterMs,
      long retentionMs) {
    this(
        layout,
        counterTree,
        latencyTree,
        false,
        true,
        graceMs,
        partialAfterMs,
        DEFAULT_MAX_WAIT_MS,
        retentionMs);
  }
}
