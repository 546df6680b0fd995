package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What a cluster is told once for all its nodes.
 *
 * @param histogramOnly whether latencies go without their GK summary
 * @param secondRound whether the shards are asked again when the top merchants are not certain
 * @param graceMs how long after its end a window waits for sources that are not done with it
 * @param partialAfterMs how long a window waits for shards that make no progress
 * @param maxWaitMs how long after its end a window may wait for events that an outage held up
 * @param retentionMs for how long an event can be replayed, in time served after its result
 * @param slowMs by region, the latency above which an event is slow, in place of the usual p99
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
    long retentionMs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> slowMs) {
  /** Each overdue window takes memory. These are six minutes of the default length. */
  public static final int MAX_OVERDUE_WINDOWS = 36;

  /** In {@code slowMs}, every region that has no key of its own. */
  public static final String OTHER_REGIONS = "*";

  public static final long DEFAULT_MAX_WAIT_MS = 360_000;

  public ClusterSettings {
    if (graceMs < 0 || partialAfterMs <= graceMs) {
      throw new IllegalArgumentException("partial-after must be longer than the grace");
    }
    if (retentionMs <= 0) {
      throw new IllegalArgumentException("retention must be more than zero");
    }
    slowMs =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(slowMs, Map.of())));
  }

  /** With the usual p99 as each region's limit for slow events. */
  public ClusterSettings(
      Layout layout,
      String counterTree,
      String latencyTree,
      boolean histogramOnly,
      boolean secondRound,
      long graceMs,
      long partialAfterMs,
      long maxWaitMs,
      long retentionMs) {
    this(
        layout,
        counterTree,
        latencyTree,
        histogramOnly,
        secondRound,
        graceMs,
        partialAfterMs,
        maxWaitMs,
        retentionMs,
        Map.of());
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
