package dev.magpie.server.group.window;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Records views of the entries that an owner appends, while their events are in the cache. It only
 * spares a pass over the log, so any window may be forgotten at any time. Not thread-safe.
 */
public final class GroupViews {
  /** A sealed window's recorder if there is one, and the log's end as of the last seal. */
  public record Released(Optional<ViewRecorder> recorded, long sealedBelow, long end) {}

  private static final long KEPT_MS = 10_000;

  private final Layout layout;
  private final NavigableMap<Long, ViewRecorder> recorders = new TreeMap<>();
  private Supplier<List<View>> wanted = List::of;
  // Invariant: each window from this one on has all its events in its recorder, or has none.
  private long wholeFrom = Long.MAX_VALUE;

  public GroupViews(Layout layout) {
    this.layout = layout;
  }

  /** No entry so far has reached this window. Each gets the views wanted at its first entry. */
  public void begin(long window, Supplier<List<View>> views) {
    wholeFrom = window;
    wanted = views;
  }

  public void add(GroupEntry entry, List<LoggedBatch> batches) {
    if (entry.format() < Version.LABELS_SINCE) {
      forgetThrough(entry.reached());
    }
    for (long w = Math.max(wholeFrom, entry.open().oldest()); w <= entry.reached(); w++) {
      ViewRecorder recorder = recorders.computeIfAbsent(w, any -> new ViewRecorder(wanted.get()));
      record(recorder, layout, w, entry.open(), batches);
      if (recorder.isFlooded()) {
        // Such events are slow to count, and must not hold up the receipts.
        forgetThrough(w);
      }
    }
  }

  /** Adds those of an entry's events that count in the window. */
  public static void record(
      ViewRecorder recorder,
      Layout layout,
      long window,
      OpenWindows open,
      List<LoggedBatch> batches) {
    Scratch memory = Scratch.ofThisThread();
    long startMs = layout.startOf(window);
    long endMs = layout.endOf(window);
    for (LoggedBatch batch : batches) {
      BatchHead head = batch.head();
      if (WindowRecorder.mayCount(head, open, layout, window)
          && recorder.takes(memory.eventsOf(batch).coded().hasLabels())) {
        DecodedEvents decoder = memory.eventsOf(batch);
        BitSet leftOut = new BitSet();
        if (head.earliestMs() < startMs || head.latestMs() >= endMs) {
          long[] timesMs = decoder.timesMs();
          for (int i = 0; i < decoder.size(); i++) {
            if ((timesMs[i] < startMs || timesMs[i] >= endMs)
                && open.place(layout.windowOf(timesMs[i])) != window) {
              leftOut.set(i);
            }
          }
        }
        recorder.add(new BatchColumns(batch, decoder, leftOut));
      }
    }
    memory.clear();
  }

  /** Gives up the recorder of a window whose seal is durable, if it has all of these views. */
  public Optional<ViewRecorder> release(long window, List<View> views) {
    ViewRecorder recorder =
        window < wholeFrom ? null : recorders.getOrDefault(window, new ViewRecorder(views));
    forgetThrough(window);
    return Optional.ofNullable(recorder).filter(found -> found.hasAll(views));
  }

  /** Views are fetched right after their result, unless the publisher has fallen behind. */
  public void notePublished(long window) {
    forgetThrough(window - 1 - KEPT_MS / layout.windowMs());
  }

  private void forgetThrough(long window) {
    wholeFrom = Math.max(wholeFrom, window + 1);
    recorders.headMap(wholeFrom).clear();
  }

  /** Gives its memory to the events. */
  public void makeRoom() {
    if (!recorders.isEmpty()) {
      forgetThrough(recorders.lastKey());
    }
  }

  public long heapBytes() {
    long bytes = 0;
    for (ViewRecorder recorder : recorders.values()) {
      bytes += recorder.heapBytes();
    }
    return bytes;
  }
}
