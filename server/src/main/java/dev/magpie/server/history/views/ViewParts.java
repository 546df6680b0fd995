package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the views of a sealed window in the groups that this node runs: from what the owner has
 * recorded, or else from the log. Either way they have the same bytes. Thread-safe.
 */
final class ViewParts {
  /** A flood of values fills about so much of the built-in view. */
  private static final long LEAST_REPLAY_BYTES = 12 << 20;

  /**
   * One pass over the log replays the windows of so long a time, while they fit so many bytes. A
   * pass for each short window would wait for its reads about as long as the window lasts.
   */
  private static final long PASS_MS = 4000;

  private static final long PASS_BYTES = 2 << 20;

  private record Made(long from, List<View> views, CompletableFuture<List<ViewSummaries>> parts) {
    boolean has(long window) {
      return !parts.isDone()
          ? window == from
          : !parts.isCompletedExceptionally()
              && from <= window
              && window < from + parts.join().size();
    }
  }

  private final Context context;
  private final Groups groups;
  private final Throttle replays;
  private final Loans.Line line;
  private final long replayBytes;
  // The last of each group, so that a question which is repeated finds its work under way.
  private final Map<Integer, Made> made = new ConcurrentHashMap<>();

  ViewParts(Context context, Groups groups, int threads, Loans loans) {
    this.context = context;
    this.groups = groups;
    long bytes = Math.max(LEAST_REPLAY_BYTES, context.heap().queries());
    int atOnce = (int) Math.max(1, Math.min(threads, bytes / context.heap().rangeFold()));
    this.replayBytes = bytes / atOnce;
    this.line = loans.line(bytes, context.compute());
    this.replays = new Throttle(atOnce, Layout.MAX_SHARDS, "too many replays", context.compute());
  }

  CompletableFuture<ViewSummaries> partOf(int group, long window, List<View> views) {
    made.values().removeIf(old -> old.from <= window && !old.has(window));
    Made found =
        made.compute(
            group,
            (same, old) ->
                old != null && old.has(window) && old.views.equals(views)
                    ? old
                    : new Made(window, views, make(group, window, views)));
    return found.parts.thenApply(parts -> parts.get((int) (window - found.from)));
  }

  /** The part of this window, and perhaps those of the next few. */
  private CompletableFuture<List<ViewSummaries>> make(int group, long window, List<View> views) {
    Layout layout = context.layout();
    ShardSet shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return groups
        .viewsOf(group, window, views)
        .thenCompose(
            found ->
                found.recorded().isPresent()
                    ? completedFuture(List.of(found.recorded().get()))
                    : replays.run(() -> replayAhead(group, window, views, found)))
        .thenApplyAsync(
            all ->
                IntStream.range(0, all.size())
                    .mapToObj(
                        i -> all.get(i).summarize(window + i, shards, layout.shards()).only(views))
                    .toList(),
            context.compute());
  }

  /** A later window's lost entry must not cost this one its part. */
  private CompletableFuture<List<ViewRecorder>> replayAhead(
      int group, long window, List<View> views, GroupViews.Released log) {
    long count = Math.min(log.sealedBelow() - window, PASS_MS / context.layout().windowMs());
    Supplier<CompletableFuture<List<ViewRecorder>>> alone =
        () -> replay(group, window, 1, views, log.end());
    return count <= 1
        ? alone.get()
        : replay(group, window, count, views, log.end()).exceptionallyCompose(any -> alone.get());
  }

  private CompletableFuture<List<ViewRecorder>> replay(
      int group, long from, long count, List<View> views, long end) {
    List<ViewRecorder> recorders = new ArrayList<>();
    Stream.generate(() -> new ViewRecorder(views)).limit(count).forEach(recorders::add);
    EntryReader reader = new EntryReader();
    return line.during(
        loan -> {
          CompletableFuture<Void> recalled = loan.whenRecalled();
          return new GroupLog(context, group)
              .scanWindows(from, from + count - 1, end)
              .thenCompose(
                  scan ->
                      scan.forEach(
                          entry -> {
                            recalled.getNow(null);
                            record(recorders, from, entry, reader.read(entry));
                            scan.stopAfter(from + recorders.size() - 1);
                          }))
              .thenApply(done -> recorders);
        });
  }

  /** Gives up the later windows once they are large. */
  private void record(
      List<ViewRecorder> recorders, long from, GroupEntry entry, List<LoggedBatch> batches) {
    long last = Math.min(entry.reached(), from + recorders.size() - 1);
    for (long w = Math.max(from, entry.open().oldest()); w <= last; w++) {
      GroupViews.record(
          recorders.get((int) (w - from)), context.layout(), w, entry.open(), batches);
    }
    while (recorders.size() > 1
        && recorders.stream().mapToLong(ViewRecorder::heapBytes).sum() > PASS_BYTES) {
      recorders.remove(recorders.size() - 1);
    }
    if (recorders.get(0).heapBytes() > replayBytes) {
      throw LargeSummaries.beyondHeap();
    }
  }
}
