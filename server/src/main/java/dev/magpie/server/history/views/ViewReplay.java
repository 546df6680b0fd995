package dev.magpie.server.history.views;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Records some views from a group's log.
 *
 * @param end the log is durable below it
 */
record ViewReplay(Context context, ViewMemory memory, int group, List<View> views, long end) {
  /** A pass gives up its later windows once all together take more. */
  private static final long PASS_BYTES = 2 << 20;

  /** After so much of the log the thread takes other work, or gives way to a result. */
  private static final int STEP_BYTES = 64 << 10;

  /** Each view counts so many in its turn, which repays bringing its rows into the cache. */
  private static final int WAITING_EVENTS = 48_000;

  static ViewSummaries partOf(ViewRecorder recorder, Layout layout, int group, long window) {
    ShardSet shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return recorder.summarize(window, shards, layout.shards());
  }

  /** The parts of up to so many sealed windows, and at least of the first. */
  CompletableFuture<List<ViewSummaries>> partsFrom(long window, int count) {
    // A later window's lost entry must not cost this one its part.
    return count == 1
        ? pass(window, 1)
        : pass(window, count).exceptionallyCompose(any -> pass(window, 1));
  }

  private CompletableFuture<List<ViewSummaries>> pass(long from, int count) {
    List<ViewRecorder> recorders = new ArrayList<>();
    Stream.generate(() -> new ViewRecorder(views, memory.roomBytes()))
        .limit(count)
        .forEach(recorders::add);
    EntryReader reader = new EntryReader();
    return memory.withAllRoom(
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
                          },
                          STEP_BYTES))
              .thenApplyAsync(done -> partsOf(recorders, from), context.compute());
        });
  }

  private void record(
      List<ViewRecorder> recorders, long from, GroupEntry entry, List<LoggedBatch> batches) {
    for (long w = Math.max(from, entry.open().oldest());
        w <= entry.reached() && w < from + recorders.size();
        w++) {
      GroupViews.record(
          recorders.get((int) (w - from)),
          WAITING_EVENTS,
          context.layout(),
          w,
          entry.open(),
          batches);
      while (recorders.size() > 1
          && recorders.stream().mapToLong(ViewRecorder::heapBytes).sum() > PASS_BYTES) {
        recorders.remove(recorders.size() - 1);
      }
    }
  }

  private List<ViewSummaries> partsOf(List<ViewRecorder> recorders, long from) {
    return IntStream.range(0, recorders.size())
        .mapToObj(i -> partOf(recorders.get(i), context.layout(), group, from + i))
        .toList();
  }
}
