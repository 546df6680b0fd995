package dev.magpie.server.contracts.cluster;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys of {@code [cluster]} that cannot change once the cluster has been founded. */
public record FixedSettings(
    Layout layout, String counterTree, String latencyTree, boolean histogramOnly) {
  public static FixedSettings of(ClusterSettings all) {
    return new FixedSettings(
        all.layout(), all.counterTree(), all.latencyTree(), all.histogramOnly());
  }

  /** A sentence for each key in which these differ from the cluster's. */
  public List<String> differencesFrom(FixedSettings cluster) {
    Map<String, Object> there = cluster.byKey();
    return byKey().entrySet().stream()
        .filter(here -> !here.getValue().equals(there.get(here.getKey())))
        .map(
            here ->
                "cluster.%s is %s here, but %s in the cluster"
                    .formatted(here.getKey(), here.getValue(), there.get(here.getKey())))
        .toList();
  }

  private Map<String, Object> byKey() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("window", Durations.format(layout.windowMs()));
    values.put("shards", layout.shards());
    values.put("spread", layout.spread());
    values.put("groups", layout.groups());
    values.put("counter_tree", counterTree);
    values.put("latency_tree", latencyTree);
    values.put("histogram_only", histogramOnly);
    return values;
  }
}
