package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.WindowSets.coveredBy;
import static dev.magpie.cli.backup.WindowSets.minus;
import static dev.magpie.cli.backup.WindowSets.spanOf;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.Holdings.HourLine;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Hours;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;

/**
 * Backs up each summary of an hour or a window that the cluster has and the folder lacks. Those of
 * windows are dropped after a month, once the folder's history covers them.
 */
final class SummaryCopier {
  /** It brought restores too. */
  static final int SUMMARIES_FORMAT = 9;

  /** For how long a new cluster takes a restore by default, and the hour in which it began. */
  private static final long HEIR_MS = Duration.ofDays(30).plusHours(1).toMillis();

  private final ClusterApi cluster;
  private final Fetcher fetcher;
  private final BackupFolder backup;
  private final Activity activity;
  private final long windowMs;
  private final long end;

  /** All windows before {@code end} must be published. */
  SummaryCopier(
      ClusterApi cluster, Fetcher fetcher, BackupFolder backup, Activity activity, long end) {
    this.cluster = cluster;
    this.fetcher = fetcher;
    this.backup = backup;
    this.activity = activity;
    this.windowMs = backup.contents().windowMs();
    this.end = end;
  }

  static ClusterApi.Read<StoredSummary> summaryOf(Range<Long> windows) {
    return node -> Json.read(node.patient().get(pathOf(windows)), StoredSummary.class);
  }

  private static String pathOf(Range<Long> windows) {
    return "/v1/summary?from=" + windows.lowerEndpoint() + "&to=" + (windows.upperEndpoint() - 1);
  }

  /** Does nothing for a cluster before 0.4, which hands out no summaries. */
  void copy() throws IOException, InterruptedException {
    if (Fetcher.ifOffered(cluster, pathOf(spanOf(0)), SUMMARIES_FORMAT).isEmpty()) {
      return;
    }
    ClusterSettings settings = cluster.read(NodeApi::settings);
    backup.setShape(StoredSummary.Shape.of(settings));
    for (Part file : backup.irreplaceable()) {
      backup.mend(file, linesOf(file.run()));
    }

    Hours hours = new Hours(windowMs, 0);
    long oldestHour =
        hours.startOf(
            fetcher.oldest(
                0,
                hours.hourOf(end - 1),
                hour -> isKept(WindowSets.hourOf(hours.startOf(hour), windowMs))));
    long oldestWindow = copyWindows(oldestHour);
    copyHours(oldestHour);
    foldHours(settings);
    dropWindowsBefore(oldestWindow);
  }

  /** Those of a file's lines that the cluster still has. */
  private List<String> linesOf(Run file) {
    return file.eachPiece().stream()
        .flatMap(line -> fetcher.peek(summaryOf(spanOf(line))).map(StoredSummary::summary).stream())
        .map(Base64.getEncoder()::encodeToString)
        .toList();
  }

  private static ClusterApi.Read<Boolean> isKept(Range<Long> windows) {
    return node -> summaryOf(windows).from(node).summary() != null;
  }

  private long oldestWindowFrom(long from) throws IOException, InterruptedException {
    return fetcher.oldest(from, end, window -> isKept(spanOf(window)));
  }

  /** Gives the oldest window whose own summary the cluster keeps. */
  private long copyWindows(long from) throws IOException, InterruptedException {
    Holdings held = backup.holdings();
    long oldest = oldestWindowFrom(from);
    RangeSet<Long> lacking = minus(Range.closedOpen(oldest, end), held.covered(Kind.SUMMARIES));
    try (PartWriter files = new PartWriter(backup, Kind.SUMMARIES)) {
      for (Range<Long> hour : WindowSets.hoursOf(lacking, windowMs)) {
        if (isOldAndIdle(hour)) {
          continue;
        }
        for (Range<Long> row : worthFetching(lacking.subRangeSet(hour), hour, held).asRanges()) {
          for (long window = Math.max(oldest, row.lowerEndpoint());
              window < row.upperEndpoint();
              window = Math.max(oldest, window + 1)) {
            activity.update("Backing up summaries: " + (end - window) + " windows to go");
            Range<Long> one = spanOf(window);
            StoredSummary kept = fetcher.fetch(Kind.SUMMARIES, one, summaryOf(one)).orElse(null);
            if (kept == null) {
              continue;
            }
            if (kept.summary() == null) {
              oldest = oldestWindowFrom(window + 1);
            } else if (!coveredBy(kept).isEmpty() || !held.summarySpans().contains(window)) {
              files.add(one, kept.summary());
            }
          }
        }
      }
    }
    return oldest;
  }

  /** From this window on, a restore sends the summaries singly. */
  private long recentFrom() {
    long window = Math.max(0, end - 1 - SummaryWriter.RETENTION_MS / windowMs);
    return WindowSets.hourOf(window, windowMs).lowerEndpoint();
  }

  /** An idle cluster keeps a month of these. The hour's own summary says all that theirs do. */
  private boolean isOldAndIdle(Range<Long> hour) {
    return hour.upperEndpoint() <= recentFrom()
        && fetcher
            .peek(summaryOf(hour))
            .map(StoredSummary::summary)
            .filter(bytes -> SummaryWithViews.fromBytes(bytes).summary().events() == 0)
            .isPresent();
  }

  /**
   * Those that the cluster has. In an hour that is not missing whole, the others also get a line
   * once, which says why they are missing.
   */
  private RangeSet<Long> worthFetching(RangeSet<Long> lacking, Range<Long> hour, Holdings held) {
    RangeSet<Long> missing =
        fetcher
            .peek(summaryOf(lacking.span()))
            .map(answer -> minus(lacking, coveredBy(answer)))
            .orElse(ImmutableRangeSet.of());
    RangeSet<Long> wanted = minus(lacking, missing);
    if (!wanted.isEmpty() || held.covered(Kind.SUMMARIES).intersects(hour)) {
      wanted.addAll(minus(missing, held.summarySpans()));
    }
    return wanted;
  }

  private long endOfWholeHours() {
    return WindowSets.hourOf(end, windowMs).lowerEndpoint();
  }

  private static ClusterApi.Read<Boolean> hasBegunBy(long window) {
    return node ->
        summaryOf(spanOf(window)).from(node).missing().stream()
            .noneMatch(run -> run.reason().equals(Missing.BEFORE_FIRST));
  }

  private void copyHours(long oldestHour) throws IOException, InterruptedException {
    Holdings held = backup.holdings();
    long secondHour = WindowSets.hourOf(oldestHour, windowMs).upperEndpoint();
    long from =
        fetcher.oldest(
            oldestHour, Math.min(secondHour, endOfWholeHours()), SummaryCopier::hasBegunBy);
    Range<Long> all = Range.closedOpen(from, endOfWholeHours());
    RangeSet<Long> lacking = minus(all, held.covered(Kind.HISTORY));
    try (PartWriter files = new PartWriter(backup, Kind.HISTORY)) {
      for (Range<Long> whole : WindowSets.hoursOf(lacking, windowMs)) {
        Range<Long> hour = whole.intersection(all);
        activity.update("Backing up history: " + (end - hour.lowerEndpoint()) + " windows to go");
        StoredSummary kept = fetcher.fetch(Kind.HISTORY, hour, summaryOf(hour)).orElse(null);
        if (kept != null && kept.summary() != null && isNews(coveredBy(kept), hour, held)) {
          files.add(Range.closedOpen(kept.from(), kept.to() + 1), kept.summary());
        }
      }
    }
  }

  private static boolean isNews(RangeSet<Long> covered, Range<Long> hour, Holdings held) {
    return !held.covered(Kind.HISTORY).enclosesAll(covered)
        && held.hourLinesAt(hour.lowerEndpoint()).stream()
            .noneMatch(line -> line.covered().enclosesAll(covered));
  }

  /** Adds to the history what the folder has of an hour, but the cluster has no longer. */
  private void foldHours(ClusterSettings settings) throws IOException {
    Holdings held = backup.holdings();
    PieceReader pieces = new PieceReader(backup, held, Context.foldSettings(settings));
    RangeSet<Long> summarized = held.summarized();
    try (PartWriter files = new PartWriter(backup, Kind.HISTORY)) {
      for (Range<Long> span : held.hourSpans()) {
        if (span.upperEndpoint() <= endOfWholeHours()
            && isNews(summarized.subRangeSet(span), span, held)) {
          files.add(span, pieces.ofHour(span).toBytes());
        }
      }
    }
  }

  /**
   * The last 25 hours with events, and the idle ones between them. It is empty, and at 0, if the
   * history has no event.
   */
  private Range<Long> lastTraffic() throws IOException {
    long from = 0;
    long to = 0;
    for (HourLine line : Lists.reverse(backup.holdings().history())) {
      Range<Long> span = line.span();
      if (span.upperEndpoint() <= from) {
        break;
      }
      boolean idle = backup.summaryAt(line.file(), span.lowerEndpoint()).events() == 0;
      if (to == 0 && !idle) {
        to = span.upperEndpoint();
        from = to - SummaryWriter.RETENTION_MS / windowMs;
      } else if (to > 0 && idle) {
        from -= span.upperEndpoint() - span.lowerEndpoint();
      }
    }
    return Range.closedOpen(from, to);
  }

  /**
   * An heir may have begun in any hour, and needs the single windows of that one, since an hour's
   * summary cannot be split. So they stay for as long as it can take a restore, and the last 25
   * hours with events for good. Idle hours after those are of no such use.
   */
  private void dropWindowsBefore(long oldestInCluster) throws IOException {
    Range<Long> traffic = lastTraffic();
    long neededFrom =
        Math.min(oldestInCluster, Math.min(traffic.lowerEndpoint(), end - HEIR_MS / windowMs));
    RangeSet<Long> history = backup.holdings().covered(Kind.HISTORY);
    backup.removeIf(
        (file, covered) ->
            file.run().kind() == Kind.SUMMARIES
                && file.run().end()
                    <= (file.run().from() >= traffic.upperEndpoint() ? recentFrom() : neededFrom)
                && history.enclosesAll(covered));
  }
}
