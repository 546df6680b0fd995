package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.ViewProgress.Shelved;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SideLog;
import dev.magpie.summary.view.ViewSummaries;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Stores one lane's windows in order, and folds them into blocks and periods. It goes on where each
 * log ends. Belongs to the term's loop.
 */
final class ViewLaneWriter {
  /** Is told of each entry once it is durable. */
  interface Listener {
    void stored(ViewShelf shelf, long lastWindow, ViewSummaries views);
  }

  private record Writing(SideLog log, RangeLogWriter writer) {}

  private final Context context;
  private final ResultFeed feed;
  private final ViewArchive views;
  private final HistoryLog history;
  private final ViewLane lane;
  private final long from;
  private final LongFunction<CompletableFuture<ViewSummaries>> fold;
  private final Listener listener;
  private final Map<ViewShelf, Writing> shelves = new EnumMap<>(ViewShelf.class);

  /** {@code fold} makes the views of a window. After a failure it is asked again. */
  ViewLaneWriter(
      ViewArchive views,
      OwnerTerm term,
      ViewLane lane,
      long from,
      LongFunction<CompletableFuture<ViewSummaries>> fold,
      Listener listener) {
    this.context = views.context;
    this.feed = views.feed;
    this.views = views;
    this.history = views.archive.history();
    this.lane = lane;
    this.from = from;
    this.fold = fold;
    this.listener = listener;
    for (ViewShelf shelf : ViewShelf.values()) {
      // A range has a fixed index, and may be made again.
      SideLog log = SideLog.onDemand(context, term, shelf.logIn(lane), lost -> lost + 1);
      log.demand();
      shelves.put(shelf, new Writing(log, new RangeLogWriter(context, term, log)));
    }
  }

  long from() {
    return from;
  }

  boolean isOpen() {
    return shelves.values().stream().allMatch(one -> one.log.isOpen());
  }

  /** Until the logs have been taken over, it seems to have nothing. */
  Shelved shelved() {
    Map<ViewShelf, Long> ends = new EnumMap<>(ViewShelf.class);
    shelves.forEach((shelf, writing) -> ends.put(shelf, writing.log.end()));
    return new Shelved(from, ends);
  }

  /** Begins each log's next entry, unless that needs a window after this one. */
  void advanceThrough(long window) {
    Shelved now = shelved();
    shelves.forEach((shelf, writing) -> storeNext(shelf, writing, now, window));
  }

  private void storeNext(ViewShelf shelf, Writing writing, Shelved now, long lastWindow) {
    if (!writing.writer.isIdle()
        || !writing.log.isReady()
        || (shelf == ViewShelf.PERIODS && !history.isKept())) {
      return;
    }
    LoggedRange range = shelf.at(hours(), writing.log.end());
    long last = from + range.end() - 1;
    boolean isWindow = shelf == ViewShelf.WINDOWS;
    if (last > (isWindow ? lastWindow : now.windowsBelow() - 1)) {
      return;
    }
    CompletableFuture<ViewSummaries> made =
        isWindow
            ? fold.apply(last)
            : views.logsOf(lane, now, WantedViews.ALL).fold(List.of(), range.children());
    writing.writer.await(
        made.thenApply(all -> Map.entry(all, bytesOf(all, isWindow))),
        entry ->
            writing.writer.append(
                range, entry.getValue(), () -> listener.stored(shelf, last, entry.getKey())));
  }

  /** Objectives cannot shrink. If they are too many for one entry, readers take its children. */
  private byte[] bytesOf(ViewSummaries all, boolean isWindow) {
    long maxBytes = LargeSummaries.maxBytes(context.heap());
    byte[] bytes = all.within(maxBytes).toBytes();
    return isWindow || bytes.length <= maxBytes ? bytes : RangeLogWriter.NOT_STORED;
  }

  private Hours hours() {
    return new Hours(context.layout().windowMs(), from);
  }

  /** Views last as long as the other summaries, and windows also until their hour is stored. */
  void trim() {
    Hours hours = hours();
    long below = feed.summariesTrimmableBelow();
    if (history.isKept()) {
      Period next = Period.at(hours, shelved().ends().getOrDefault(ViewShelf.PERIODS, 0L));
      below = Math.min(below, next.level() == 0 ? next.from() : next.to() + 1);
    }
    long windows = below - from;
    long hour = hours.hourOf(history.oldestKept(feed.resultsTrimmableBelow()));
    shelves.forEach(
        (shelf, writing) -> {
          long entries =
              switch (shelf) {
                case WINDOWS -> windows;
                case BLOCKS -> Block.countWithin(windows);
                case PERIODS -> Period.countBefore(hours, hour);
              };
          if (entries > 0) {
            writing.writer.trim(entries);
          }
        });
  }
}
