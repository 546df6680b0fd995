package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.ViewProgress.Shelved;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads and merges the ranges that one lane has stored.
 *
 * @param stored that lane's
 * @param wanted the views to pick from each stored summary, or null for all
 */
record ViewLogs(
    Context context,
    Archive archive,
    RestoredPast past,
    ViewLane lane,
    Executor threads,
    Shelved stored,
    @Nullable List<View> wanted) {
  /** In the sum, and in the part that is being added. */
  private static final long OBJECTIVE_ROW_BYTES = 1200;

  ViewSummaries pick(ViewSummaries all) {
    return wanted == null ? all : all.only(wanted);
  }

  /** Views are decoded one at a time. */
  private long decodedBytes() {
    return wanted != null && wanted.stream().allMatch(View::isObjective)
        ? OBJECTIVE_ROW_BYTES * wanted.stream().mapToInt(View::rows).max().orElse(0)
        : 2 * context.heap().roomForViews();
  }

  /** Merges these ranges with the summaries that are given. */
  CompletableFuture<ViewSummaries> fold(
      List<ViewSummaries> given, List<? extends FixedRange> ranges) {
    List<ViewSummaries> parts = new ArrayList<>(given);
    long mostBytes = context.heap().rangeFold() / 2 + decodedBytes();
    return archive.borrowing(
        mostBytes + LogStore.MAX_ENTRY_BYTES,
        loan -> addAll(ranges, parts, loan).thenApplyAsync(all -> merge(parts), threads));
  }

  /** A range that is not stored is read from its children. */
  private CompletableFuture<Void> addAll(
      List<? extends FixedRange> ranges, List<ViewSummaries> parts, Loans.Loan loan) {
    CompletableFuture<Void> done = completedFuture(null);
    for (List<? extends FixedRange> batch : Lists.partition(ranges, archive.readsAtOnce())) {
      done =
          done.thenCompose(
                  before -> loan.guard(Futures.valuesOf(batch.stream().map(this::read).toList())))
              .thenComposeAsync(
                  found -> {
                    List<LoggedRange> children = new ArrayList<>();
                    for (int i = 0; i < batch.size(); i++) {
                      if (found.get(i).length > 0) {
                        add(pick(ViewSummaries.fromBytes(found.get(i))), parts);
                      } else if (batch.get(i) instanceof LoggedRange range
                          && ViewShelf.of(range) != ViewShelf.WINDOWS) {
                        children.addAll(range.children());
                      }
                    }
                    return addAll(children, parts, loan);
                  },
                  threads);
    }
    return done;
  }

  private void add(ViewSummaries part, List<ViewSummaries> parts) {
    parts.add(part);
    if (parts.stream().mapToLong(ViewSummaries::heapBytes).sum() > context.heap().rangeFold() / 2) {
      ViewSummaries merged = merge(parts);
      parts.clear();
      parts.add(merged);
    }
  }

  private ViewSummaries merge(List<ViewSummaries> parts) {
    return ViewSummaries.merge(parts, context.heap().roomForViews());
  }

  /** No bytes stand for a range that must be read from its children. */
  private CompletableFuture<byte[]> read(FixedRange any) {
    if (!(any instanceof LoggedRange range)) {
      return past.viewsOf(any.start(), any.end());
    }
    if (!stored.has(range)) {
      return completedFuture(RangeLogWriter.NOT_STORED);
    }
    String log = ViewShelf.of(range).logIn(lane);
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
