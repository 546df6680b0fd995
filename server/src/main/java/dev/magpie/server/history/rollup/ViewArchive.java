package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.ViewProgress.Shelved;
import dev.magpie.server.history.rollup.ViewProgress.Stored;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.SummaryWithViews;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored views of windows, blocks and periods, as one node reads them. A view lists what it
 * has, so whatever is lost, trimmed or not yet stored is simply left out. Thread-safe.
 */
public final class ViewArchive {
  final Context context;
  final ResultFeed feed;
  final Archive archive;
  final ViewProgress progress;
  private final RestoredPast past;
  private final BiFunction<Long, Long, WindowRuns> spans;
  private final Throttle promptReaders;
  private final Throttle declaredReaders;
  private final Throttle largeReads;
  private volatile Executor declaredThreads;

  ViewArchive(
      Context context,
      ResultFeed feed,
      Archive archive,
      RestoredPast past,
      BiFunction<Long, Long, WindowRuns> spans) {
    this.context = context;
    this.feed = feed;
    this.archive = archive;
    this.past = past;
    this.spans = spans;
    this.progress = new ViewProgress(context, archive.loop());
    this.declaredThreads = archive.loop();
    this.promptReaders = new Throttle(2, Rollups.MAX_WAITING, Rollups.BUSY, archive.loop());
    this.largeReads = new Throttle(1, Rollups.MAX_WAITING, Rollups.BUSY, archive.loop());
    this.declaredReaders = new Throttle(2, Rollups.MAX_WAITING, Rollups.BUSY, archive.loop());
  }

  /** Takes the long merges of declared views off the loop, which objectives need. */
  public void mergeDeclaredViewsOn(Executor threads) {
    declaredThreads = threads;
  }

  /**
   * These views of those of the windows {@code from} to {@code to} that a rollup has too. It waits
   * a moment for windows that this node knows to be published, and then leaves out the {@linkplain
   * ViewSummaries#unfoldedFrom unfolded} ones. See {@link WantedViews} for the label.
   */
  public CompletableFuture<ViewSummaries> summaryOf(
      long from, long to, List<View> views, @Nullable String label) {
    ViewLane lane = ViewLane.of(views);
    return past.lookFor(from)
        .thenApply(first -> spans.apply(from, to))
        .thenCompose(
            span ->
                progress
                    .soFar(lane, span.keptEnd())
                    .thenCompose(
                        stored ->
                            fold(span, stored, lane, new WantedViews(views, label))
                                .thenApply(
                                    found ->
                                        found.awaiting(
                                            unfolded(views, stored, span),
                                            owed(lane, stored, span)))));
  }

  /** The fewest windows that can be read with this one: itself, or its hour once that is old. */
  public Windows pieceAround(long window) {
    Hours hours = new Hours(context.layout().windowMs(), Long.MIN_VALUE);
    long hour = hours.hourOf(window);
    long start = hours.startOf(hour);
    return !archive.history().isKept()
            || Math.max(start, past.firstWindow()) >= past.oldestSummary()
        ? new Windows(window, window)
        : new Windows(start, hours.startOf(hour + 1) - 1);
  }

  private Map<View, Long> unfolded(List<View> views, Stored stored, WindowRuns span) {
    Map<View, Long> firsts = new HashMap<>();
    for (View view : views) {
      // The publisher may learn of the first definition late, and then goes back to its window.
      boolean hasNotBegun = stored.ends().isEmpty() && !view.equals(View.LABELS);
      long first =
          hasNotBegun ? context.firstWindow() : stored.unfoldedFrom(ViewLane.of(List.of(view)));
      // This node may know of fewer results than the publisher has folded.
      firsts.put(view, Math.min(first, span.publishedEnd()));
    }
    return firsts;
  }

  private List<Gap> owed(ViewLane lane, Stored stored, WindowRuns span) {
    Layout layout = context.layout();
    return stored
        .arrears()
        .owedIn(lane, span.keptFrom(), span.keptEnd() - 1)
        .map(
            run ->
                new Gap(
                    run.from(),
                    run.to(),
                    ShardSet.of(
                        IntStream.range(0, layout.shards())
                            .filter(shard -> run.groups().contains(layout.groupOf(shard)))
                            .toArray())))
        .toList();
  }

  /** For a backup, which must not keep a gap that is about to be filled. */
  CompletableFuture<StoredSummary> addTo(StoredSummary answer) {
    byte[] summary = answer.summary();
    if (summary == null) {
      return completedFuture(answer);
    }
    WindowRuns span = spans.apply(answer.from(), answer.to());
    return progress
        .await(ViewLane.DECLARED, span.keptEnd())
        .thenCompose(
            stored ->
                owed(ViewLane.DECLARED, stored, span).isEmpty()
                    ? fold(span, stored, ViewLane.DECLARED, WantedViews.ALL)
                    : failedFuture(
                        Refusal.unavailable("these views have yet to get a group that is away")))
        .thenApply(
            views ->
                new StoredSummary(
                    answer.from(),
                    answer.to(),
                    answer.missing(),
                    SummaryWithViews.join(summary, views, answer.from(), answer.to())));
  }

  /** Of this lane and the one before it. */
  private CompletableFuture<ViewSummaries> fold(
      WindowRuns span, Stored stored, ViewLane lane, WantedViews wanted) {
    Shelved declared = lane == ViewLane.DECLARED ? stored.declared() : null;
    List<FixedRange> later = declared == null ? List.of() : partsOf(span, declared);
    List<Long> late =
        span.keptRuns().stream()
            .flatMapToLong(
                run -> stored.arrears().entriesIn(lane, run.keptFrom(), run.keptEnd() - 1))
            .boxed()
            .toList();
    return (lane == ViewLane.PROMPT ? promptReaders : declaredReaders)
        .run(
            () ->
                Retry.refusing(
                    foldPrompt(span, stored.prompt(), wanted)
                        .thenCompose(
                            first ->
                                declared == null || later.isEmpty()
                                    ? completedFuture(first)
                                    : logsOf(lane, declared, wanted).fold(List.of(first), later))
                        .thenCompose(
                            sum -> logsOf(lane, stored.of(lane), wanted).addLate(sum, late))));
  }

  private CompletableFuture<ViewSummaries> foldPrompt(
      WindowRuns span, Shelved stored, WantedViews wanted) {
    ViewLogs logs = logsOf(ViewLane.PROMPT, stored, wanted);
    List<ViewSummaries> unlabelled = new ArrayList<>();
    List<FixedRange> parts = new ArrayList<>();
    for (WindowRuns run : span.keptRuns()) {
      long ownFrom = Math.max(run.keptFrom(), context.firstWindow());
      long restoredEnd = Math.min(ownFrom, run.keptEnd());
      parts.addAll(
          RestoredRange.cut(run.keptFrom(), restoredEnd, at -> past.endOfPart(at, restoredEnd)));
      long end = Math.min(stored.from(), run.keptEnd());
      if (ownFrom < end) {
        unlabelled.add(wanted.pick(ViewSummaries.unlabelled(ownFrom, end - 1)));
      }
    }
    parts.addAll(partsOf(span, stored));
    return logs.fold(unlabelled, parts);
  }

  /** What one lane has stored of the span. */
  private List<FixedRange> partsOf(WindowRuns span, Shelved stored) {
    List<FixedRange> parts = new ArrayList<>();
    Hours hours = new Hours(context.layout().windowMs(), stored.from());
    for (WindowRuns run : span.keptRuns()) {
      long from = Math.max(run.keptFrom(), stored.from());
      long end = Math.min(run.keptEnd(), stored.windowsBelow());
      if (from < end) {
        parts.addAll(
            archive.history().isKept()
                ? run.keeping(from, end).periods(hours, Period.MAX_LEVEL)
                : run.keeping(from, end).blocks(stored.from(), Block.MAX_LEVEL));
      }
    }
    return parts;
  }

  /** One entry of a lane, without its late parts. It is empty if it is lost or trimmed. */
  CompletableFuture<ViewSummaries> windowIn(
      ViewLane lane, Stored stored, long window, WantedViews wanted) {
    Shelved shelved = stored.of(lane);
    return logsOf(lane, shelved, wanted)
        .fold(List.of(), List.of(new Block(window - shelved.from(), 0)));
  }

  ViewLogs logsOf(ViewLane lane, Shelved stored, WantedViews wanted) {
    Executor threads = lane == ViewLane.DECLARED ? declaredThreads : archive.loop();
    return new ViewLogs(context, archive, past, lane, threads, stored, wanted, largeReads);
  }
}
