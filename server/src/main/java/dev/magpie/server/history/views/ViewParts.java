package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Makes the views of a sealed window in the groups that this node runs: from what the owner has
 * recorded, or else from the log. Either way they have the same bytes. Thread-safe.
 */
final class ViewParts {
  /** A flood of values fills about so much of the built-in view. */
  private static final long LEAST_REPLAY_BYTES = 12 << 20;

  private record Made(long window, List<View> views, CompletableFuture<ViewSummaries> part) {}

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
    made.values().removeIf(old -> old.window < window || old.part.isCompletedExceptionally());
    return made.compute(
            group,
            (same, old) ->
                old != null && old.window == window && old.views.equals(views)
                    ? old
                    : new Made(window, views, make(group, window, views)))
        .part;
  }

  private CompletableFuture<ViewSummaries> make(int group, long window, List<View> views) {
    Layout layout = context.layout();
    ShardSet shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return groups
        .viewsOf(group, window, views)
        .thenCompose(
            found ->
                found.recorded().isPresent()
                    ? completedFuture(found.recorded().get())
                    : replays.run(() -> replay(group, window, views, found.end())))
        .thenApplyAsync(
            recorder -> recorder.summarize(window, shards, layout.shards()).only(views),
            context.compute());
  }

  private CompletableFuture<ViewRecorder> replay(
      int group, long window, List<View> views, long end) {
    ViewRecorder recorder = new ViewRecorder(views);
    EntryReader reader = new EntryReader();
    return line.during(
        loan -> {
          CompletableFuture<Void> recalled = loan.whenRecalled();
          Consumer<GroupEntry> record =
              entry -> {
                recalled.getNow(null);
                GroupViews.record(
                    recorder, context.layout(), window, entry.open(), reader.read(entry));
                if (recorder.heapBytes() > replayBytes) {
                  throw LargeSummaries.beyondHeap();
                }
              };
          return new GroupLog(context, group)
              .scanWindows(window, window, end)
              .thenCompose(scan -> scan.forEach(record))
              .thenApply(done -> recorder);
        });
  }
}
