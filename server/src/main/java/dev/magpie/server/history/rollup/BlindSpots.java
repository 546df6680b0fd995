package dev.magpie.server.history.rollup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which windows may hide any number of an earlier range's late events.
 *
 * <p>A gap or a restore's mark hides those of the day before it. A window that lacks shards hides
 * those of any time while it is recent, since its events are saved here and may be very late. Once
 * it has been examined, it hides just what was found.
 *
 * @param horizon a day, in windows
 * @param restored the windows that lack what only the cluster before a restore has counted
 * @param examined see {@link ExaminedWindows}
 * @param recentFrom one to two days ago. It moves once a day, so that known answers stay good
 */
record BlindSpots(long horizon, List<Run> restored, List<Drift> examined, long recentFrom) {
  static BlindSpots of(long horizon, List<Run> restored, List<Drift> examined, long latest) {
    return new BlindSpots(
        horizon, restored, examined, (Math.floorDiv(latest, horizon) - 1) * horizon);
  }

  /** The late events that examined windows have left out. */
  List<Drift> drifts() {
    return examined.stream().filter(drift -> drift.events() > 0).toList();
  }

  /** What is left of the gaps without the examined windows. */
  List<Gap> unexamined(List<Gap> gaps) {
    if (gaps.isEmpty() || examined.isEmpty()) {
      return gaps;
    }
    RangeSet<Long> left = TreeRangeSet.create(List.of(Range.<Long>all()));
    examined.forEach(
        one -> left.remove(Range.closedOpen(one.countsIn().from(), one.countsIn().to() + 1)));
    return gaps.stream()
        .flatMap(
            gap ->
                gap.whole()
                    ? Stream.of(gap)
                    : left
                        .subRangeSet(Range.closedOpen(gap.from(), gap.to() + 1))
                        .asRanges()
                        .stream()
                        .map(
                            run ->
                                new Gap(
                                    run.lowerEndpoint(), run.upperEndpoint() - 1, gap.shards())))
        .toList();
  }

  /**
   * Those of these {@link #unexamined} gaps and of the restore's marks that lie after a range's
   * last window.
   */
  List<Run> after(long last, List<Gap> gaps) {
    Stream<Run> hiding =
        gaps.stream()
            .filter(gap -> gap.from() <= last + horizon || (!gap.whole() && gap.to() >= recentFrom))
            .map(gap -> new Run(gap.from(), gap.to()));
    Stream<Run> marked = restored.stream().filter(run -> run.from() <= last + horizon);
    return RangeSummary.union(
        RangeSummary.within(Stream.concat(hiding, marked).toList(), last + 1, Long.MAX_VALUE));
  }

  /** The recent partial windows in the day before a range, which may hide its early events. */
  List<Run> before(long first, List<Gap> gaps) {
    return RangeSummary.within(
        unexamined(gaps).stream()
            .filter(gap -> !gap.whole())
            .map(gap -> new Run(gap.from(), gap.to()))
            .toList(),
        Math.max(recentFrom, first - horizon),
        first - 1);
  }

  long heapBytes() {
    return 40L * restored.size() + 120L * examined.size();
  }
}
