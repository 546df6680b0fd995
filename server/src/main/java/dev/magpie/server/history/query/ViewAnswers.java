package dev.magpie.server.history.query;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.SloStatus;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.WindowRuns;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.view.Breakdown;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Gives what a view has counted the shapes of the API. */
public final class ViewAnswers {
  private ViewAnswers() {}

  /** What a scan records of the events that have passed its filter. */
  static View scanned(List<String> by) {
    return View.of(new Selection(by, Map.of())).withRows(BreakdownQuestion.MAX_ROWS);
  }

  static BreakdownAnswer.Table ofScan(
      BreakdownQuestion question,
      RangeFacts range,
      ViewSummaries found,
      LatencyQuestion latencies,
      LongConsumer room) {
    // The scan knows its gaps. Its parts are filed under any windows, also outside the range.
    View view = scanned(question.by());
    room.accept(bytesToAnswer(found, view, latencies));
    Breakdown rows =
        ViewSummaries.breakdownOf(
            List.of(new ViewSummaries.Asked(found, view, view.selection())),
            range.doubtfulEvents(),
            qsOf(latencies));
    // It has recorded only events that belong in a row, so their number is exact.
    long events =
        found.breakdown(view, Selection.of(), Long.MIN_VALUE, Long.MAX_VALUE).events().lower();
    return tableOf(question.by(), rows, latencies).top(question.top()).among(events, 0);
  }

  /** Tells the room what an answer from these will take. It may throw a refusal. */
  public static void makeRoom(LongConsumer room, List<Share> shares, LatencyQuestion latencies) {
    room.accept(
        shares.stream().mapToLong(one -> bytesToAnswer(one.rows(), one.view(), latencies)).sum());
  }

  private static long bytesToAnswer(ViewSummaries kept, View view, LatencyQuestion latencies) {
    return kept.decodedSize(view, latencies.quantiles().size()).withAnswer();
  }

  /** The shares must fit, and make up the range in order. The answer names the source. */
  public static Viewed ofShares(
      RangeFacts range,
      int allShards,
      Viewed.Source source,
      Selection asked,
      List<Share> shares,
      LatencyQuestion latencies) {
    Breakdown rows =
        ViewSummaries.breakdownOf(
            shares.stream().map(one -> one.asked(asked)).toList(),
            range.doubtfulEvents(),
            qsOf(latencies));
    List<Missing> gaps =
        range.unexplained(shares.stream().flatMap(one -> one.gaps().stream()).toList(), allShards);
    return new Viewed(
        source,
        asked,
        range.ofView(gaps, !asked.where().isEmpty()).judgedBy(rows.events().lower()),
        tableOf(asked.by(), rows, latencies),
        boundsOf(rows.failedEvents()));
  }

  public static Selection selectionOf(BreakdownQuestion question) {
    return new Selection(question.by(), question.filter().conditions());
  }

  /** Of an objective's view, for all its events or for a listed merchant. That may be empty. */
  public static SloStatus.Counts countsOf(
      ViewSummaries kept, View view, String merchant, long from, long to) {
    return countsOf(kept, view, Long.MIN_VALUE, merchant, from, to);
  }

  /** The same for an objective whose first window is {@code since}. */
  public static SloStatus.Counts countsOf(
      ViewSummaries kept, View view, long since, String merchant, long from, long to) {
    Selection all = new Selection(List.of(), view.selection().where());
    Breakdown found =
        kept.breakdown(
            view,
            merchant.isEmpty() ? all : all.where(Selection.MERCHANT, Set.of(merchant)),
            from,
            to);
    Breakdown.Row row = found.rows().isEmpty() ? null : found.rows().get(0);
    List<Missing> gaps = missingIn(kept, view, since, from, to);
    return row == null
        ? new SloStatus.Counts(0, 0, 0, 0, gaps)
        : new SloStatus.Counts(
            row.events().lower(),
            row.badEvents(),
            row.slowEvents(),
            row.failedEvents().lower(),
            gaps);
  }

  /**
   * A view lacks whole windows for three reasons: before its first, between, and not yet folded.
   */
  static List<Missing> missingIn(ViewSummaries kept, View view, long since, long from, long to) {
    RangeSet<Long> unfolded = TreeRangeSet.create(Set.of(Range.atLeast(kept.unfoldedFrom(view))));
    kept.owed().forEach(run -> unfolded.add(Range.closedOpen(run.from(), run.to() + 1)));
    List<Missing> missing = new ArrayList<>();
    for (Gap gap : kept.gapsOf(view, from, to)) {
      String reason = WindowRuns.reasonOf(gap);
      long end = gap.to() + 1;
      long next = gap.whole() ? Longs.constrainToRange(since, gap.from(), end) : gap.from();
      missing.add(new Missing(gap.from(), next - 1, Missing.BEFORE_FIRST, List.of()));
      for (Range<Long> run :
          unfolded.subRangeSet(Range.closedOpen(next, gap.whole() ? end : next)).asRanges()) {
        missing.add(new Missing(next, run.lowerEndpoint() - 1, reason, List.of()));
        next = run.upperEndpoint();
        missing.add(new Missing(run.lowerEndpoint(), next - 1, Missing.NOT_FOLDED, List.of()));
      }
      missing.add(new Missing(next, gap.to(), reason, gap.shards().stream().boxed().toList()));
    }
    return missing.stream().filter(run -> run.from() <= run.to()).toList();
  }

  private static double[] qsOf(LatencyQuestion latencies) {
    return latencies.quantiles().stream().mapToDouble(q -> q).toArray();
  }

  private static BreakdownAnswer.Table tableOf(
      List<String> by, Breakdown found, LatencyQuestion latencies) {
    double[] qs = qsOf(latencies);
    List<BreakdownAnswer.Row> rows = found.rows().stream().map(row -> rowOf(row, qs)).toList();
    return new BreakdownAnswer.Table(by, boundsOf(found.events()), rows, found.unlistedUpper());
  }

  private static BreakdownAnswer.Row rowOf(Breakdown.Row row, double[] qs) {
    return new BreakdownAnswer.Row(
        row.labels(),
        boundsOf(row.events()),
        boundsOf(row.failedEvents()),
        IntStream.range(0, qs.length)
            .mapToObj(i -> Results.percentileOf(qs[i], row.percentiles().get(i)))
            .toList(),
        row.amounts().stream()
            .map(one -> new Amounts(one.unit(), sumOf(one.sum()), sumOf(one.failedSum())))
            .toList(),
        row.unlistedUnitUpper());
  }

  private static Bounds boundsOf(CountBounds count) {
    return new Bounds(count.lower(), count.upper());
  }

  private static Amounts.Sum sumOf(Breakdown.SumBounds sum) {
    return new Amounts.Sum(sum.lower(), sum.upper());
  }
}
