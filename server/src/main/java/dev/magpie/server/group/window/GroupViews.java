package dev.magpie.server.group.window;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Records views of the entries that an owner appends, while their events are in the cache. It only
 * spares a pass over the log, so any view of any window may be forgotten at any time. Not
 * thread-safe.
 */
public final class GroupViews {
  /** What was recorded of a sealed window, and the log's end as of the last seal. */
  public record Released(List<ViewRecorder> recorded, long sealedBelow, long end) {}

  // After its result a window is kept for both of these.
  private static final long KEPT_MS = 10_000;
  private static final long KEPT_WINDOWS = 3;

  /** So few that counting them delays no receipt, even for all views at once. */
  private static final int WAITING_EVENTS = 2048;

  /** To try again wastes the window's first events, just while the one before is being closed. */
  private static final long WINDOWS_AFTER_A_FLOOD = 30;

  /** The declared views, or the others. The two kinds are fetched at different times. */
  private final class Kind {
    final boolean isDeclared;
    final NavigableMap<Long, ViewRecorder> recorders = new TreeMap<>();
    // Invariant: each window from this one on has all its events in its recorder, or has none.
    long wholeFrom = Long.MAX_VALUE;

    Kind(boolean isDeclared) {
      this.isDeclared = isDeclared;
    }

    List<View> among(List<View> views) {
      return views.stream().filter(view -> view.isDeclared() == isDeclared).toList();
    }

    void add(GroupEntry entry, List<LoggedBatch> batches) {
      for (long w = Math.max(wholeFrom, entry.open().oldest());
          w <= entry.reached();
          w = Math.max(wholeFrom, w + 1)) {
        ViewRecorder recorder =
            recorders.computeIfAbsent(w, any -> new ViewRecorder(among(wanted.get()), roomBytes));
        recordAndKeepDecoded(recorder, WAITING_EVENTS, layout, w, entry.open(), batches);
        if (isDeclared && recorder.isFlooded()) {
          // Wide views would cost more than all else that this thread does. They need a replay,
          // which the others may as well share.
          forgetThrough(w + WINDOWS_AFTER_A_FLOOD);
        }
      }
    }

    Stream<ViewRecorder> release(long window, List<View> all) {
      List<View> views = among(all);
      if (views.isEmpty() || window < wholeFrom) {
        return Stream.of();
      }
      ViewRecorder recorder = recorders.getOrDefault(window, new ViewRecorder(views, roomBytes));
      forgetThrough(window);
      return Stream.of(recorder);
    }

    void forgetThrough(long window) {
      wholeFrom = Math.max(wholeFrom, window + 1);
      recorders.headMap(wholeFrom).clear();
    }
  }

  private final Layout layout;
  private final long roomBytes;
  private final List<Kind> kinds = List.of(new Kind(true), new Kind(false));
  private Supplier<List<View>> wanted = List::of;

  /** {@code roomBytes} are for each recorder. */
  public GroupViews(Layout layout, long roomBytes) {
    this.layout = layout;
    this.roomBytes = roomBytes;
  }

  /** No entry so far has reached this window. Each gets the views wanted at its first entry. */
  public void begin(long window, Supplier<List<View>> views) {
    kinds.forEach(kind -> kind.wholeFrom = window);
    wanted = views;
  }

  public void add(GroupEntry entry, List<LoggedBatch> batches) {
    for (Kind kind : kinds) {
      kind.add(entry, batches);
    }
    Scratch.ofThisThread().clear();
  }

  /** Adds those of an entry's events that count in the window. So many of them may wait. */
  public static void record(
      ViewRecorder recorder,
      int mayWait,
      Layout layout,
      long window,
      OpenWindows open,
      List<LoggedBatch> batches) {
    recordAndKeepDecoded(recorder, mayWait, layout, window, open, batches);
    Scratch.ofThisThread().clear();
  }

  private static void recordAndKeepDecoded(
      ViewRecorder recorder,
      int mayWait,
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
        recorder.add(new BatchColumns(batch, decoder, leftOut), mayWait);
      }
    }
  }

  /** Gives up what it has of these views in a window whose seal is durable. It may have others. */
  public List<ViewRecorder> release(long window, List<View> views) {
    return kinds.stream().flatMap(kind -> kind.release(window, views)).toList();
  }

  /** Views are fetched right after their result, unless the publisher has fallen behind. */
  public void notePublished(long window) {
    long outdated = window - 1 - Math.max(KEPT_WINDOWS, KEPT_MS / layout.windowMs());
    for (Kind kind : kinds) {
      kind.forgetThrough(outdated);
      kind.recorders.headMap(window, true).values().forEach(ViewRecorder::dropCaches);
    }
  }

  /**
   * Gives some of its memory to the events, that of the declared views first. False if it has none.
   */
  public boolean makeRoom() {
    for (Kind kind : kinds) {
      if (!kind.recorders.isEmpty()) {
        kind.forgetThrough(kind.recorders.lastKey());
        return true;
      }
    }
    return false;
  }

  public long heapBytes() {
    long bytes = 0;
    for (Kind kind : kinds) {
      for (ViewRecorder recorder : kind.recorders.values()) {
        bytes += recorder.heapBytes();
      }
    }
    return bytes;
  }
}
