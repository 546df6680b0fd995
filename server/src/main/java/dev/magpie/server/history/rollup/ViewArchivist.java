package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.ViewArchive.Stored;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SideLog;
import dev.magpie.summary.view.ViewSummaries;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * Stores the views of each published window, and folds them into blocks and periods, for one term
 * of the results log. A new publisher goes on where each log ends. Belongs to the term's loop.
 */
public final class ViewArchivist {
  private static final long TICK_MS = 500;

  private record Writing(SideLog log, RangeLogWriter writer) {}

  private final Context context;
  private final ResultFeed feed;
  private final ViewArchive views;
  private final HistoryLog history;
  private final OwnerTerm term;
  private final LongFunction<CompletableFuture<ViewSummaries>> fold;
  private final BiConsumer<Long, ViewSummaries> onWindow;
  // Empty until views have begun.
  private final Map<ViewShelf, Writing> shelves = new EnumMap<>(ViewShelf.class);
  // Empty until the logs have been taken over.
  private volatile Optional<Stored> stored = Optional.empty();

  /** {@code fold} makes a window's views, and {@code onWindow} gets them once they are durable. */
  public ViewArchivist(
      ViewArchive views,
      OwnerTerm term,
      LongFunction<CompletableFuture<ViewSummaries>> fold,
      BiConsumer<Long, ViewSummaries> onWindow) {
    this.context = views.context;
    this.feed = views.feed;
    this.views = views;
    this.history = views.archive.history();
    this.term = term;
    this.fold = fold;
    this.onWindow = onWindow;
  }

  /** Thread-safe. */
  public void start() {
    views.own = this::state;
    term.schedule(TICK_MS, () -> term.repeat(TICK_MS, this::advance));
  }

  private Optional<Stored> state() {
    // In this order, since the feed learns of views before the result that begins them.
    long next = feed.latest() + 1;
    return term.isServing() && feed.viewsFrom() == ResultFeed.NO_VIEWS
        ? Optional.of(new Stored(next, Map.of()))
        : stored.filter(any -> !term.hasEnded());
  }

  private void open() {
    for (ViewShelf shelf : ViewShelf.values()) {
      // A range has a fixed index, and may be made again.
      SideLog log = SideLog.onDemand(context, term, shelf.log, lost -> lost + 1);
      log.demand();
      shelves.put(shelf, new Writing(log, new RangeLogWriter(context, term, log)));
    }
    term.repeat(feed.expiryPauseMs(), () -> stored.ifPresent(this::trim));
    advanceAtEachResult();
  }

  private void advanceAtEachResult() {
    term.after(
        feed.whenPublished(feed.latest() + 1),
        published -> {
          advanceAtEachResult();
          advance();
        });
  }

  private void advance() {
    if (!term.isServing() || feed.viewsFrom() == ResultFeed.NO_VIEWS) {
      return;
    }
    if (shelves.isEmpty()) {
      open();
    }
    if (stored.isPresent() || shelves.values().stream().allMatch(one -> one.log.isOpen())) {
      Map<ViewShelf, Long> ends = new EnumMap<>(ViewShelf.class);
      shelves.forEach((shelf, writing) -> ends.put(shelf, writing.log.end()));
      Stored now = new Stored(feed.viewsFrom(), ends);
      stored = Optional.of(now);
      shelves.forEach((shelf, writing) -> storeNext(shelf, writing, now));
    }
  }

  private void storeNext(ViewShelf shelf, Writing writing, Stored now) {
    if (!writing.writer.isIdle()
        || !writing.log.isReady()
        || (shelf == ViewShelf.PERIODS && !history.isKept())) {
      return;
    }
    LoggedRange range = shelf.at(hoursOf(now), writing.log.end());
    long last = now.from() + range.end() - 1;
    boolean isWindow = shelf == ViewShelf.WINDOWS;
    if (last > (isWindow ? feed.latest() : now.windowsBelow() - 1)) {
      return;
    }
    CompletableFuture<ViewSummaries> made =
        isWindow ? fold.apply(last) : views.fold(List.of(), range.children(), now, all -> all);
    long maxBytes = LargeSummaries.maxBytes(context.heap());
    writing.writer.await(
        made.thenApply(all -> Map.entry(all, all.within(maxBytes).toBytes())),
        entry ->
            writing.writer.append(
                range,
                entry.getValue(),
                () -> {
                  advance();
                  if (isWindow) {
                    onWindow.accept(last, entry.getKey());
                  }
                }));
  }

  private Hours hoursOf(Stored now) {
    return new Hours(context.layout().windowMs(), now.from());
  }

  /** Views last as long as the other summaries, and windows also until their hour is stored. */
  private void trim(Stored now) {
    Hours hours = hoursOf(now);
    long below = feed.summariesTrimmableBelow();
    if (history.isKept()) {
      Period next = Period.at(hours, now.ends().getOrDefault(ViewShelf.PERIODS, 0L));
      below = Math.min(below, next.level() == 0 ? next.from() : next.to() + 1);
    }
    long windows = below - now.from();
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
