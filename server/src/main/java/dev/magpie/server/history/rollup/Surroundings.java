package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Finds what the windows outside a range hold or may hide of its events. Thread-safe. */
public final class Surroundings {
  private final Context context;
  private final Loop loop;
  private final ResultFeed feed;
  private final RestoredPast past;
  private final Archive archive;
  private final BiFunction<Long, Long, WindowRuns> spans;
  private final ExaminedWindows examined;

  Surroundings(
      Context context,
      Documents documents,
      ResultFeed feed,
      RestoredPast past,
      Archive archive,
      BiFunction<Long, Long, WindowRuns> spans) {
    this.context = context;
    this.loop = archive.loop();
    this.feed = feed;
    this.past = past;
    this.archive = archive;
    this.spans = spans;
    this.examined = new ExaminedWindows(documents, loop);
  }

  /**
   * Where else the events with their own time in {@code [from, to]} count, up to the latest window.
   *
   * @param findsAll for a reader that goes by their own time, and so needs every one
   */
  public CompletableFuture<RedatedWindows> findRedated(long from, long to, boolean findsAll) {
    if (findsAll) {
      return confirmIfOverdue().thenCompose(latest -> searchRedated(from, to, true));
    }
    return catchUp()
        .thenCompose(
            isCurrent ->
                isCurrent
                    ? searchRedated(from, to, false)
                    : completedFuture(RedatedWindows.UNSEARCHED));
  }

  /** Asks the publisher for the latest window, unless the next one has not ended. */
  private CompletableFuture<Long> confirmIfOverdue() {
    long latest = feed.latest();
    return context.timeMs() < context.layout().endOf(latest + 1)
        ? completedFuture(latest)
        : feed.confirmedLatest();
  }

  /** Gives whether this node knows all published windows, any of which may hold late events. */
  CompletableFuture<Boolean> catchUp() {
    return confirmIfOverdue()
        .handle((latest, failure) -> failure == null)
        .thenCombine(examined.catchUp(), (isCurrent, done) -> isCurrent);
  }

  public ExaminedWindows examined() {
    return examined;
  }

  /** The windows that lack shards and are yet to be examined, in order. */
  public CompletableFuture<List<Gap>> unexaminedIn(long from, long to) {
    return examined
        .catchUp()
        .thenCompose(
            done ->
                walking(
                    walk ->
                        walk.redatedIn(
                            spans.apply(from, to).parts(Hours.of(context)),
                            Set.of(),
                            any -> false)))
        .thenApply(
            parts -> {
              List<Gap> gaps = new ArrayList<>();
              parts.forEach(part -> RangeSummary.extend(gaps, part.gaps()));
              gaps.removeIf(Gap::whole);
              return blindSpotsFrom(from).unexamined(gaps);
            });
  }

  /**
   * Leaves out the foreign events of the windows that a view lacks, since it has not counted them.
   * If their summaries cannot tell, the facts stay as they are.
   */
  public CompletableFuture<RangeFacts> narrowedToView(
      RangeFacts facts, List<Missing> gaps, Set<String> sources) {
    if (facts.foreignEvents() == 0 || gaps.stream().noneMatch(Missing::whole)) {
      return completedFuture(facts);
    }
    Run range = new Run(facts.from(), facts.to());
    List<FixedRange> parts = new ArrayList<>();
    for (Windows included : facts.includedDespite(gaps)) {
      WindowRuns span = spans.apply(included.from(), included.to());
      if (!span.missing(List.of()).isEmpty()) {
        return completedFuture(facts);
      }
      parts.addAll(span.parts(Hours.of(context)));
    }
    return walking(walk -> walk.redatedIn(parts, sources, part -> part.blursEdgeOf(range)))
        .thenApply(all -> all.stream().mapToLong(part -> part.foreignTo(range)).sum())
        .handle((events, failure) -> failure == null ? facts.withForeignAtMost(events) : facts);
  }

  /** For a walk that folds nothing, and so need not wait its turn. */
  private <T> CompletableFuture<T> walking(Function<ArchiveWalk, CompletableFuture<T>> work) {
    return completedFuture(null)
        .thenComposeAsync(
            now ->
                archive.borrowing(
                    context.heap().rangeFold() + LogStore.MAX_ENTRY_BYTES,
                    loan -> work.apply(new ArchiveWalk(archive, loan, loop.nowMs()))),
            loop);
  }

  private CompletableFuture<RedatedWindows> searchRedated(long from, long to, boolean findsAll) {
    long first = context.firstWindow();
    long latest = feed.latest();
    BlindSpots blind = blindSpotsFrom(from);
    RedatedWindows.Search search =
        new RedatedWindows.Search(from, to, findsAll, Hours.of(context), blind, archive::canSplit);
    WindowRuns after = spans.apply(Math.max(first, Math.min(to, latest) + 1), latest);
    WindowRuns before =
        spans.apply(first, findsAll ? Math.max(first - 1, Math.min(from - 1, latest)) : first - 1);
    return walking(
            walk -> search.through(after, walk).thenCompose(done -> search.through(before, walk)))
        .handle(
            (done, failure) ->
                failure == null
                    ? search.found()
                    : RedatedWindows.anyOf(blind.after(to, List.of()), after, before));
  }

  BlindSpots blindSpotsFrom(long window) {
    long horizon = LateEvents.horizonOf(context.layout().windowMs());
    return BlindSpots.of(
        horizon,
        past.cutShort(window, Long.MAX_VALUE),
        examined.from(window - horizon),
        feed.latest());
  }
}
