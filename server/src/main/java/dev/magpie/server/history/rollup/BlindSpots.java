package dev.magpie.server.history.rollup;

import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which windows may hide any number of an earlier range's late events.
 *
 * <p>A gap or a restore's mark hides those of the day before it. A window that lacks shards hides
 * those of any time while it is recent, since its events are saved here and may be very late.
 *
 * @param horizon a day, in windows
 * @param restored the windows that lack what only the cluster before a restore has counted
 * @param recentFrom one to two days ago. It moves once a day, so that known answers stay good
 */
record BlindSpots(long horizon, List<Run> restored, long recentFrom) {
  static BlindSpots of(long horizon, List<Run> restored, long latest) {
    return new BlindSpots(horizon, restored, (Math.floorDiv(latest, horizon) - 1) * horizon);
  }

  /** Those of these gaps and of the restore's marks that lie after a range's last window. */
  List<Run> after(long last, List<Gap> gaps) {
    Stream<Run> hiding =
        gaps.stream()
            .filter(gap -> gap.from() <= last + horizon || (!gap.whole() && gap.to() >= recentFrom))
            .map(gap -> new Run(gap.from(), gap.to()));
    Stream<Run> marked = restored.stream().filter(run -> run.from() <= last + horizon);
    return RangeSummary.union(
        RangeSummary.within(Stream.concat(hiding, marked).toList(), last + 1, Long.MAX_VALUE));
  }

  long heapBytes() {
    return 40L * restored.size();
  }
}
