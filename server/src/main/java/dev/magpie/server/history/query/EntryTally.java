package dev.magpie.server.history.query;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Slice;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.window.BatchColumns;
import dev.magpie.server.history.replay.EventSelection;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.QueryRecorder;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.WindowTally;
import dev.magpie.summary.view.ViewRecorder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Summarises the events of a log's entries that pass a filter. Not thread-safe. */
final class EntryTally {
  /** No count can overflow if they are handed over after so many events. */
  private static final int MAX_WAITING_EVENTS = 1 << 30;

  private final Layout layout;
  private final QueryRecorder recorder;
  private final EntryReader reader = new EntryReader();
  private final EventSelection selection;
  private final WindowTally.Recorder onTime = new WindowTally.Recorder();
  private final WindowTally.Recorder late = new WindowTally.Recorder();
  private final WindowTally.Recorder early = new WindowTally.Recorder();
  // By rank, so that a listed name is looked up once for a run and not for each event.
  private final Map<NameList, int[]> listedCounts = new LinkedHashMap<>();
  // By the current batch's numbers for its own names.
  private int[] ownCounts = {};
  private int waitingEvents;
  private final long firstWindow;
  // Only for a breakdown, which needs no merchants or regions.
  private @Nullable ViewRecorder view;
  private ShardSet shards = ShardSet.of();

  /** See {@link EventSelection} for the two runs of windows. */
  EntryTally(
      EventFilter filter, Layout layout, FoldSettings settings, Windows range, Windows read) {
    this.layout = layout;
    this.recorder = new QueryRecorder(settings);
    this.selection = new EventSelection(filter, layout, range, read, this::addDate);
    this.firstWindow = read.from();
  }

  /** Makes it a breakdown of this group's events, unless there is no list of keys. */
  EntryTally splitBy(@Nullable List<String> by, int group, long roomBytes) {
    view = by == null ? null : new ViewRecorder(List.of(ViewAnswers.scanned(by)), roomBytes);
    selection.requireAnyOf(Objects.requireNonNullElse(by, List.of()));
    shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return this;
  }

  private void addDate(long ownWindow, long window, int events) {
    (ownWindow == window ? onTime : ownWindow < window ? late : early).add(ownWindow, events);
  }

  ScannedDates dates() {
    return new ScannedDates(onTime.summarize(), late.summarize(), early.summarize());
  }

  EventSelection selection() {
    return selection;
  }

  /** Takes the log's next entry. */
  void add(GroupEntry entry) {
    if (entry.kind() == GroupEntry.Kind.LISTS || waitingEvents >= MAX_WAITING_EVENTS) {
      handOverMerchants();
    }
    for (LoggedBatch batch : reader.read(entry)) {
      int size = selection.select(batch, entry.open());
      if (size > 0 && view != null) {
        view.add(new BatchColumns(batch, selection.decoded(), selection.leftOut()));
        addDoubts(batch, selection.decoded());
      } else if (size > 0) {
        addMerchants(batch.list(), selection.decoded(), size);
        addRegions(batch.regions(), selection.decoded(), size);
        addSource(batch, size);
        addDoubts(batch, selection.decoded());
      }
    }
  }

  private void addMerchants(NameList list, DecodedEvents events, int size) {
    int[] listed = listedCounts.computeIfAbsent(list, unused -> new int[list.merchantCount()]);
    ownCounts = ownCounts.length < events.ownCount() ? new int[2 * events.ownCount()] : ownCounts;
    int[] merchants = events.merchants();
    for (int i = 0; i < size; i++) {
      int merchant = merchants[selection.event(i)];
      if (merchant < DecodedEvents.OWN) {
        listed[merchant]++;
      } else {
        ownCounts[merchant - DecodedEvents.OWN]++;
      }
    }
    waitingEvents += size;
    for (int own = 0; own < events.ownCount(); own++) {
      if (ownCounts[own] > 0) {
        addMerchant(events.ownBytes(), events.ownNames()[own], ownCounts[own]);
        ownCounts[own] = 0;
      }
    }
  }

  private void addRegions(List<String> names, DecodedEvents events, int size) {
    QueryRecorder.Region[] regions = new QueryRecorder.Region[names.size()];
    Arrays.setAll(regions, i -> recorder.region(names.get(i)));
    int[] indexes = events.regions();
    long[] latenciesUs = events.latenciesUs();
    for (int i = 0; i < size; i++) {
      regions[indexes[selection.event(i)]].add(latenciesUs[selection.event(i)]);
    }
    for (int i = selection.listFlagged(EventFlags.FAILED) - 1; i >= 0; i--) {
      regions[indexes[selection.flagged(i)]].addFailure();
    }
  }

  private void addSource(LoggedBatch batch, int size) {
    String source = batch.head().id().source();
    recorder.addSource(source, layout.rowStartOf(source) / layout.columns(), size);
  }

  private void addDoubts(LoggedBatch batch, DecodedEvents events) {
    String source = batch.head().id().source();
    recorder.addRedated(selection.redated());
    recorder.addSampled(selection.listFlagged(EventFlags.SAMPLED));
    for (int i = selection.listFlagged(EventFlags.DOUBTFUL) - 1; i >= 0; i--) {
      int event = selection.flagged(i);
      String region = batch.regions().get(events.regions()[event]);
      recorder.doubts().add(region, batch.nameOf(events.merchants()[event], events), source);
    }
  }

  private void handOverMerchants() {
    listedCounts.forEach(
        (list, counts) -> {
          for (int rank = 0; rank < counts.length; rank++) {
            if (counts[rank] > 0) {
              addMerchant(list.merchantBytes(), list.merchantSlice(rank), counts[rank]);
            }
          }
        });
    listedCounts.clear();
    waitingEvents = 0;
  }

  private void addMerchant(byte[] bytes, int slice, int count) {
    recorder.addMerchant(bytes, Slice.offset(slice), Slice.length(slice), count);
  }

  /** What grows with the events that pass. */
  long heapBytes() {
    return recorder.heapBytes()
        + onTime.heapBytes()
        + late.heapBytes()
        + early.heapBytes()
        + (view == null ? 0 : view.heapBytes());
  }

  QuerySummary summarize() {
    handOverMerchants();
    return recorder.summarize();
  }

  /** No two scans of a group begin with the same window, so their views can merge. */
  byte @Nullable [] viewBytes() {
    return view == null ? null : view.summarize(firstWindow, shards, layout.shards()).toBytes();
  }
}
