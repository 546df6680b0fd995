package dev.magpie.server.history.query;

import dev.magpie.protocol.Layout;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The windows of each group that a query could not scan. Not thread-safe. */
final class MissingGroups {
  private final Layout layout;
  // The shards that are missing from each of these windows up to the next.
  private final NavigableMap<Long, ShardSet> steps =
      new TreeMap<>(Map.of(Long.MIN_VALUE, ShardSet.of()));

  MissingGroups(Layout layout) {
    this.layout = layout;
  }

  /** Both ends are included. */
  void add(int group, long from, long to) {
    ShardSet shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    for (long edge : List.of(from, to + 1)) {
      steps.put(edge, steps.floorEntry(edge).getValue());
    }
    steps
        .subMap(from, to + 1)
        .replaceAll((window, others) -> others.containsAll(shards) ? others : others.plus(shards));
  }

  List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>();
    steps.forEach(
        (from, shards) -> {
          if (shards.size() > 0) {
            RangeSummary.extend(gaps, List.of(new Gap(from, steps.higherKey(from) - 1, shards)));
          }
        });
    return gaps;
  }
}
