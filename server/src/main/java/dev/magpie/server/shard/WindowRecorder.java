package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.shard.WindowCharge.Growth;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.ShardTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Summarises one window of one group, shard by shard. Not thread-safe. */
final class WindowRecorder {
  /**
   * Entries are summarised in runs of about this many events, a few milliseconds of work. Between
   * two entries the summaries would drop out of the processor's cache.
   */
  private static final int RUN_EVENTS = 40_000;

  /** Or of so many bytes, which that many ordinary events do not reach. */
  static final int RUN_BYTES = 1_500_000;

  private record Waiting(Columns columns, OpenWindows open) {}

  /** A region in each shard that has seen it. They share the one copy of its name. */
  private record Handles(String name, ShardRecorder.Region[] byShard) {}

  private final Layout layout;
  private final FoldSettings foldSettings;
  private final long window;
  private final int firstShard;
  private final ShardRecorder[] shards;
  private final CountQueue[] counts;
  // For each region, its handle in each shard that has seen it: one lookup an entry, not an event.
  private final Map<String, Handles> regions = new HashMap<>();
  private final List<Waiting> backlog = new ArrayList<>();
  private final WindowCharge charge;
  private final SourceRoll sources;
  private long backlogEvents;
  private long backlogBytes;
  // The size of the batches that were charged for, and have not yet come back from the log.
  private long coming;
  private boolean measured = true;
  private long redated;

  WindowRecorder(Layout layout, FoldSettings foldSettings, int group, long window) {
    this.layout = layout;
    this.foldSettings = foldSettings;
    this.window = window;
    this.firstShard = layout.firstShardOf(group);
    this.shards = new ShardRecorder[layout.firstShardOf(group + 1) - firstShard];
    Arrays.setAll(shards, i -> new ShardRecorder(foldSettings, firstShard + i));
    this.counts = Arrays.stream(shards).map(CountQueue::new).toArray(CountQueue[]::new);
    this.charge = new WindowCharge(shards.length);
    this.sources = new SourceRoll(layout);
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

  /** Covers the seal too, but not {@link #backlogBytes}. */
  WindowCharge charge() {
    return charge;
  }

  SourceRoll sources() {
    return sources;
  }

  /** What the batch adds to this window, by a look at each of its events. */
  Growth growthOf(Batch batch, OpenWindows open) {
    return Growth.of(batch, layout, timeMs -> open.place(layout.windowOf(timeMs)) == window);
  }

  /** Charges for a batch that {@link #mayCount} here, and is about to be appended. */
  void expect(Batch batch, Growth growth, int newRegions) {
    charge.add(growth, newRegions);
    coming += batch.size();
  }

  /** Records those of an entry's events that count in this window. */
  void add(Columns columns, OpenWindows open) {
    long events = 0;
    for (Columns.Head head : columns.heads()) {
      events += mayCount(head, open) ? head.size() : 0;
    }
    if (events == 0) {
      return;
    }
    if (coming >= events) {
      coming -= events;
    } else {
      // An entry of another tenure, which nobody here has charged for.
      Growth growth = Growth.atWorst(events, events * Names.MAX_BYTES, columns.regions());
      charge.add(growth, charge.countNew(columns.regions()));
      charge.addSources(columns.heads().size());
    }
    measured = false;
    backlog.add(new Waiting(columns, open));
    backlogEvents += events;
    backlogBytes += columns.heapBytes();
    if (backlogEvents >= RUN_EVENTS || backlogBytes >= RUN_BYTES) {
      catchUp();
    }
  }

  long backlogBytes() {
    return backlogBytes;
  }

  void catchUp() {
    backlog.forEach(entry -> summarise(entry.columns(), entry.open()));
    backlog.clear();
    backlogEvents = 0;
    backlogBytes = 0;
  }

  /** Lowers the charge as far as it will go. That visits every latency recorder. */
  void measure() {
    if (!measured) {
      flush();
      charge.measure(shards, regions.keySet(), sources.size(), coming);
      measured = true;
    }
  }

  private void flush() {
    catchUp();
    Arrays.stream(counts).forEach(CountQueue::release);
  }

  private void summarise(Columns columns, OpenWindows open) {
    long startMs = layout.startOf(window);
    long endMs = layout.endOf(window);
    Tally tally = new Tally(columns);
    Columns.Cursor event = columns.cursor();
    for (Columns.Head head : columns.heads()) {
      int rowStart = layout.rowStartOf(head.id().source()) - firstShard;
      boolean counts = false;
      for (event.enter(head); event.next(); ) {
        if (event.timeMs < startMs || event.timeMs >= endMs) {
          if (open.place(layout.windowOf(event.timeMs)) != window) {
            continue;
          }
          redated++;
        }
        tally.add(rowStart, event);
        counts = true;
      }
      if (counts) {
        sources.add(head.id());
      }
    }
    tally.finish();
  }

  /** False only if none of the batch's events counts in this window. */
  boolean mayCount(BatchHead head, OpenWindows open) {
    return open.contains(window)
        && ((head.earliestMs() < layout.endOf(window) && head.latestMs() >= layout.startOf(window))
            || (window == open.oldest() && open.redatesAny(head, layout)));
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
        byShard = handlesOf(region).byShard();
        handles[region] = byShard;
      }
      if (byShard[shard] == null) {
        byShard[shard] = shards[shard].region(handlesOf(region).name());
      }
      return byShard[shard];
    }

    private Handles handlesOf(int region) {
      return regions.computeIfAbsent(
          columns.regions().get(region),
          name -> new Handles(name, new ShardRecorder.Region[shards.length]));
    }
  }

  /** Complete only after the seal. */
  List<ShardTable> tables() {
    return Arrays.stream(shards).map(ShardRecorder::table).toList();
  }

  /**
   * Folds the group's shards: the first stage of both trees. Each region's recorders are let go as
   * the part grows, so the two together stay within the charge. Only {@link #tables} may follow.
   */
  WindowPart seal() {
    return fold(
        region -> {
          regions.remove(region);
          Arrays.stream(shards).forEach(shard -> shard.forget(region));
        });
  }

  /** The same part, but nothing is let go. */
  WindowPart preview() {
    return fold(region -> {});
  }

  private WindowPart fold(Consumer<String> whenFolded) {
    flush();
    return new WindowPart(
        Contribution.seal(List.of(shards), foldSettings, window, whenFolded),
        sources.counts(redated));
  }
}
