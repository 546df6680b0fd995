package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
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
 * The summaries of a group's open windows, which hold durable events only.
 *
 * <p>A new owner has up to a whole window to replay into them, and saves batches meanwhile. So the
 * tenure's loop reaches them only through {@link #inTurn}, which keeps the log's order.
 */
final class Recorders {
  private final Context context;
  private final FoldSettings foldSettings;
  private final int group;
  private final NavigableMap<Long, WindowRecorder> byWindow = new TreeMap<>();
  private final List<Runnable> backlog = new ArrayList<>();
  private boolean caughtUp;

  /** Starts to replay the open windows of a log that has just been taken over. */
  Recorders(Context context, int group, GroupLog log, Tenure tenure, long oldestOpen) {
    this.context = context;
    this.foldSettings = context.foldSettings();
    this.group = group;
    tenure.after(
        tenure.nextIndex() == 0
            ? CompletableFuture.completedFuture(null)
            : replay(log, tenure, oldestOpen),
        done -> {
          caughtUp = true;
          backlog.forEach(Runnable::run);
          backlog.clear();
        });
  }

  private CompletableFuture<Void> replay(GroupLog log, Tenure tenure, long oldestOpen) {
    return log.scanWindows(oldestOpen, Long.MAX_VALUE, tenure.nextIndex())
        .thenCompose(
            scan ->
                scan.forEach(
                    entry -> {
                      if (tenure.hasEnded()) {
                        throw new CancellationException();
                      }
                      entry.batches().forEach(batch -> add(batch, entry, oldestOpen));
                    }));
  }

  /** Runs the task after the replay, and after all earlier tasks. */
  void inTurn(Runnable task) {
    if (caughtUp) {
      task.run();
    } else {
      backlog.add(task);
    }
  }

  /** Adds a batch of a durable entry to its windows, from the given one on. */
  void add(Batch batch, Entry entry, long fromWindow) {
    for (long window = Math.max(fromWindow, entry.open().oldest());
        window <= entry.reached();
        window++) {
      byWindow.computeIfAbsent(window, this::newRecorder).add(batch, entry.open());
    }
  }

  /** Gives up the recorder of a window whose seal is durable. */
  WindowRecorder release(long window) {
    WindowRecorder recorder = byWindow.remove(window);
    return recorder == null ? newRecorder(window) : recorder;
  }

  void dropBelow(long window) {
    byWindow.headMap(window).clear();
  }

  /** Needs no turn. */
  WindowRecorder newRecorder(long window) {
    return new WindowRecorder(context.layout(), foldSettings, group, window);
  }
}
