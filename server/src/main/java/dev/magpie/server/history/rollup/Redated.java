package dev.magpie.server.history.rollup;

import dev.magpie.summary.Blame;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.LateEvents.Strays;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one stored range holds of other windows' events.
 *
 * @param held only what it says of windows outside the range
 * @param drifts the redated events that are not counted by their own window
 * @param gaps nothing is known of what counts there
 * @param sampled its sampled spans. Nothing says whether those are the redated ones
 */
record Redated(
    Run windows,
    LateEvents held,
    List<Drift> drifts,
    List<Gap> gaps,
    long sampled,
    Blame samplers) {
  static Redated of(RangeSummary summary, long horizon) {
    Run windows = new Run(summary.from(), summary.to());
    LateEvents all = summary.lateEvents();
    // Releases before 0.6 kept only their number.
    Strays unrecorded =
        new Strays(summary.redated() - all.events(), summary.from() - horizon, summary.to() - 1);
    return new Redated(
        windows,
        all.withoutOwnWindows(summary.from()),
        Stream.of(
                new Drift(Drift.Kind.LATE, windows, all.tooLate()),
                new Drift(Drift.Kind.EARLY, windows, all.early()),
                new Drift(Drift.Kind.UNRECORDED, windows, unrecorded))
            .filter(drift -> drift.events() > 0)
            .toList(),
        summary.gaps(),
        summary.sampled(),
        summary.doubts().sampled());
  }

  /**
   * At most so many of its sampled spans belong to other windows in that range. No source stands
   * for all.
   */
  long sampledOf(Run range, Set<String> sources) {
    if (samplers.within(sampled, sources) == 0) {
      return 0;
    }
    long strays =
        drifts.stream().filter(drift -> drift.mayBelongTo(range)).mapToLong(Drift::events).sum();
    return Math.min(sampled, strays + held.late().within(range.from(), range.to()).total());
  }

  /** Whether its children may tell better how many of its drifts' events belong to that range. */
  boolean blursEdgeOf(Run range) {
    return drifts.stream().anyMatch(drift -> drift.blursEdgeOf(range));
  }

  long heapBytes() {
    return 300
        + samplers.heapBytes()
        + held.heapBytes()
        + 120L * drifts.size()
        + 128L * gaps.size();
  }
}
