package dev.magpie.protocol;

/**
 * What a cluster is told once for all its nodes.
 *
 * @param graceMs how long after its end a window still takes events
 * @param partialAfterMs how long after its end a window waits for unreachable shards
 * @param retentionMs how long after its window's end an event can be replayed
 */
public record ClusterSettings(
    Layout layout,
    String counterTree,
    String latencyTree,
    long graceMs,
    long partialAfterMs,
    long retentionMs) {
  public ClusterSettings {
    if (graceMs < 0 || partialAfterMs <= graceMs) {
      throw new IllegalArgumentException("partial-after must be longer than the grace");
    }
    if (retentionMs <= 0) {
      throw new IllegalArgumentException("retention must be more than zero");
    }
  }
}
