package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.view.SummaryWithViews;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The stored views of windows, blocks and periods, as one node reads them. A view lists what it
 * has, so whatever is lost, trimmed or not yet stored is simply left out. Thread-safe.
 */
public final class ViewArchive {
  private static final long ASK_TIMEOUT_MS = 500;

  @Peers.Named("views.stored")
  record AskStored() implements Peers.Request<Stored> {}

  /**
   * How far the publisher has come.
   *
   * @param from the first window with views. Until there is one, the next to be published
   * @param ends the entries below them are durable. Without views there are none
   */
  record Stored(long from, Map<ViewShelf, Long> ends) {
    long windowsBelow() {
      return from + ends.getOrDefault(ViewShelf.WINDOWS, 0L);
    }

    boolean has(LoggedRange range) {
      return range.index() < ends.getOrDefault(ViewShelf.of(range), 0L);
    }
  }

  final Context context;
  final ResultFeed feed;
  final Archive archive;
  private final RestoredPast past;
  private final BiFunction<Long, Long, WindowRuns> spans;
  private final Throttle readers;
  private volatile long askedMs = Long.MIN_VALUE;
  private volatile boolean isBehind;
  // The publisher's latest word, and on the publisher its own.
  private volatile Optional<Stored> heard = Optional.empty();
  volatile Supplier<Optional<Stored>> own = Optional::empty;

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
    this.readers = new Throttle(2, Rollups.MAX_WAITING, Rollups.BUSY, archive.loop());
    context
        .peers()
        .serve(
            AskStored.class,
            ask -> own.get().map(CompletableFuture::completedFuture).orElseGet(this::notYet));
  }

  private <T> CompletableFuture<T> notYet() {
    return failedFuture(Refusal.unavailable("the publisher has yet to store these views"));
  }

  /**
   * The views of those of the windows {@code from} to {@code to} that a rollup has too. It waits a
   * moment for windows that this node knows to be published, and then leaves out the unfolded ones.
   *
   * @param wanted picks from each stored summary
   */
  public CompletableFuture<ViewSummaries> summaryOf(
      long from, long to, UnaryOperator<ViewSummaries> wanted) {
    return past.lookFor(from)
        .thenApply(first -> spans.apply(from, to))
        .thenCompose(
            span ->
                storedSoFar(span.keptEnd())
                    .thenCompose(stored -> readers.run(() -> fold(span, stored, wanted))));
  }

  /** The points of a series come one by one, and must not each ask or wait. */
  private CompletableFuture<Stored> storedSoFar(long below) {
    Optional<Stored> known = heard;
    if (known.isPresent()
        && archive.loop().nowMs() < askedMs + Archive.PATIENCE_MS
        && (known.get().windowsBelow() >= below || isBehind)) {
      return completedFuture(known.get());
    }
    return awaitStored(below)
        .whenComplete(
            (stored, failure) -> {
              isBehind = failure != null;
              askedMs = archive.loop().nowMs();
            })
        .exceptionallyCompose(
            late -> heard.isPresent() ? completedFuture(heard.get()) : failedFuture(late));
  }

  /** For a backup, which must not keep a gap that is about to be filled. */
  CompletableFuture<StoredSummary> addTo(StoredSummary answer) {
    byte[] summary = answer.summary();
    if (summary == null) {
      return completedFuture(answer);
    }
    WindowRuns span = spans.apply(answer.from(), answer.to());
    return awaitStored(span.keptEnd())
        .thenCompose(stored -> readers.run(() -> fold(span, stored, all -> all)))
        .thenApply(
            views ->
                new StoredSummary(
                    answer.from(),
                    answer.to(),
                    answer.missing(),
                    SummaryWithViews.join(summary, views, answer.from(), answer.to())));
  }

  /** Fails unless all windows below this one are stored in time. */
  private CompletableFuture<Stored> awaitStored(long below) {
    return Retry.within(
        Archive.PATIENCE_MS,
        archive.loop(),
        () ->
            context
                .askOwner(Context.RESULTS_LOG, new AskStored(), ASK_TIMEOUT_MS)
                .whenComplete(
                    (stored, failure) -> heard = Optional.ofNullable(stored).or(() -> heard))
                .handle((stored, failure) -> heard.filter(known -> known.windowsBelow() >= below))
                .thenCompose(
                    known ->
                        known.map(CompletableFuture::completedFuture).orElseGet(this::notYet)));
  }

  private CompletableFuture<ViewSummaries> fold(
      WindowRuns span, Stored stored, UnaryOperator<ViewSummaries> wanted) {
    List<ViewSummaries> unlabelled = new ArrayList<>();
    List<FixedRange> parts = new ArrayList<>();
    Hours hours = new Hours(context.layout().windowMs(), stored.from);
    for (WindowRuns run : span.keptRuns()) {
      long ownFrom = Math.max(run.keptFrom(), context.firstWindow());
      long restoredEnd = Math.min(ownFrom, run.keptEnd());
      parts.addAll(
          RestoredRange.cut(run.keptFrom(), restoredEnd, at -> past.endOfPart(at, restoredEnd)));
      long from = Math.max(ownFrom, Math.min(stored.from, run.keptEnd()));
      if (ownFrom < from) {
        unlabelled.add(wanted.apply(ViewSummaries.unlabelled(ownFrom, from - 1)));
      }
      long end = Math.min(run.keptEnd(), stored.windowsBelow());
      if (from < end) {
        parts.addAll(
            archive.history().isKept()
                ? run.keeping(from, end).periods(hours, Period.MAX_LEVEL)
                : run.keeping(from, end).blocks(stored.from, Block.MAX_LEVEL));
      }
    }
    return Retry.refusing(fold(unlabelled, parts, stored, wanted));
  }

  /** Merges these ranges with the summaries that are given. */
  CompletableFuture<ViewSummaries> fold(
      List<ViewSummaries> given,
      List<? extends FixedRange> ranges,
      Stored stored,
      UnaryOperator<ViewSummaries> wanted) {
    List<ViewSummaries> parts = new ArrayList<>(given);
    return archive.borrowing(
        context.heap().rangeFold() + LogStore.MAX_ENTRY_BYTES,
        loan ->
            addAll(ranges, stored, wanted, parts, loan)
                .thenApplyAsync(all -> ViewSummaries.merge(parts), archive.loop()));
  }

  /** A range that is not stored is read from its children. */
  private CompletableFuture<Void> addAll(
      List<? extends FixedRange> ranges,
      Stored stored,
      UnaryOperator<ViewSummaries> wanted,
      List<ViewSummaries> parts,
      Loans.Loan loan) {
    CompletableFuture<Void> done = completedFuture(null);
    for (List<? extends FixedRange> batch : Lists.partition(ranges, archive.readsAtOnce())) {
      done =
          done.thenCompose(
                  before ->
                      loan.guard(
                          Futures.valuesOf(batch.stream().map(one -> read(one, stored)).toList())))
              .thenComposeAsync(
                  found -> {
                    List<LoggedRange> children = new ArrayList<>();
                    for (int i = 0; i < batch.size(); i++) {
                      if (found.get(i).length > 0) {
                        add(wanted.apply(ViewSummaries.fromBytes(found.get(i))), parts);
                      } else if (batch.get(i) instanceof LoggedRange range
                          && ViewShelf.of(range) != ViewShelf.WINDOWS) {
                        children.addAll(range.children());
                      }
                    }
                    return addAll(children, stored, wanted, parts, loan);
                  },
                  archive.loop());
    }
    return done;
  }

  private void add(ViewSummaries part, List<ViewSummaries> parts) {
    parts.add(part);
    if (parts.stream().mapToLong(ViewSummaries::heapBytes).sum() > context.heap().rangeFold() / 2) {
      ViewSummaries merged = ViewSummaries.merge(parts);
      parts.clear();
      parts.add(merged);
    }
  }

  /** No bytes stand for a range that must be read from its children. */
  private CompletableFuture<byte[]> read(FixedRange any, Stored stored) {
    if (!(any instanceof LoggedRange range)) {
      return past.viewsOf(any.start(), any.end());
    }
    if (!stored.has(range)) {
      return completedFuture(RangeLogWriter.NOT_STORED);
    }
    String log = ViewShelf.of(range).log;
    return Retry.within(
        Archive.PATIENCE_MS,
        archive.loop(),
        () ->
            LostEntries.orIfLost(
                    LargeSummaries.read(context, log, range.index()),
                    lost -> completedFuture(RangeLogWriter.NOT_STORED))
                .exceptionallyCompose(failure -> ifTrimmed(log, range, failure)));
  }

  private CompletableFuture<byte[]> ifTrimmed(String log, LoggedRange range, Throwable failure) {
    return context
        .logs()
        .firstIndex(log)
        .thenCompose(
            first ->
                range.index() < first
                    ? completedFuture(ViewSummaries.NONE.toBytes())
                    : failedFuture(failure));
  }
}
