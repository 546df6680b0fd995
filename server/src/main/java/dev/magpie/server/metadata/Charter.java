package dev.magpie.server.metadata;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** What the first node writes down, and nothing ever changes. */
record Charter(
    String clusterId,
    long firstWindow,
    Layout layout,
    String counterTree,
    String latencyTree,
    boolean histogramOnly) {

  static Charter found(ClusterSettings settings, long firstWindow) {
    return new Charter(
        UUID.randomUUID().toString(),
        firstWindow,
        settings.layout(),
        settings.counterTree(),
        settings.latencyTree(),
        settings.histogramOnly());
  }

  void admit(ClusterSettings node) throws JoinRefused {
    Layout its = node.layout();
    List<String> faults = new ArrayList<>();
    compare(
        faults, "window", Durations.format(its.windowMs()), Durations.format(layout.windowMs()));
    compare(faults, "shards", its.shards(), layout.shards());
    compare(faults, "spread", its.spread(), layout.spread());
    compare(faults, "groups", its.groups(), layout.groups());
    compare(faults, "counter_tree", node.counterTree(), counterTree);
    compare(faults, "latency_tree", node.latencyTree(), latencyTree);
    compare(faults, "histogram_only", node.histogramOnly(), histogramOnly);
    if (!faults.isEmpty()) {
      throw new JoinRefused(String.join("; ", faults));
    }
  }

  private static void compare(List<String> faults, String key, Object here, Object there) {
    if (!here.equals(there)) {
      faults.add("cluster." + key + " is " + here + " here, but " + there + " in the cluster");
    }
  }
}
