package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.result.publish.SummaryRef;
import dev.magpie.summary.RangeSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds out whether all the windows that a block calls lost still are. A window is lost if its
 * result is, or the summary that its result names. There may be thousands, but one read of a log
 * vouches for a whole row of lost entries, so a check takes about one read for each segment.
 * Belongs to its loop.
 */
final class LossChecks {
  /** Reads some entries of {@code [from, end)}, or fails with {@link LostEntries}. */
  interface Reader<T> {
    CompletableFuture<List<T>> read(long from, long end);
  }

  private record Row<T>(List<T> intact, long end) {}

  private final Loop loop;
  private final long firstWindow;
  private final Reader<SummaryRef> resultsLog;
  private final Reader<byte[]> summariesLog;

  // For lost windows whose results have been read: their index in the summaries log, less their
  // index in the results log. It never changes, and spares later checks the reading of the results.
  private final RangeMap<Long, Long> offsets = TreeRangeMap.create();

  LossChecks(
      Loop loop, long firstWindow, Reader<SummaryRef> resultsLog, Reader<byte[]> summariesLog) {
    this.loop = loop;
    this.firstWindow = firstWindow;
    this.resultsLog = resultsLog;
    this.summariesLog = summariesLog;
  }

  CompletableFuture<Boolean> areStillLost(List<RangeSummary.Gap> gaps) {
    Check check = new Check();
    for (RangeSummary.Gap gap : gaps) {
      if (gap.lost()) {
        Range<Long> run = Range.closedOpen(gap.from() - firstWindow, gap.to() + 1 - firstWindow);
        check.results.add(run);
        offsets.subRangeMap(run).asMapOfRanges().forEach(check::lookInSummaries);
      }
    }
    return check.next();
  }

  /** For windows that have expired, or whose results may have been lost since they were read. */
  void forget(long fromWindow, long endWindow) {
    offsets.remove(Range.closedOpen(fromWindow - firstWindow, endWindow - firstWindow));
  }

  /** Invariant: a window that is back has its index in one of the two sets. */
  private final class Check {
    private final RangeSet<Long> results = TreeRangeSet.create();
    private final RangeSet<Long> summaries = TreeRangeSet.create();
    private final long deadlineMs = loop.nowMs() + ArchiveWalk.MAX_MS;

    CompletableFuture<Boolean> next() {
      if (!results.isEmpty()) {
        return readOn(resultsLog, results, this::follow);
      }
      if (!summaries.isEmpty()) {
        return readOn(summariesLog, summaries, intact -> completedFuture(false));
      }
      return completedFuture(true);
    }

    private CompletableFuture<Boolean> follow(Row<SummaryRef> row) {
      long index = row.end() - row.intact().size();
      for (SummaryRef ref : row.intact()) {
        if (results.contains(index)) {
          if (ref.place() != SummaryRef.Place.LOG) {
            return completedFuture(false);
          }
          Range<Long> single = Range.closedOpen(index, index + 1);
          offsets.putCoalescing(single, ref.index() - index);
          lookInSummaries(single, ref.index() - index);
        }
        index++;
      }
      return next();
    }

    void lookInSummaries(Range<Long> run, long offset) {
      results.remove(run);
      summaries.add(Range.closedOpen(run.lowerEndpoint() + offset, run.upperEndpoint() + offset));
    }

    /** Reads from the first of the indexes on, and takes out those that prove to be lost. */
    private <T> CompletableFuture<Boolean> readOn(
        Reader<T> log,
        RangeSet<Long> indexes,
        Function<Row<T>, CompletableFuture<Boolean>> ifIntact) {
      if (loop.nowMs() > deadlineMs) {
        return failedFuture(ArchiveWalk.tooSlow());
      }
      Range<Long> span = indexes.span();
      return Retry.within(
              Archive.PATIENCE_MS,
              loop,
              () -> rowOf(log, span.lowerEndpoint(), span.upperEndpoint()))
          .thenComposeAsync(
              row -> {
                if (!row.intact().isEmpty()) {
                  return ifIntact.apply(row);
                }
                indexes.remove(Range.lessThan(row.end()));
                return next();
              },
              loop);
    }
  }

  /** The entries from the first on are either all intact or all lost, up to the row's end. */
  private static <T> CompletableFuture<Row<T>> rowOf(Reader<T> log, long from, long end) {
    return LostEntries.orIfLost(
        log.read(from, end).thenApply(entries -> new Row<>(entries, from + entries.size())),
        lost -> completedFuture(new Row<>(List.of(), lost.end())));
  }
}
