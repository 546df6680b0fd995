package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Summarises one window of one group, shard by shard. Not thread-safe. */
final class WindowRecorder {
  /**
   * Entries are summarised in runs of about this many events, a few milliseconds of work. Between
   * two entries the summaries would drop out of the processor's cache.
   */
  private static final int RUN_WEIGHT = 40_000;

  /** The memory that a waiting batch or entry takes beside its events, in events. */
  private static final int HEAD_WEIGHT = 12;

  private record Waiting(Columns columns, OpenWindows open) {}

  private final Layout layout;
  private final FoldSettings foldSettings;
  private final long window;
  private final int firstShard;
  private final ShardRecorder[] shards;
  private final CountQueue[] counts;
  // For each region, its handle in each shard that has seen it: one lookup an entry, not an event.
  private final Map<String, ShardRecorder.Region[]> regions = new HashMap<>();
  private final List<Waiting> backlog = new ArrayList<>();
  private int backlogWeight;
  private long redated;

  WindowRecorder(Layout layout, FoldSettings foldSettings, int group, long window) {
    this.layout = layout;
    this.foldSettings = foldSettings;
    this.window = window;
    this.firstShard = layout.firstShardOf(group);
    this.shards = new ShardRecorder[layout.firstShardOf(group + 1) - firstShard];
    Arrays.setAll(shards, i -> new ShardRecorder(foldSettings, firstShard + i));
    this.counts = Arrays.stream(shards).map(CountQueue::new).toArray(CountQueue[]::new);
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

  /** Records those of an entry's events that count in this window. */
  void add(Columns columns, OpenWindows open) {
    if (!open.contains(window)
        || columns.heads().stream().noneMatch(head -> mayCount(head, open))) {
      return;
    }
    backlog.add(new Waiting(columns, open));
    backlogWeight += HEAD_WEIGHT + columns.regions().size(); // A batch may list unused ones.
    columns.heads().forEach(head -> backlogWeight += HEAD_WEIGHT + head.size());
    if (backlogWeight >= RUN_WEIGHT) {
      catchUp();
    }
  }

  private void catchUp() {
    backlog.forEach(entry -> summarise(entry.columns(), entry.open()));
    backlog.clear();
    backlogWeight = 0;
  }

  private void summarise(Columns columns, OpenWindows open) {
    long startMs = layout.startOf(window);
    long endMs = layout.endOf(window);
    Tally tally = new Tally(columns);
    Columns.Cursor event = columns.cursor();
    for (Columns.Head head : columns.heads()) {
      int rowStart = layout.rowStartOf(head.id().source()) - firstShard;
      for (event.enter(head); event.next(); ) {
        if (event.timeMs < startMs || event.timeMs >= endMs) {
          if (open.place(layout.windowOf(event.timeMs)) != window) {
            continue;
          }
          redated++;
        }
        tally.add(rowStart, event);
      }
    }
    tally.finish();
  }

  private boolean mayCount(Columns.Head head, OpenWindows open) {
    return (head.earliestMs() < layout.endOf(window) && head.latestMs() >= layout.startOf(window))
        || (window == open.oldest() && open.redatesAny(head, layout));
  }

  /** Adds up an entry's events by merchant, so that a counter table is searched once for each. */
  private final class Tally {
    private final Columns columns;
    private final ShardRecorder.Region[][] handles;
    // By merchant: its column, and how many of its events wait to be counted, in which shard.
    private final int[] columnOf;
    private final int[] waiting;
    private final int[] waitingFor;

    Tally(Columns columns) {
      this.columns = columns;
      handles = new ShardRecorder.Region[columns.regions().size()][];
      columnOf = new int[columns.merchantCount()];
      for (int i = 0; i < columnOf.length; i++) {
        columnOf[i] = layout.columnOf(columns.names(), columns.offsetOf(i), columns.lengthOf(i));
      }
      waiting = new int[columnOf.length];
      waitingFor = new int[columnOf.length];
    }

    void add(int rowStart, Columns.Cursor event) {
      int merchant = event.merchant;
      int shard = rowStart + columnOf[merchant];
      // Only in a group of several rows. The product spares all others a branch that is random.
      if ((long) (waitingFor[merchant] - shard) * waiting[merchant] != 0) {
        count(merchant);
      }
      waitingFor[merchant] = shard;
      waiting[merchant]++;
      handle(event.region, shard).addLatency(event.latencyUs);
    }

    void finish() {
      for (int merchant = 0; merchant < waiting.length; merchant++) {
        if (waiting[merchant] > 0) {
          count(merchant);
        }
      }
    }

    private void count(int merchant) {
      counts[waitingFor[merchant]].add(
          columns.names(),
          columns.offsetOf(merchant),
          columns.lengthOf(merchant),
          waiting[merchant]);
      waiting[merchant] = 0;
    }

    private ShardRecorder.Region handle(int region, int shard) {
      ShardRecorder.Region[] byShard = handles[region];
      if (byShard == null) {
        byShard =
            regions.computeIfAbsent(
                columns.regions().get(region), name -> new ShardRecorder.Region[shards.length]);
        handles[region] = byShard;
      }
      if (byShard[shard] == null) {
        byShard[shard] = shards[shard].region(columns.regions().get(region));
      }
      return byShard[shard];
    }
  }

  /** Complete only after the seal. */
  List<ShardTable> tables() {
    return Arrays.stream(shards).map(ShardRecorder::table).toList();
  }

  /** Folds the group's shards: the first stage of both trees. */
  WindowPart seal() {
    catchUp();
    Arrays.stream(counts).forEach(CountQueue::drain);
    return new WindowPart(
        Contribution.fold(
            Arrays.stream(shards).map(shard -> shard.seal(window)).toList(),
            foldSettings,
            Stage.GROUP),
        redated);
  }
}
