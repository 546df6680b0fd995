package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.Context;
import dev.magpie.server.placement.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * What a group's log implies: the saved batches and the open windows. It makes the log's next
 * entries, and whoever replays them gets the same state. Not thread-safe.
 *
 * <p>The sessions and the oldest open window run ahead with the entries that are being appended, so
 * that appends can overlap. That is safe because nothing is answered before those entries are
 * durable, and the state is thrown away if one fails.
 */
final class GroupState {
  // A checkpoint is due after this many entries, if they are this many times its size.
  private static final int ENTRIES_PER_CHECKPOINT = 50;
  private static final int BYTES_PER_CHECKPOINT_BYTE = 50;

  private final Context context;

  private final Sessions sessions;

  private long oldestOpen;
  private long reached;
  private long checkpoint;
  private boolean checkpointLoaded;
  private long bytesUntilCheckpoint;

  private GroupState(Context context) {
    this.context = context;

    this.sessions = new Sessions(context.settings());
    this.oldestOpen = context.firstWindow();
    this.reached = oldestOpen;
  }

  /** Rebuilds the state at the end of a log that has just been taken over. */
  static CompletableFuture<GroupState> recover(Context context, GroupLog log, Tenure tenure) {
    GroupState state = new GroupState(context);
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
              return log.scan(state.checkpoint, end).forEach(entry -> state.replay(entry, tenure));
            })
        .thenApply(done -> state);
  }

  /** Any parts that follow the latest whole checkpoint are of one that was never finished. */
  private void replay(Entry entry, Tenure tenure) {
    if (tenure.hasEnded()) {
      throw new CancellationException();
    }
    tenure.noteProgress();
    if (!checkpointLoaded) {
      sessions.load(entry.items().get(0));
      checkpointLoaded = entry.kind() == Entry.Kind.CHECKPOINT_END;
    }
    for (Batch batch : entry.batches()) {
      sessions.add(batch, entry.open());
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
      bytesUntilCheckpoint -= batch.bytes().length;
    }
    return new Entry(
        Entry.Kind.BATCHES, open, reached, checkpoint, batches.stream().map(Batch::bytes).toList());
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
    return checkpointAt(index);
  }

  /** A new owner can save nothing until it has replayed all that follows the last checkpoint. */
  boolean isCheckpointDue(long index) {
    return index - checkpoint >= ENTRIES_PER_CHECKPOINT && bytesUntilCheckpoint <= 0;
  }

  List<Entry> checkpointAt(long index) {
    OpenWindows open = openWindows();
    List<byte[]> parts = sessions.checkpoint();
    bytesUntilCheckpoint =
        BYTES_PER_CHECKPOINT_BYTE * parts.stream().mapToLong(part -> part.length).sum();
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
}
