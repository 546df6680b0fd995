package dev.magpie.server.group.window;

import static com.google.common.base.Preconditions.checkState;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Slice;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.window.WindowCharge.Growth;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RegionTallies;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.counter.KeyList;
import dev.magpie.summary.counter.RowCounts;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Summarises one window of one group, shard by shard. Not thread-safe. */
public final class WindowRecorder {
  private final Layout layout;
  private final long window;
  private final int firstShard;
  private final ShardRecorder[] shards;
  private final GroupFold fold;
  private final WindowCharge charge;
  private final SourceRoll sources;
  private final LateEvents.Recorder late;
  private final SuspectRecorder suspects = new SuspectRecorder();
  // The size of the batches that were charged for, and are not yet in an entry.
  private long coming;
  private @Nullable WindowShares shares;
  private boolean measured = true;
  private boolean shortOfRoom;
  private boolean sealed;
  private boolean labelled;
  private long recorded;
  private long redated;
  private final Doubts.Recorder doubts = new Doubts.Recorder();
  private final RegionTallies regions;
  private final RegionSieve withEvents =
      new RegionSieve(region -> suspects.limitOf(region) != SuspectRecorder.UNSET);
  // By the row's first shard, and by the list's id.
  private final Map<Integer, RowCounts> rows = new HashMap<>();
  private final Map<Long, KeyList> lists = new HashMap<>();
  private long listBytes;

  public WindowRecorder(Layout layout, FoldSettings foldSettings, int group, long window) {
    this.layout = layout;
    this.window = window;
    this.firstShard = layout.firstShardOf(group);
    this.shards = new ShardRecorder[layout.firstShardOf(group + 1) - firstShard];
    Arrays.setAll(shards, i -> new ShardRecorder(foldSettings, firstShard + i));
    this.fold = new GroupFold(List.of(shards), foldSettings);
    this.regions = new RegionTallies(fold, suspects, doubts);
    this.charge = new WindowCharge(shards.length);
    this.sources = new SourceRoll(layout);
    this.late = new LateEvents.Recorder(window, layout.windowMs());
  }

  /** The latest window in which any of the batch's events counts. */
  public static long lastWindowOf(Batch batch, OpenWindows open, Layout layout) {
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

  /** Covers the seal too. */
  public WindowCharge charge() {
    return charge;
  }

  public SourceRoll sources() {
    return sources;
  }

  /** The most that the batch can add. It names only the regions that have no events here yet. */
  public Growth worstGrowthOf(Batch batch) {
    return Growth.atWorst(batch, withEvents.failing(batch));
  }

  /**
   * What the batch adds to this window, by a look at each of its events. From then on the window
   * saves memory rather than time, and lets no count wait.
   */
  public Growth growthOf(Batch batch, OpenWindows open) {
    shortOfRoom = true;
    return Growth.of(batch, shards.length, timeMs -> open.place(layout.windowOf(timeMs)) == window);
  }

  public long window() {
    return window;
  }

  /** Lets the shares see each batch while it is decoded, and before it is counted. */
  void showTo(WindowShares shares) {
    this.shares = shares;
  }

  /** Charges for a batch that {@link #mayCount} here, and is about to be appended. */
  public void expect(Batch batch, Growth growth, int newRegions) {
    charge.add(growth, newRegions);
    coming += batch.size();
  }

  /**
   * The regions of which no event has counted here yet, so that an entry must state their limits.
   */
  public Set<String> regionsWithoutLimit(List<Batch> batches, OpenWindows open) {
    Set<String> lacking = new LinkedHashSet<>();
    for (Batch batch : batches) {
      lacking.addAll(mayCount(batch, open) ? withEvents.failing(batch) : List.of());
    }
    return lacking;
  }

  /**
   * Records those of an entry's events that count in this window, and returns how many. The log
   * alone decides how, so that everyone who reads it makes the same part.
   */
  public long add(GroupEntry entry, List<LoggedBatch> batches) {
    return addToEach(List.of(this), entry, batches, batch -> {});
  }

  /**
   * As {@link #add} for each recorder, but a batch is decoded once, also for {@code nextReader}.
   */
  public static long addToEach(
      List<WindowRecorder> recorders,
      GroupEntry entry,
      List<LoggedBatch> batches,
      Consumer<LoggedBatch> nextReader) {
    List<ToLongFunction<String>> stated = recorders.stream().map(r -> r.slowUsIn(entry)).toList();
    long counted = 0;
    for (LoggedBatch batch : batches) {
      for (int i = 0; i < recorders.size(); i++) {
        counted += recorders.get(i).add(entry, batch, stated.get(i));
      }
      nextReader.accept(batch);
    }
    Scratch.ofThisThread().clear();
    return counted;
  }

  private ToLongFunction<String> slowUsIn(GroupEntry entry) {
    Map<String, Long> stated = entry.slowUsIn(other -> other == window);
    return region -> stated.getOrDefault(region, SuspectSummary.NO_LIMIT);
  }

  /** {@code statedSlowUs} gives the limit that the entry states for a region in this window. */
  int add(GroupEntry entry, LoggedBatch logged, ToLongFunction<String> statedSlowUs) {
    BatchHead head = logged.head();
    if (!mayCount(head, entry.open())) {
      return 0;
    }
    BatchView batch = new BatchView(logged, Scratch.ofThisThread());
    checkState(!sealed, "window %s got events after its part was made", window);
    int regionsBefore = regions.size();
    measured = false;
    if (head.earliestMs() < layout.startOf(window) || head.latestMs() >= layout.endOf(window)) {
      // Every sender's last batch of a window comes this way, while the result waits.
      if (entry.open().redatesAny(head, layout)) {
        placeByTime(batch, entry);
      } else {
        batch.keepTimes(layout.startOf(window), layout.endOf(window));
      }
    }
    if (batch.counted() > 0) {
      String source = head.id().source();
      int rowStart = layout.rowStartOf(source);
      RowCounts row = rowAt(rowStart);
      if (shares != null) {
        shares.sample(batch, window, event -> likelyBytes(batch, row, event));
      }
      countMerchants(batch, row);
      long sampledBefore = regions.sampled();
      Outcomes outcomes = new BatchTally(regions, batch, statedSlowUs).record(source);
      if (regions.sampled() > sampledBefore && entry.format() >= Version.BLAME_SINCE) {
        doubts.addSampled(source, regions.sampled() - sampledBefore);
      }
      if (suspects.addSource(source, !layout.spansGroups(rowStart), outcomes)) {
        sources.add(source);
      }
      recorded += batch.counted();
      labelled |= batch.events.coded().hasLabels();
    }
    if (coming >= head.size()) {
      coming -= head.size();
    } else {
      // A batch of another term, which nobody here has charged for.
      charge.add(
          Growth.ofAnyNames(head.size(), batch.events.flaggedCount(), logged.regions()),
          regions.size() == regionsBefore ? 0 : charge.countNew(logged.regions()));
    }
    if (shortOfRoom) {
      releaseQueues();
    }
    return batch.counted();
  }

  /** About what the event adds. A listed merchant adds nothing, since its list is charged whole. */
  private int likelyBytes(BatchView batch, RowCounts row, int event) {
    int bytes = fold.likelyBytesFor(batch.regionOf(event), WindowCharge.RECORDER_BYTES);
    int own = batch.merchants()[event] - DecodedEvents.OWN;
    if (own >= 0) {
      int name = batch.events.ownNames()[own];
      bytes += row.likelyBytesFor(batch.events.ownBytes(), Slice.offset(name), Slice.length(name));
    }
    return bytes;
  }

  /** Leaves out the events that count in another window, and notes those that are redated. */
  private void placeByTime(BatchView batch, GroupEntry entry) {
    boolean recordsLateEvents = entry.format() >= Version.LATE_EVENTS_SINCE;
    long[] timesMs = batch.events.timesMs();
    long redatedBefore = redated;
    // Neighbours are mostly of one window, which spares a division.
    long own = window;
    long placed = window;
    for (int i = 0; i < batch.events.size(); i++) {
      if (timesMs[i] < layout.startOf(own) || timesMs[i] >= layout.endOf(own)) {
        own = layout.windowOf(timesMs[i]);
        placed = entry.open().place(own);
      }
      if (placed != window) {
        batch.leaveOut(i);
      } else if (own != window) {
        redated++;
        if (recordsLateEvents && late.add(own)) {
          late.name(own, batch.merchantOf(i));
        }
      }
    }
    if (redated > redatedBefore && entry.format() >= Version.BLAME_SINCE) {
      doubts.addRedated(batch.logged.head().id().source(), redated - redatedBefore);
    }
  }

  private void countMerchants(BatchView batch, RowCounts row) {
    NameList list = batch.logged.list();
    if (list.merchantCount() > 0) {
      KeyList keys = keysOf(list);
      listBytes -= row.pinnedBytes();
      row.addListed(keys, batch.merchants(), batch.events.size());
      listBytes += row.pinnedBytes();
    }
    batch.addSpeltTo(row);
  }

  private KeyList keysOf(NameList list) {
    return lists.computeIfAbsent(list.id(), id -> ListedKeys.of(list, layout));
  }

  private RowCounts rowAt(int rowStart) {
    return rows.computeIfAbsent(rowStart, start -> fold.newRowCounts(start, layout::columnOf));
  }

  private void releaseQueues() {
    rows.values().forEach(RowCounts::release);
    regions.release();
  }

  /** Lowers the charge as far as it will go. That visits every latency recorder. */
  public void measure() {
    if (!measured) {
      releaseQueues();
      charge.measure(shards, suspects, fold, recorded, sources.size(), coming);
      measured = true;
    }
  }

  /** The charge, and what grows with the group's lists and with the late events. */
  public long heapBytes() {
    return charge.bytes() + listBytes + late.heapBytes();
  }

  /** False only if none of the batch's events counts in this window. */
  public boolean mayCount(BatchHead head, OpenWindows open) {
    return mayCount(head, open, layout, window);
  }

  static boolean mayCount(BatchHead head, OpenWindows open, Layout layout, long window) {
    return head.size() > 0
        && open.contains(window)
        && ((head.earliestMs() < layout.endOf(window) && head.latestMs() >= layout.startOf(window))
            || (window == open.oldest() && open.redatesAny(head, layout)));
  }

  /** Those whose ranks its events have used. They may have been retired since. */
  public List<NameList> lists() {
    return lists.values().stream().map(ListedKeys::namesOf).toList();
  }

  /**
   * Writes all its state but those lists, between two entries and before the seal. Recording goes
   * on as if this had not been called.
   */
  public void writeTo(WireWriter out) {
    out.writeVarint(recorded);
    out.writeVarint(redated);
    out.writeVarint(listBytes);
    out.writeVarint(labelled ? 1 : 0);
    charge.writeTo(out);
    sources.writeTo(out);
    late.summarize().writeTo(out);
    regions.writeTo(out);
    out.writeVarint(rows.size());
    rows.forEach(
        (rowStart, row) -> {
          out.writeVarint(rowStart);
          row.writeTo(out, keys -> ListedKeys.namesOf(keys).id());
        });
  }

  /** Makes an empty recorder go on to the very part that the one would make that wrote this. */
  public void load(WireReader in, LongFunction<NameList> listOf) {
    measured = false;
    recorded = in.readVarint();
    redated = in.readVarint();
    listBytes = in.readVarint();
    labelled = in.readVarint() != 0;
    charge.load(in);
    sources.load(in);
    late.load(LateEvents.readFrom(in));
    regions.load(in);
    for (int left = in.readCount("the number of rows", 1); left > 0; left--) {
      rowAt(in.readInt("a row", 0, layout.shards())).load(in, id -> keysOf(listOf.apply(id)));
    }
  }

  public RedatedPart redatedSoFar() {
    return RedatedPart.of(window, redated, late.summarize(), regions.sampled(), doubts.summarize());
  }

  /** Complete only after the seal. */
  public List<ShardTable> tables() {
    return Arrays.stream(shards).map(ShardRecorder::table).toList();
  }

  /**
   * Folds the group's shards: the first stage of both trees. Each region's recorders are let go as
   * the part grows, so the two together stay within the charge. Only {@link #tables} may follow.
   */
  public WindowPart seal() {
    sealed = true;
    return fold(regions::forget);
  }

  /** The same part, but nothing is let go. */
  WindowPart preview() {
    return fold(region -> {});
  }

  private WindowPart fold(Consumer<String> whenFolded) {
    rows.values().forEach(RowCounts::settle);
    regions.release();
    Failures failures = regions.failures();
    Contribution summaries = fold.seal(window, whenFolded);
    checkState(
        summaries.events() == recorded, "a part has %s of %s events", summaries.events(), recorded);
    return new WindowPart(
        summaries,
        sources.counts(redated, regions.sampled(), failures, doubts.summarize()),
        suspects.summarize(),
        late.summarize(),
        labelled,
        0);
  }
}
