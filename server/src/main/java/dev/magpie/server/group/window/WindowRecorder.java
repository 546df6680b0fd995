package dev.magpie.server.group.window;

import static com.google.common.base.Preconditions.checkState;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.Scratch;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Summarises one window of one group, shard by shard. Not thread-safe. */
public final class WindowRecorder {
  private final Layout layout;
  private final long window;
  private final int firstShard;
  private final ShardRecorder[] shards;
  private final GroupFold fold;
  private final MerchantCounts counts;
  private final WindowCharge charge;
  private final SourceRoll sources;
  private final LateEvents.Recorder late;
  private final SuspectRecorder suspects = new SuspectRecorder();
  // The size of the batches that were charged for, and are not yet in an entry.
  private long coming;
  private boolean measured = true;
  private boolean shortOfRoom;
  private boolean sealed;
  private long recorded;
  private long redated;
  private long sampled;
  private final Doubts.Recorder doubts = new Doubts.Recorder();
  private final SortedMap<String, Long> failed = new TreeMap<>();
  private final RegionTallies regions;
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
    this.counts = new MerchantCounts(layout, firstShard, shards);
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

  /**
   * What the batch adds to this window, by a look at each of its events. From then on the window
   * saves memory rather than time, and lets no count wait.
   */
  public Growth growthOf(Batch batch, OpenWindows open) {
    shortOfRoom = true;
    return Growth.of(batch, timeMs -> open.place(layout.windowOf(timeMs)) == window);
  }

  public long window() {
    return window;
  }

  /**
   * An estimate of what the batch's events really add, from one of so many equal runs of them. The
   * events after that run are not even decoded. It serves only to tell which senders fill the
   * group.
   */
  long likelyBytes(Batch batch, OpenWindows open, int run, int runs) {
    RowCounts row = rowAt(layout.rowStartOf(batch.id().source()));
    int from = batch.size() * run / runs;
    int to = batch.size() * (run + 1) / runs;
    long bytes = 0;
    for (Batch.Cursor event = batch.cursor(); event.next() && event.index() < to; ) {
      if (event.index() >= from && open.place(layout.windowOf(event.timeMs())) == window) {
        bytes +=
            row.likelyBytesFor(
                    event.merchantBytes(), event.merchantOffset(), event.merchantLength())
                + fold.likelyBytesFor(event.region(), WindowCharge.RECORDER_BYTES);
      }
    }
    return bytes * runs;
  }

  /** Charges for a batch that {@link #mayCount} here, and is about to be appended. */
  public void expect(Batch batch, Growth growth, int newRegions) {
    charge.add(growth, newRegions);
    coming += batch.size();
  }

  /** The limits for slow events that an entry of these batches must state for this window. */
  public List<NewLimits.Limit> limitsToState(
      Columns columns, OpenWindows open, SlowLimits planned) {
    return columns.heads().stream().anyMatch(head -> mayCount(head, open))
        ? BadEvents.limitsToState(suspects, window, columns.regions(), planned)
        : List.of();
  }

  /**
   * Records those of an entry's events that count in this window, and returns how many. The entry
   * alone decides how, so that everyone who reads the log makes the same part.
   *
   * @param columns the entry's, with their names
   */
  public long add(GroupEntry entry, Columns columns) {
    OpenWindows open = entry.open();
    long events = 0;
    for (BatchHead head : columns.heads()) {
      events += mayCount(head, open) ? head.size() : 0;
    }
    if (events == 0) {
      return 0;
    }
    checkState(!sealed, "window %s got events after its part was made", window);
    long recordedBefore = recorded;
    if (coming >= events) {
      coming -= events;
    } else {
      // An entry of another term, which nobody here has charged for.
      Growth growth = Growth.atWorst(events, events * Names.MAX_BYTES, columns.regions());
      charge.add(growth, charge.countNew(columns.regions()));
      charge.addSources(columns.heads().size());
    }
    measured = false;
    BadEvents bad = new BadEvents(suspects, window, columns, entry.limits());
    Tally tally = new Tally(columns, fold, bad, doubts);
    counts.turnTo(columns.names(), events);
    for (BatchCursor batch = columns.cursorWithNames(); batch.next(); ) {
      BatchHead head = batch.head();
      if (mayCount(head, open)) {
        add(batch, columns.names(), entry, tally, bad);
      }
    }
    bad.endEntry();
    if (columns.endsRun()) {
      leaveDictionary();
    }
    sampled += tally.sampled();
    for (int region = 0; region < columns.regions().size(); region++) {
      if (tally.failedIn(region) > 0) {
        failed.merge(columns.regions().get(region), (long) tally.failedIn(region), Long::sum);
      }
    }
    return recorded - recordedBefore;
  }

  private void add(
      BatchCursor batch, Dictionary names, GroupEntry entry, Tally tally, BadEvents bad) {
    BatchHead head = batch.head();
    String source = head.id().source();
    int rowStart = layout.rowStartOf(source) - firstShard;
    int counted = head.size();
    if (head.earliestMs() >= layout.startOf(window) && head.latestMs() < layout.endOf(window)) {
      addStretch(batch, rowStart, 0, counted, tally);
      tally.addFlags(batch, event -> true);
    } else {
      counted = addByTime(batch, names, rowStart, entry, tally);
    }
    recorded += counted;
    if (counted > 0 && bad.endBatch(source, !layout.spansGroups(firstShard + rowStart), counted)) {
      sources.add(source);
    }
  }

  /** For a batch with times outside the window. Returns how many of its events count here. */
  private int addByTime(
      BatchCursor batch, Dictionary names, int rowStart, GroupEntry entry, Tally tally) {
    OpenWindows open = entry.open();
    boolean recordsLateEvents = entry.format() > Version.PREVIOUS_FORMAT;
    int size = batch.head().size();
    long[] timesMs = Scratch.ofThisThread().longs(size);
    batch.readTimes(timesMs);
    int from = 0;
    int counted = size;
    for (int i = 0; i < size; i++) {
      long own = layout.windowOf(timesMs[i]);
      if (open.place(own) != window) {
        addStretch(batch, rowStart, from, i, tally);
        from = i + 1;
        counted--;
      } else if (own != window) {
        redated++;
        if (recordsLateEvents && late.add(own)) {
          late.name(own, names.nameOf(batch.merchantOf(i)));
        }
      }
    }
    addStretch(batch, rowStart, from, size, tally);
    tally.addFlags(batch, event -> open.place(layout.windowOf(timesMs[event])) == window);
    return counted;
  }

  private void addStretch(BatchCursor batch, int rowStart, int from, int to, Tally tally) {
    if (from < to) {
      counts.add(rowStart, batch, from, to);
      tally.addLatencies(batch, from, to);
    }
  }

  /** Whether no event of the region has counted yet, so that an entry must state its limit. */
  public boolean lacksLimit(String region) {
    return suspects.limitOf(region) == SuspectRecorder.UNSET;
  }

  /**
   * Records those of a batch's events that count in this window, and returns how many. The log
   * alone decides how, so that everyone who reads it makes the same part.
   *
   * @param events are decoded only if some may count
   * @param list the one that they were coded against
   * @param regionNames by the events' numbers for them
   * @param statedSlowUs the limit that the entry states for a region in this window
   */
  public int add(
      GroupEntry entry,
      BatchHead head,
      DecodedEvents events,
      NameList list,
      List<String> regionNames,
      ToLongFunction<String> statedSlowUs) {
    if (head.size() == 0 || !mayCount(head, entry.open())) {
      return 0;
    }
    checkState(!sealed, "window %s got events after its part was made", window);
    if (coming >= head.size()) {
      coming -= head.size();
    } else {
      // A batch of another term, which nobody here has charged for.
      charge.add(
          Growth.ofAnyNames(head.size(), events.flaggedCount(), regionNames),
          charge.countNew(regionNames));
    }
    measured = false;
    BatchView batch = new BatchView(events, list);
    if (head.earliestMs() < layout.startOf(window) || head.latestMs() >= layout.endOf(window)) {
      placeByTime(batch, entry);
    }
    if (batch.counted() > 0) {
      String source = head.id().source();
      int rowStart = layout.rowStartOf(source);
      countMerchants(batch, rowAt(rowStart));
      Outcomes outcomes = new BatchTally(regions, batch, regionNames, statedSlowUs).record(source);
      if (suspects.addSource(source, !layout.spansGroups(rowStart), outcomes)) {
        sources.add(source);
      }
      recorded += batch.counted();
    }
    if (shortOfRoom) {
      releaseQueues();
    }
    return batch.counted();
  }

  /** Leaves out the events that count in another window, and notes those that are redated. */
  private void placeByTime(BatchView batch, GroupEntry entry) {
    boolean recordsLateEvents = entry.format() > Version.PREVIOUS_FORMAT;
    long[] timesMs = batch.events.timesMs();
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
  }

  private void countMerchants(BatchView batch, RowCounts row) {
    if (batch.list.merchantCount() > 0) {
      KeyList keys =
          lists.computeIfAbsent(batch.list.id(), id -> ListedKeys.of(batch.list, layout));
      listBytes -= row.pinnedBytes();
      row.addListed(keys, batch.merchants(), batch.events.size());
      listBytes += row.pinnedBytes();
    }
    batch.addSpeltTo(row);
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
      counts.release();
      releaseQueues();
      charge.measure(shards, counts, suspects, fold, recorded, sources.size(), coming);
      measured = true;
    }
  }

  /** Must come before the dictionary's run ends, and before another thread gets this recorder. */
  public void leaveDictionary() {
    counts.handOver();
    measured = false;
  }

  /** The charge, and what grows with the group's lists and with the late events. */
  public long heapBytes() {
    return charge.bytes() + counts.heapBytes() + listBytes + late.heapBytes();
  }

  /** False only if none of the batch's events counts in this window. */
  public boolean mayCount(BatchHead head, OpenWindows open) {
    return open.contains(window)
        && ((head.earliestMs() < layout.endOf(window) && head.latestMs() >= layout.startOf(window))
            || (window == open.oldest() && open.redatesAny(head, layout)));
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
    counts.handOver();
    counts.release();
    rows.values().forEach(RowCounts::settle);
    regions.release();
    Failures failures = Failures.sum(List.of(regions.failures(), new Failures(failed)));
    Contribution summaries = fold.seal(window, whenFolded);
    checkState(
        summaries.events() == recorded, "a part has %s of %s events", summaries.events(), recorded);
    return new WindowPart(
        summaries,
        sources.counts(redated, sampled + regions.sampled(), failures, doubts.summarize()),
        suspects.summarize(),
        late.summarize(),
        0);
  }
}
