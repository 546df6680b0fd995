package dev.magpie.server.history.query;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.history.replay.EventSelection;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.QueryRecorder;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.WindowTally;
import java.util.Arrays;

/** Summarises the events of a log's entries that pass a filter. Not thread-safe. */
final class EntryTally {
  /** No count can overflow if they are handed over after so many events. */
  private static final int MAX_WAITING_EVENTS = 1 << 30;

  private final Layout layout;
  private final QueryRecorder recorder;
  private final Dictionary names = new Dictionary(this::handOverMerchants);
  private final EventSelection selection;
  private final WindowTally.Recorder onTime = new WindowTally.Recorder();
  private final WindowTally.Recorder late = new WindowTally.Recorder();
  // By the dictionary's numbers, so that a name is looked up once for a run and not for each event.
  private int[] merchantCounts = {};
  private int waitingEvents;

  /** See {@link EventSelection} for the two runs of windows. */
  EntryTally(
      EventFilter filter, Layout layout, FoldSettings settings, Windows range, Windows read) {
    this.layout = layout;
    this.recorder = new QueryRecorder(settings);
    this.selection = new EventSelection(filter, layout, range, read, names, this::addDate);
  }

  private void addDate(long ownWindow, long window, int events) {
    if (ownWindow <= window) {
      (ownWindow == window ? onTime : late).add(ownWindow, events);
    }
  }

  ScannedDates dates() {
    return new ScannedDates(onTime.summarize(), late.summarize());
  }

  EventSelection selection() {
    return selection;
  }

  /** Takes the log's next entry. */
  void add(GroupEntry entry) {
    if (entry.kind() != GroupEntry.Kind.BATCHES) {
      return;
    }
    Columns columns = selection.read(entry);
    if (merchantCounts.length < names.size()) {
      merchantCounts = Arrays.copyOf(merchantCounts, 2 * names.size());
    }
    QueryRecorder.Region[] regions =
        columns.regions().stream().map(recorder::region).toArray(QueryRecorder.Region[]::new);
    for (BatchCursor batch = columns.cursor(); batch.next(); ) {
      int size = selection.select(batch);
      if (size > 0) {
        addEvents(batch, size, regions);
        addTotals(batch, size, regions);
        for (int i = selection.listFlagged(batch, EventFlags.DOUBTFUL) - 1; i >= 0; i--) {
          int event = selection.flagged(i);
          recorder
              .doubts()
              .add(
                  columns.regions().get(batch.regionOf(event)),
                  names.nameOf(batch.merchantOf(event)),
                  batch.head().id().source());
        }
      }
    }
    if (waitingEvents >= MAX_WAITING_EVENTS) {
      handOverMerchants();
    }
  }

  private void addEvents(BatchCursor batch, int size, QueryRecorder.Region[] regions) {
    for (int i = 0; i < size; i++) {
      merchantCounts[batch.merchantOf(selection.event(i))]++;
    }
    for (int i = 0; i < size; i++) {
      int event = selection.event(i);
      regions[batch.regionOf(event)].add(batch.latencyUsOf(event));
    }
    waitingEvents += size;
  }

  private void addTotals(BatchCursor batch, int size, QueryRecorder.Region[] regions) {
    String source = batch.head().id().source();
    recorder.addSource(source, layout.rowStartOf(source) / layout.columns(), size);
    recorder.addRedated(selection.redated());
    recorder.addSampled(selection.listFlagged(batch, EventFlags.SAMPLED));
    for (int i = selection.listFlagged(batch, EventFlags.FAILED) - 1; i >= 0; i--) {
      regions[batch.regionOf(selection.flagged(i))].addFailure();
    }
  }

  private void handOverMerchants() {
    for (int merchant = 0; waitingEvents > 0; merchant++) {
      int count = merchantCounts[merchant];
      if (count > 0) {
        recorder.addMerchant(
            names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant), count);
        merchantCounts[merchant] = 0;
        waitingEvents -= count;
      }
    }
  }

  /** What grows with the events that pass. */
  long heapBytes() {
    return recorder.heapBytes() + onTime.heapBytes() + late.heapBytes();
  }

  QuerySummary summarize() {
    handOverMerchants();
    return recorder.summarize();
  }
}
