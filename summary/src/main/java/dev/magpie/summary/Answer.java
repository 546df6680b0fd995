package dev.magpie.summary;

import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.Percentile;
import java.util.List;

/**
 * What a {@link Contribution} says about its shards.
 *
 * @param events exact
 * @param top the largest merchants, largest first
 * @param unlistedUpper no other merchant has more events
 * @param regions those with events, by name
 */
public record Answer(
    long events,
    List<KeyCount> top,
    long unlistedUpper,
    List<Region> regions,
    Tree counterTree,
    Tree latencyTree) {
  /** The percentiles are in the order in which their quantiles were asked for. */
  public record Region(String name, long events, List<Percentile> percentiles) {}

  /** The shape used in every stage, and the most merges between a shard and this answer. */
  public record Tree(String shape, int depth) {}
}
