package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Makes one lane's views of a sealed window, in the groups that this node runs: from what the owner
 * has recorded, or else from the log. Thread-safe.
 */
final class ViewParts {
  /** An owner that hangs must not keep the other groups from their turns. */
  private static final long OWNER_WAIT_MS = 1000;

  /**
   * One pass over the log replays the windows of so long a time. A pass for each short window would
   * wait for its reads about as long as the window lasts.
   */
  private static final long PASS_MS = 4000;

  private record Made(long from, List<View> views, CompletableFuture<List<ViewSummaries>> parts) {
    boolean has(long window) {
      return !parts.isDone()
          ? window == from
          : !parts.isCompletedExceptionally()
              && from <= window
              && window < from + parts.join().size();
    }

    long bytesOf(long window) {
      return parts.isDone() && has(window)
          ? parts.join().get((int) (window - from)).heapBytes()
          : 0;
    }
  }

  private final Context context;
  private final Loop loop;
  private final Groups groups;
  private final ViewMemory memory;
  private final Throttle turns;
  // The last of each group, so that a question which is repeated finds its work under way.
  private final Map<Integer, Made> made = new ConcurrentHashMap<>();
  private volatile List<Integer> asked = List.of();

  /** The context's executor is the lane's, and has so many threads. */
  ViewParts(Context context, int threads, Loop loop, Groups groups, ViewMemory memory) {
    this.context = context;
    this.loop = loop;
    this.groups = groups;
    this.memory = memory;
    int atOnce = Math.min(threads, context.heap().viewReplays());
    this.turns = new Throttle(atOnce, Layout.MAX_SHARDS, "too many replays", context.compute());
  }

  /** For each of these groups. The others' parts of this window are taken to have arrived. */
  List<CompletableFuture<ViewSummaries>> partsOf(List<Integer> own, long window, List<View> views) {
    asked = own;
    made.entrySet()
        .removeIf(
            old -> {
              Made last = old.getValue();
              long next = own.contains(old.getKey()) ? window : window + 1;
              return last.from <= window && last.parts.isDone() && !last.has(next);
            });
    return own.stream().map(group -> partOf(group, window, views)).toList();
  }

  private CompletableFuture<ViewSummaries> partOf(int group, long window, List<View> views) {
    Made fresh = new Made(window, views, new CompletableFuture<>());
    Made found =
        made.merge(
            group, fresh, (old, next) -> old.has(window) && old.views.equals(views) ? old : next);
    if (found.equals(fresh)) {
      Futures.passFailure(
          turns.run(() -> make(group, window, views)).thenAccept(fresh.parts::complete),
          fresh.parts);
    }
    return found.parts.thenApply(parts -> parts.get((int) (window - found.from)));
  }

  /** The part of this window, and perhaps those of the next few. */
  private CompletableFuture<List<ViewSummaries>> make(int group, long window, List<View> views) {
    long waitingBytes =
        asked.stream().map(made::get).mapToLong(one -> one == null ? 0 : one.bytesOf(window)).sum();
    if (waitingBytes > memory.roomBytes() / 2) {
      return failedFuture(Refusal.overloaded("other parts have yet to be fetched"));
    }
    CompletableFuture<GroupViews.Released> released = groups.viewsOf(group, window, views);
    return Futures.doneOrAfter(released, loop, OWNER_WAIT_MS)
        .thenCompose(
            waited ->
                released.isDone()
                    ? released
                    : failedFuture(Refusal.unavailable("the group's owner is busy")))
        .thenCompose(found -> make(group, window, views, found));
  }

  private CompletableFuture<List<ViewSummaries>> make(
      int group, long window, List<View> views, GroupViews.Released found) {
    List<View> rest = new ArrayList<>(views);
    found.recorded().forEach(recorder -> rest.removeAll(recorder.views()));
    long count =
        rest.size() < views.size()
            ? 1
            : Math.min(found.sealedBelow() - window, PASS_MS / context.layout().windowMs());
    CompletableFuture<List<ViewSummaries>> parts =
        count > 1
            ? completedFuture(Collections.nCopies((int) count, ViewSummaries.NONE))
            : summarize(group, window, views, found);
    long end = found.end();
    for (List<View> some : ViewRecorder.divide(rest, memory.roomBytes())) {
      parts =
          parts.thenCompose(
              before ->
                  new ViewReplay(context, memory, group, some, end)
                      .partsFrom(window, before.size())
                      .thenApply(more -> join(before, more)));
    }
    return parts;
  }

  private CompletableFuture<List<ViewSummaries>> summarize(
      int group, long window, List<View> views, GroupViews.Released found) {
    List<ViewRecorder> recorded = found.recorded();
    return memory.compute(
        recorded.stream().mapToLong(ViewRecorder::heapBytes).sum() * ViewMemory.SUMMARIZING,
        () ->
            List.of(
                ViewSummaries.merge(
                    recorded.stream()
                        .map(one -> ViewReplay.partOf(one, context.layout(), group, window))
                        .map(part -> part.only(views))
                        .toList())));
  }

  /** Of different views, window by window, as far as the second goes. */
  private static List<ViewSummaries> join(List<ViewSummaries> some, List<ViewSummaries> others) {
    return IntStream.range(0, others.size())
        .mapToObj(i -> ViewSummaries.merge(List.of(some.get(i), others.get(i))))
        .toList();
  }
}
