package dev.magpie.cli.backup;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.cli.backup.ResultCopier.Page;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** Checks that a cluster serves what was restored into it, and throws if it does not. */
final class ReadBack {
  private ReadBack() {}

  static void results(ClusterApi cluster, Holdings held, PieceReader pieces)
      throws IOException, InterruptedException {
    for (Range<Long> row : held.covered(Kind.RESULTS).asRanges()) {
      for (long next = row.lowerEndpoint(); next < row.upperEndpoint(); ) {
        Page page = cluster.read(ResultCopier.pageOf(next, row.upperEndpoint()));
        if (page.from() != next
            || !pieces.resultsOf(Range.closedOpen(next, page.end())).equals(page.results())) {
          throw new IOException("the cluster does not give back the results from window " + next);
        }
        next = page.end();
      }
    }
  }

  static void hours(ClusterApi cluster, Holdings held, PieceReader pieces, long firstWindow)
      throws IOException, InterruptedException {
    RangeSet<Long> unseen = held.summarized();
    String advice = "";
    for (Range<Long> hour : WindowSets.hoursOf(unseen, held.windowMs())) {
      try {
        StoredSummary answer = cluster.read(SummaryCopier.summaryOf(hour));
        unseen.removeAll(WindowSets.coveredBy(answer));
        if (!unseen.intersects(hour)) {
          compareEvents(answer, hour, hour.upperEndpoint() > firstWindow, held, pieces);
        } else if (answer.missing().stream()
            .anyMatch(run -> run.reason().equals(Missing.EXPIRED))) {
          advice =
              held.windowMs() > Duration.ofHours(1).toMillis()
                  ? ": with windows of over an hour, it keeps no history of older summaries"
                  : ": they are older than its results_retention allows";
        }
      } catch (Refusal refusal) {
        advice = ": " + refusal.getMessage();
      }
    }
    if (!unseen.isEmpty()) {
      throw new IOException(
          "all else is restored, but the cluster does not give back the summaries of "
              + WindowSets.describe(unseen, held.windowMs())
              + advice);
    }
  }

  /** The hour in which the cluster began has its own events too, and so may have more. */
  private static void compareEvents(
      StoredSummary answer, Range<Long> hour, boolean shared, Holdings held, PieceReader pieces)
      throws IOException {
    long sent = pieces.eventsOf(hour);
    long served =
        SummaryWithViews.fromBytes(Objects.requireNonNull(answer.summary())).summary().events();
    if (shared ? served < sent : served != sent) {
      throw new IOException(
          "the cluster gives %,d events, and not %,d, for %s"
              .formatted(
                  served, sent, WindowSets.describe(ImmutableRangeSet.of(hour), held.windowMs())));
    }
  }
}
