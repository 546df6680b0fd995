package dev.magpie.summary;

import dev.magpie.summary.RegionLatencies.Size;
import dev.magpie.summary.latency.LatencyPool;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.tree.MergePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Folds the recorders of a group's shards, which is the stage {@link Stage#GROUP} of both trees. It
 * gives the guarantees of sealing each shard and folding those, at a fraction of the work, and it
 * holds one region's inner nodes at a time. Not thread-safe.
 *
 * <p>Invariant: each latency of the shards is either in its recorder or in {@code early}.
 */
public final class GroupFold {
  /** With fewer latencies, folding a region twice would cost more than it spares the seal. */
  private static final int MIN_EARLY_VALUES = 8192;

  /** Enough for a group of the reference load over 1,000 regions. */
  private static final int MAX_REUSED_BYTES = 6_000_000;

  private static final MergePlan.Merge<LatencySummary> MERGE = Contribution.mergeAt(Stage.GROUP);

  private final List<ShardRecorder> shards;
  private final FoldSettings settings;
  private final Map<String, LatencySummary> early = new HashMap<>();
  private long earlyBytes;
  // From the early fold, if there was one: its tree, and the sizes of the tree's nodes.
  private @Nullable MergePlan earlyPlan;
  private Size[] earlySizes = {};

  /** At least one recorder, all with these settings, and in the order of their shards. */
  public GroupFold(List<ShardRecorder> shards, FoldSettings settings) {
    this.shards = List.copyOf(shards);
    this.settings = settings;
  }

  /**
   * Takes the busy regions' latencies so far through the tree, and empties their recorders, so that
   * the seal has only the later ones to add. Only the first call does anything. The seal's bytes
   * depend on when it is made, and its guarantees do not.
   */
  public void foldEarly() {
    if (earlyPlan != null) {
      return;
    }
    MergePlan plan = latencyPlan();
    earlyPlan = plan;
    earlySizes = RegionLatencies.noSizes(plan);
    LatencyPool pool = newPool();
    ShardRecorder.latenciesOf(shards)
        .forEach(
            (name, recorders) -> {
              if (recorders.stream().mapToLong(LatencyRecorder::count).sum() >= MIN_EARLY_VALUES) {
                Size[] sizes = earlySizes.clone();
                LatencySummary summary = fold(recorders, null, plan, pool, sizes);
                // So what is reserved never rises here.
                if (summary.heapBytes() <= reservedBytesOf(recorders)) {
                  early.put(name, summary);
                  earlyBytes += summary.heapBytes();
                  earlySizes = sizes;
                  recorders.forEach(LatencyRecorder::clear);
                }
              }
            });
  }

  /**
   * What the early fold holds in place of the shards' {@link ShardRecorder#reservedLatencyBytes}.
   */
  public long reservedBytes() {
    return earlyBytes;
  }

  /** Gives up a region's latencies. The group can then no longer be sealed. */
  public void forget(String region) {
    early.remove(region);
    shards.forEach(shard -> shard.forget(region));
  }

  /**
   * Summarises the events so far, and changes nothing.
   *
   * @param whenFolded is told of each region whose latencies are no longer needed
   */
  public Contribution seal(long window, Consumer<String> whenFolded) {
    MergePlan plan = earlyPlan == null ? latencyPlan() : earlyPlan;
    Size[] sizes = earlyPlan == null ? RegionLatencies.noSizes(plan) : earlySizes.clone();
    NavigableMap<String, List<LatencyRecorder>> regions =
        new TreeMap<>(ShardRecorder.latenciesOf(shards));
    early.keySet().forEach(name -> regions.putIfAbsent(name, List.of()));
    LatencyPool pool = newPool();
    RegionLatencies root = new RegionLatencies();
    long freedBytes = 0;
    while (!regions.isEmpty()) {
      String name = regions.firstKey();
      List<LatencyRecorder> recorders = regions.pollFirstEntry().getValue();
      LatencySummary summary = fold(recorders, early.get(name), plan, pool, sizes);
      sizes[plan.nodes() - 1] = sizes[plan.nodes() - 1].plus(summary);
      // The part may also take the room that the recorders have left.
      freedBytes += reservedBytesOf(recorders);
      long room = Math.min(MAX_REUSED_BYTES, freedBytes - root.packedBytes());
      root.put(name, summary, Contribution.maxUnpackedBytes(shards.size()) + Math.max(0, room));
      whenFolded.accept(name);
    }
    return Contribution.ofGroup(
        shards, settings, window, plan, new RegionLatencies.Fold(root, List.of(sizes)));
  }

  /** The shards' GK summaries go through the tree. What is exact, or came later, joins its root. */
  private LatencySummary fold(
      List<LatencyRecorder> recorders,
      @Nullable LatencySummary before,
      MergePlan plan,
      LatencyPool pool,
      Size[] sizes) {
    List<LatencySummary> parts = new ArrayList<>();
    boolean anyFlushed = false;
    for (int leaf = 0; leaf < recorders.size(); leaf++) {
      LatencyRecorder recorder = recorders.get(leaf);
      anyFlushed |= recorder.count() > recorder.pending();
      if (plan.nodes() > 1 && !settings.histogramOnly()) {
        sizes[leaf] = new Size(sizes[leaf].tuples() + recorder.pending(), sizes[leaf].rankError());
      }
    }
    if (before != null) {
      parts.add(before);
      for (int leaf = 0; leaf < recorders.size(); leaf++) {
        LatencySummary later = recorders.get(leaf).flushedRanks().orElse(null);
        if (later != null) {
          parts.add(later);
          sizes[leaf] = plan.nodes() > 1 ? sizes[leaf].plus(later) : sizes[leaf];
        }
      }
    } else if (anyFlushed) {
      RegionLatencies.foldRegion(leaf -> recorders.get(leaf).flushedRanks(), plan, MERGE, sizes)
          .ifPresent(parts::add);
    }
    return pool.finish(parts, recorders);
  }

  private MergePlan latencyPlan() {
    return settings
        .latencyShape()
        .plan(shards.stream().mapToLong(ShardRecorder::latencyCount).toArray());
  }

  private LatencyPool newPool() {
    return new LatencyPool(settings.latency(), Stage.GROUP.slackSpent(1));
  }

  private static long reservedBytesOf(List<LatencyRecorder> recorders) {
    long bytes = 0;
    for (LatencyRecorder recorder : recorders) {
      bytes += recorder.reservedBytes();
    }
    return bytes;
  }
}
