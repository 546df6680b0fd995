package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.WindowSets.minus;
import static dev.magpie.cli.backup.WindowSets.spanOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.backup.Holdings.HourLine;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * The windows of a backup from the new cluster's first on, whose events cannot be restored. A
 * window lacks such events unless a sound result or summary shows that it had none.
 */
final class SharedTime {
  private static final long LATEST_MS = Duration.ofDays(1).toMillis();

  private final BackupFolder backup;
  private final Holdings held;
  private final RangeSet<Long> lacking = TreeRangeSet.create();
  // Those whose late events belong to windows that are not known yet.
  private final RangeSet<Long> unexplained = TreeRangeSet.create();
  private final long end;
  private long events;

  SharedTime(long firstWindow, BackupFolder backup) throws IOException {
    this.backup = backup;
    held = backup.holdings();
    end = backup.span().upperEndpoint();
    RangeSet<Long> shared =
        minus(backup.span(), TreeRangeSet.create(List.of(Range.lessThan(firstWindow))));
    RangeSet<Long> unknown =
        minus(minus(shared, held.covered(Kind.RESULTS)), held.covered(Kind.SUMMARIES));
    for (Range<Long> row : minus(shared, unknown).asRanges()) {
      for (long window = row.lowerEndpoint(); window < row.upperEndpoint(); window++) {
        read(window);
      }
    }
    unexplained.addAll(unknown);
    for (HourLine line : held.history()) {
      if (line.covered().asRanges().stream().anyMatch(unexplained::intersects)) {
        RangeSummary hour = backup.summaryAt(line.file(), line.span().lowerEndpoint());
        if (isIdle(hour)) {
          unknown.removeAll(line.covered());
        }
        explain(line.covered(), hour);
      }
    }
    lacking.addAll(unknown);
    long latest = LATEST_MS / held.windowMs();
    for (Range<Long> row : unexplained.asRanges()) {
      lacking.add(Range.closedOpen(Math.max(0, row.lowerEndpoint() - latest), row.upperEndpoint()));
    }
  }

  private void read(long window) throws IOException {
    boolean needsSummary = true;
    boolean hasResult = held.covered(Kind.RESULTS).contains(window);
    if (hasResult) {
      JsonNode result = backup.resultAt(held.fileOf(Kind.RESULTS, window), window);
      long counted = result.path("events").asLong();
      note(window, counted, counted == 0 && result.path("missing_shards").isEmpty());
      needsSummary = result.path("redated_events").asLong() > 0;
    }
    if (needsSummary && held.covered(Kind.SUMMARIES).contains(window)) {
      RangeSummary summary = backup.summaryAt(held.fileOf(Kind.SUMMARIES, window), window);
      note(window, hasResult ? 0 : summary.events(), isIdle(summary));
      explain(TreeRangeSet.create(List.of(spanOf(window))), summary);
    } else if (needsSummary) {
      unexplained.add(spanOf(window));
    }
  }

  private void note(long window, long counted, boolean idle) {
    events += counted;
    if (!idle) {
      lacking.add(spanOf(window));
    }
  }

  private static boolean isIdle(RangeSummary summary) {
    return summary.events() == 0 && summary.gaps().stream().allMatch(RangeSummary.Gap::whole);
  }

  /** The own windows of their late events lack those too. */
  private void explain(RangeSet<Long> windows, RangeSummary summary) {
    summary
        .lateEvents()
        .late()
        .within(LateEvents.NO_TIME + 1, Long.MAX_VALUE)
        .forEach((own, count) -> lacking.add(spanOf(own)));
    unexplained.removeAll(windows);
  }

  /** At least so many went to the old cluster after the new one had begun. */
  long eventsLeftOut() {
    return events;
  }

  /** The backup's last window still has such events, so later ones may too. */
  boolean isOngoing() {
    return lacking.contains(end - 1);
  }

  /**
   * The windows that lack such events, or those of an earlier change of clusters. If a plan cannot
   * list them all, the closest runs are joined.
   */
  List<Windows> cutShort() {
    RangeSet<Long> all = TreeRangeSet.create(lacking);
    backup.past().stream()
        .flatMap(past -> past.cutShort().stream())
        .forEach(run -> all.add(Range.closedOpen(run.from(), run.to() + 1)));
    if (!all.isEmpty()) {
      all.addAll(
          all.complement().subRangeSet(all.span()).asRanges().stream()
              .sorted(Comparator.comparingLong(gap -> gap.lowerEndpoint() - gap.upperEndpoint()))
              .skip(Plan.MAX_CUT_SHORT - 1)
              .toList());
    }
    return WindowSets.listOf(all);
  }
}
