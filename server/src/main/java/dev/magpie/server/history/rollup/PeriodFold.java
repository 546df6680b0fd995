package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Folds one period for the history. Unlike a reader, it takes as long as it must, and holds as few
 * parts at a time as this node's memory demands. Belongs to the archive's loop.
 */
final class PeriodFold {
  private final Context context;
  private final Archive archive;
  private final Loans.Loan loan;

  private PeriodFold(Context context, Archive archive, Loans.Loan loan) {
    this.loan = loan;
    this.context = context;
    this.archive = archive;
  }

  /** Empty if it is too large for this node. An hour that is stored already loses no window. */
  static CompletableFuture<Optional<RangeSummary>> of(
      Period period, Context context, Archive archive, Loans.Loan loan) {
    PeriodFold fold = new PeriodFold(context, archive, loan);
    HistoryLog history = archive.history();
    CompletableFuture<RangeSummary> made =
        period.level() > 0
            ? fold.fold(List.of(), period.children())
            : history.isDurable(period)
                ? loan.guard(history.storedHour(period))
                    .thenComposeAsync(
                        stored -> fold.mend(stored, fold.foldWindows(period.from(), period.to())),
                        archive.loop())
                : fold.foldWindows(period.from(), period.to());
    return made.thenApply(
        all ->
            Optional.of(all)
                .filter(any -> all.heapBytes() <= LargeSummaries.maxBytes(context.heap())));
  }

  /** It has a gap for the windows that have expired, as after an upgrade from 0.3. */
  private CompletableFuture<RangeSummary> foldWindows(long from, long to) {
    long keptFrom = Math.max(from, Math.min(archive.oldestKept(), to + 1));
    long first = context.firstWindow();
    return fold(
        keptFrom == from
            ? List.of()
            : List.of(
                RangeSummary.empty(
                    context.foldSettings(),
                    new RangeSummary.Gap(from, keptFrom - 1, ShardSet.of()))),
        Block.cover(keptFrom - first, to + 1 - first, Block.MAX_LEVEL));
  }

  private CompletableFuture<RangeSummary> fold(
      List<RangeSummary> before, List<? extends LoggedRange> parts) {
    RangeMerger merger = RangeMerger.forHistory(context, RangeSummary::fold);
    before.forEach(merger::add);
    return addAll(parts, merger).thenApply(done -> SummaryWriter.fit(merger.fold()));
  }

  private CompletableFuture<Void> addAll(List<? extends LoggedRange> parts, RangeMerger merger) {
    CompletableFuture<Void> done = completedFuture(null);
    for (LoggedRange part : parts) {
      done =
          done.thenCompose(before -> loan.guard(find(part)))
              .thenCompose(
                  found -> {
                    found.ifPresent(merger::add);
                    return addAll(found.isPresent() ? List.of() : part.children(), merger);
                  });
    }
    return done;
  }

  private CompletableFuture<Optional<RangeSummary>> find(LoggedRange part) {
    return archive
        .find(List.of(part))
        .thenCompose(
            found ->
                found.get(0).isEmpty() && part instanceof Block block
                    ? archive.asStored(block).thenCompose(stored -> mendIfAny(block, stored))
                    : completedFuture(found.get(0)));
  }

  private CompletableFuture<Optional<RangeSummary>> mendIfAny(
      Block block, Optional<RangeSummary> stored) {
    return stored.isEmpty()
        ? completedFuture(stored)
        : mend(stored.get(), fold(List.of(), block.children())).thenApply(Optional::of);
  }

  /**
   * Gives a stored summary the windows that have come back. It may be the last to have others, and
   * cannot be taken apart, so those that it lacks are then folded into it.
   */
  private CompletableFuture<RangeSummary> mend(
      RangeSummary stored, CompletableFuture<RangeSummary> madeAnew) {
    RangeSet<Long> absent = absentFrom(stored);
    return madeAnew.thenCompose(
        fresh -> {
          RangeSet<Long> stillAbsent = absentFrom(fresh);
          if (absent.enclosesAll(stillAbsent)) {
            return completedFuture(fresh);
          }
          RangeMerger merger = RangeMerger.forHistory(context, RangeSummary::interleave);
          merger.add(stored);
          CompletableFuture<Void> done = completedFuture(null);
          for (Range<Long> gap : absent.asRanges()) {
            if (!stillAbsent.encloses(gap)) {
              done =
                  done.thenCompose(
                          before -> foldWindows(gap.lowerEndpoint(), gap.upperEndpoint() - 1))
                      .thenAccept(merger::add);
            }
          }
          return done.thenApply(all -> SummaryWriter.fit(merger.fold()));
        });
  }

  private static RangeSet<Long> absentFrom(RangeSummary summary) {
    return PeriodSummaries.windowsOf(PeriodSummaries.absentFrom(summary));
  }
}
