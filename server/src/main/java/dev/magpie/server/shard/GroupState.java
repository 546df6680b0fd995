package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.Context;
import dev.magpie.server.placement.Tenure;
import dev.magpie.summary.FoldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * What a group's log implies: the saved batches, the open windows and their summaries. It makes the
 * log's next entries, and whoever replays them gets the same state. Not thread-safe.
 *
 * <p>The sessions and the oldest open window run ahead with the entries that are being appended, so
 * that appends can overlap. That is safe because nothing is answered before those entries are
 * durable, and the state is thrown away if one fails. Summaries hold durable events only.
 */
final class GroupState {
  private final Context context;
  private final FoldSettings foldSettings;
  private final int group;
  private final Sessions sessions;
  private final NavigableMap<Long, WindowRecorder> recorders = new TreeMap<>();
  private long oldestOpen;
  private long reached;
  private long checkpoint;

  private GroupState(Context context, int group) {
    this.context = context;
    this.foldSettings = context.foldSettings();
    this.group = group;
    this.sessions = new Sessions(context.settings());
    this.oldestOpen = context.firstWindow();
    this.reached = oldestOpen;
  }

  /** Rebuilds the state at the end of a log that has just been taken over. */
  static CompletableFuture<GroupState> recover(
      Context context, int group, GroupLog log, Tenure tenure) {
    GroupState state = new GroupState(context, group);
    long end = tenure.nextIndex();
    if (end == 0) {
      return CompletableFuture.completedFuture(state);
    }
    return log.entryAt(end - 1)
        .thenCompose(
            last -> {
              state.oldestOpen = last.open().oldest();
              state.reached = last.reached();
              state.checkpoint = last.checkpoint();
              return log.startOf(state.oldestOpen, end);
            })
        .thenCompose(
            firstOpen -> {
              long from = Math.min(firstOpen, state.checkpoint);
              return log.scan(from, end).forEach(state.new Replayer(from, tenure)::apply);
            })
        .thenApply(done -> state);
  }

  /** Sessions come from the checkpoint and what follows it; open windows may begin earlier. */
  private final class Replayer {
    private final Tenure tenure;
    private long index;
    private boolean checkpointLoaded;

    Replayer(long from, Tenure tenure) {
      this.index = from;
      this.tenure = tenure;
    }

    void apply(Entry entry) {
      if (tenure.hasEnded()) {
        throw new CancellationException();
      }
      tenure.noteProgress();
      if (index++ >= checkpoint && !checkpointLoaded && entry.kind() != Entry.Kind.BATCHES) {
        sessions.load(entry.items().get(0));
        checkpointLoaded = entry.kind() == Entry.Kind.CHECKPOINT_END;
      }
      Columns columns = entry.columns();
      for (BatchHead batch : columns.heads()) {
        if (checkpointLoaded) {
          sessions.add(batch, entry.open());
        }
      }
      summarise(columns, entry, oldestOpen);
    }
  }

  Sessions sessions() {
    return sessions;
  }

  long oldestOpen() {
    return oldestOpen;
  }

  /** An event may be dated up to one window ahead. */
  OpenWindows openWindows() {
    return new OpenWindows(oldestOpen, Math.max(oldestOpen, context.currentWindow() + 1));
  }

  /** The entry for batches that were added to the sessions with these open windows. */
  Entry entryOf(List<Batch> batches, OpenWindows open) {
    for (Batch batch : batches) {
      reached = Math.max(reached, WindowRecorder.lastWindowOf(batch, open, context.layout()));
    }
    return new Entry(Entry.Kind.BATCHES, open, reached, checkpoint, Columns.encode(batches));
  }

  /**
   * The entries, to go at this index, of a checkpoint that seals all windows below the given one.
   */
  List<Entry> sealBelow(long window, long index) {
    if (window > oldestOpen) {
      oldestOpen = window;
      reached = Math.max(reached, window);
      sessions.age();
    }
    OpenWindows open = openWindows();
    List<byte[]> parts = sessions.checkpoint();
    List<Entry> entries = new ArrayList<>();
    for (byte[] part : parts) {
      boolean last = entries.size() == parts.size() - 1;
      if (last) {
        checkpoint = index;
      }
      Entry.Kind kind = last ? Entry.Kind.CHECKPOINT_END : Entry.Kind.CHECKPOINT_PART;
      entries.add(new Entry(kind, open, reached, checkpoint, List.of(part)));
    }
    return entries;
  }

  /** Adds the batches of a durable entry to their windows, from the given one on. */
  void summarise(Columns columns, Entry entry, long fromWindow) {
    for (long window = Math.max(fromWindow, entry.open().oldest());
        window <= entry.reached();
        window++) {
      recorders.computeIfAbsent(window, this::newRecorder).add(columns, entry.open());
    }
  }

  /** Gives up the recorder of a window whose seal is durable. */
  WindowRecorder release(long window) {
    WindowRecorder recorder = recorders.remove(window);
    return recorder == null ? newRecorder(window) : recorder;
  }

  void dropRecordersBelow(long window) {
    recorders.headMap(window).clear();
  }

  WindowRecorder newRecorder(long window) {
    return new WindowRecorder(context.layout(), foldSettings, group, window);
  }
}
