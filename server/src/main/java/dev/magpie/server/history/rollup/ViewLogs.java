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
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.ViewProgress.Shelved;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Reads and merges the ranges that one lane has stored.
 *
 * @param stored that lane's
 * @param largeReads takes the entries that only a larger node could have stored, one at a time
 */
record ViewLogs(
    Context context,
    Archive archive,
    RestoredPast past,
    ViewLane lane,
    Executor threads,
    Shelved stored,
    WantedViews wanted,
    Throttle largeReads) {

  /** Merges these ranges with the summaries that are given. */
  CompletableFuture<ViewSummaries> fold(
      List<ViewSummaries> given, List<? extends FixedRange> ranges) {
    List<ViewSummaries> parts = new ArrayList<>(given);
    return merging(parts, loan -> addAll(ranges, parts, loan));
  }

  /** Adds these entries of the log of late parts. One that a false debt has caused is left out. */
  CompletableFuture<ViewSummaries> addLate(ViewSummaries sum, List<Long> indexes) {
    if (indexes.isEmpty()) {
      return completedFuture(sum);
    }
    List<ViewSummaries> parts = new ArrayList<>(List.of(sum));
    return merging(
        parts,
        loan -> {
          CompletableFuture<Void> done = completedFuture(null);
          for (long index : indexes) {
            done =
                done.thenCompose(before -> loan.guard(read(Context.LATE_VIEWS_LOG, index)))
                    .thenAcceptAsync(
                        found -> {
                          if (found.length > 0) {
                            add(
                                wanted.pick(ViewSummaries.fromBytes(found)).apartFrom(parts),
                                parts);
                          }
                        },
                        threads);
          }
          return done;
        });
  }

  private CompletableFuture<ViewSummaries> merging(
      List<ViewSummaries> parts, Function<Loans.Loan, CompletableFuture<Void>> addRest) {
    long mostBytes =
        context.heap().rangeFold() / 2 + wanted.decodedBytes(context.heap().roomForStoredViews());
    return archive.borrowing(
        mostBytes + LogStore.MAX_ENTRY_BYTES,
        loan -> addRest.apply(loan).thenApplyAsync(all -> merge(parts), threads));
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
                        add(wanted.pick(ViewSummaries.fromBytes(found.get(i))), parts);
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
    return ViewSummaries.merge(parts, context.heap().roomForStoredViews());
  }

  /** No bytes stand for a range that must be read from its children. */
  private CompletableFuture<byte[]> read(FixedRange any) {
    if (!(any instanceof LoggedRange range)) {
      return past.viewsOf(any.start(), any.end());
    }
    if (!stored.has(range)) {
      return completedFuture(RangeLogWriter.NOT_STORED);
    }
    return read(ViewShelf.of(range).logIn(lane), range.index());
  }

  private CompletableFuture<byte[]> read(String log, long index) {
    return Retry.within(
        Archive.PATIENCE_MS,
        archive.loop(),
        () ->
            LostEntries.orIfLost(
                    readEntry(log, index), lost -> completedFuture(RangeLogWriter.NOT_STORED))
                .exceptionallyCompose(failure -> ifTrimmed(log, index, failure)));
  }

  /** Wide views must not keep a smaller node from the others in their entry. */
  private CompletableFuture<byte[]> readEntry(String log, long index) {
    return context
        .logs()
        .read(log, index, index + 1)
        .thenCompose(
            entries -> {
              byte[] entry = entries.get(0);
              long bytes = LargeSummaries.sizeOf(entry);
              // A node that takes all of such an entry needs several copies of it.
              boolean mayPick =
                  wanted.views() != null || 2 * bytes <= context.heap().roomForStoredViews();
              return bytes <= LargeSummaries.maxBytes(context.heap()) || !mayPick
                  ? LargeSummaries.resolve(context, log, entry)
                  : largeReads.run(() -> pickFromLarge(log, entry, bytes));
            });
  }

  private CompletableFuture<byte[]> pickFromLarge(String log, byte[] pointer, long bytes) {
    return archive.borrowing(
        2 * bytes,
        loan ->
            loan.guard(LargeSummaries.resolveAnySize(context, log, pointer))
                .thenApplyAsync(
                    all -> wanted.pick(ViewSummaries.fromBytes(all)).toBytes(), threads));
  }

  private CompletableFuture<byte[]> ifTrimmed(String log, long index, Throwable failure) {
    return context
        .logs()
        .firstIndex(log)
        .thenCompose(
            first ->
                index < first
                    ? completedFuture(ViewSummaries.NONE.toBytes())
                    : failedFuture(failure));
  }
}
