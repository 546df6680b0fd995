package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Summarises one window of one group, shard by shard. Not thread-safe. */
final class WindowRecorder {
  private final Layout layout;
  private final FoldSettings foldSettings;
  private final long window;
  private final int firstShard;
  private final ShardRecorder[] shards;
  // For each region, its handle in each shard that has seen it: one lookup a batch, not an event.
  private final Map<String, ShardRecorder.Region[]> regions = new HashMap<>();
  private long redated;

  WindowRecorder(Layout layout, FoldSettings foldSettings, int group, long window) {
    this.layout = layout;
    this.foldSettings = foldSettings;
    this.window = window;
    this.firstShard = layout.firstShardOf(group);
    this.shards = new ShardRecorder[layout.firstShardOf(group + 1) - firstShard];
    Arrays.setAll(shards, i -> new ShardRecorder(foldSettings, firstShard + i));
  }

  /** The latest window in which any of the batch's events counts. */
  static long lastWindowOf(Batch batch, OpenWindows open, Layout layout) {
    long latest = layout.windowOf(batch.latestMs());
    if (latest <= open.newest()) {
      return open.place(latest);
    }
    long last = open.oldest();
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      last = Math.max(last, open.place(layout.windowOf(event.timeMs())));
    }
    return last;
  }

  /** Records those of the batch's events that count in this window. */
  void add(Batch batch, OpenWindows open) {
    if (!open.contains(window)) {
      return;
    }
    long startMs = layout.startOf(window);
    long endMs = layout.endOf(window);
    boolean takesStrays = window == open.oldest() && open.redatesAny(batch, layout);
    if (!takesStrays && (batch.latestMs() < startMs || batch.earliestMs() >= endMs)) {
      return;
    }
    byte[] bytes = batch.bytes();
    int rowStart = layout.rowStartOf(batch.id().source()) - firstShard;
    ShardRecorder.Region[][] handles = new ShardRecorder.Region[batch.regions().size()][];
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (event.timeMs() < startMs || event.timeMs() >= endMs) {
        if (!takesStrays || open.contains(layout.windowOf(event.timeMs()))) {
          continue;
        }
        redated++;
      }
      int offset = event.merchantOffset();
      int length = event.merchantLength();
      int shard = rowStart + layout.columnOf(bytes, offset, length);
      ShardRecorder.Region[] region = handles[event.regionIndex()];
      if (region == null) {
        region =
            regions.computeIfAbsent(
                event.region(), name -> new ShardRecorder.Region[shards.length]);
        handles[event.regionIndex()] = region;
      }
      if (region[shard] == null) {
        region[shard] = shards[shard].region(event.region());
      }
      shards[shard].add(bytes, offset, length, region[shard], event.latencyUs());
    }
  }

  /** Folds the group's shards: the first stage of both trees. */
  WindowPart seal() {
    return new WindowPart(
        Contribution.fold(
            Arrays.stream(shards).map(shard -> shard.seal(window)).toList(),
            foldSettings,
            Stage.GROUP),
        redated);
  }
}
