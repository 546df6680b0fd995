package dev.magpie.server.sim;

import static dev.magpie.protocol.Durations.FOREVER_MS;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.cluster.Readiness;
import java.util.List;

/** The cluster of one run. Its first nodes are the voters; its last may own no shards. */
record Plan(
    int nodes,
    int shardNodes,
    ClusterSettings settings,
    long resultsRetentionMs,
    Readiness readiness,
    int machines) {
  /** Unless a plan says otherwise, further nodes share them. */
  private static final int MACHINES = 4;

  Plan(int nodes, int shardNodes, ClusterSettings settings, long resultsRetentionMs) {
    this(nodes, shardNodes, settings, resultsRetentionMs, Readiness.FOLLOW, MACHINES);
  }

  static Plan random(Scheduler dice) {
    int nodes = dice.pick(List.of(1, 2, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6));
    int spread = dice.pick(List.of(1, 2, 3, 4));
    int shards = spread * dice.pick(List.of(1, 2, 3));
    long windowMs = dice.pick(List.of(200L, 500L, 500L, 1000L, 1000L, 2000L, 10_000L));
    long graceMs = dice.pick(List.of(0L, 100L, 500L, 500L, 1500L));
    List<String> trees = List.of("auto", "chain", "balanced", "flat");
    return new Plan(
        nodes,
        nodes > 2 && dice.chance(0.2) ? nodes - 1 : nodes,
        new ClusterSettings(
            new Layout(windowMs, shards, spread, (int) dice.between(1, Math.min(shards, 6))),
            dice.pick(trees),
            dice.pick(trees),
            // The histogram alone in a quarter of the runs, and no second round in a fifth.
            (nodes + shards) % 4 == 0,
            (nodes + shards) % 5 != 0,
            graceMs,
            dice.pick(List.of(graceMs + 1000, graceMs + 2500, 8000L, FOREVER_MS)),
            // A short longest wait in a third of the runs.
            nodes * shards % 3 == 1 ? 3000 : ClusterSettings.DEFAULT_MAX_WAIT_MS,
            dice.pick(List.of(1L, 2000L, 8000L, FOREVER_MS))),
        dice.pick(List.of(5000L, FOREVER_MS)),
        dice.pick(List.of(Readiness.values())),
        MACHINES);
  }

  /** The default grace, and eight groups. */
  static Plan of(int nodes, long windowMs, long partialAfterMs) {
    Layout layout = new Layout(windowMs, Math.max(8, nodes) * 2, 2, Math.max(8, nodes));
    return new Plan(
        nodes,
        nodes,
        new ClusterSettings(layout, "auto", "auto", 500, partialAfterMs, 60_000),
        600_000);
  }

  /** The default grace and number of groups, with a machine for each node. */
  static Plan onOwnMachines(int nodes, long windowMs) {
    Layout layout = new Layout(windowMs, 32, 2, 16);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000);
    return new Plan(nodes, nodes, settings, 600_000, Readiness.FOLLOW, Math.max(nodes, MACHINES));
  }

  /** The same as {@link #of}, but events are kept for an hour. */
  static Plan keepingEvents(int nodes, long windowMs) {
    Layout layout = of(nodes, windowMs, 8000).layout();
    return new Plan(
        nodes, nodes, new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000), 3_600_000);
  }

  Plan withAMachineEach() {
    return new Plan(nodes, shardNodes, settings, resultsRetentionMs, readiness, nodes);
  }

  Plan with(Readiness standbys) {
    return new Plan(nodes, shardNodes, settings, resultsRetentionMs, standbys, machines);
  }

  int voters() {
    return nodes < 3 ? 1 : nodes < 6 ? 3 : 5;
  }

  Layout layout() {
    return settings.layout();
  }
}
