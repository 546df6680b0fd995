package dev.magpie.server.history.rollup;

import dev.magpie.server.group.window.RedatedPart;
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
 * What one stored range, or a group's part of an unpublished window, holds of other windows'
 * events.
 *
 * @param held only what it says of windows outside the range
 * @param drifts the redated events that are not counted by their own window
 * @param senders the sources of all its redated events
 * @param gaps nothing is known of what counts there
 * @param sampled its sampled spans. Nothing says whether those are the redated ones
 */
record Redated(
    Run windows,
    LateEvents held,
    List<Drift> drifts,
    Blame senders,
    List<Gap> gaps,
    long sampled,
    Blame samplers) {
  static Redated of(RangeSummary summary, long horizon) {
    return of(
        new Run(summary.from(), summary.to()),
        summary.redated(),
        summary.lateEvents(),
        summary.doubts().redated(),
        summary.gaps(),
        summary.sampled(),
        summary.doubts().sampled(),
        horizon);
  }

  static Redated of(RedatedPart part, long horizon) {
    Run window = new Run(part.window(), part.window());
    return of(
        window,
        part.events(),
        part.late(),
        part.senders(),
        List.of(),
        part.sampled(),
        part.samplers(),
        horizon);
  }

  static Redated unknown(Gap gap) {
    return new Redated(
        new Run(gap.from(), gap.to()),
        LateEvents.NONE,
        List.of(),
        Blame.NONE,
        List.of(gap),
        0,
        Blame.NONE);
  }

  private static Redated of(
      Run windows,
      long events,
      LateEvents all,
      Blame senders,
      List<Gap> gaps,
      long sampled,
      Blame samplers,
      long horizon) {
    // Releases before 0.6 kept only their number.
    Strays unrecorded =
        new Strays(events - all.events(), windows.from() - horizon, windows.to() - 1);
    return new Redated(
        windows,
        all.withoutOwnWindows(windows.from()),
        Stream.of(
                new Drift(Drift.Kind.LATE, windows, all.tooLate()),
                new Drift(Drift.Kind.EARLY, windows, all.early()),
                new Drift(Drift.Kind.UNRECORDED, windows, unrecorded))
            .filter(drift -> drift.events() > 0)
            .toList(),
        // Format 11 names no sources.
        senders.count() == events ? senders : Blame.of(events, List.of("")),
        gaps,
        sampled,
        samplers);
  }

  /** Whether none of its redated events is of these sources. No source stands for all. */
  boolean spares(Set<String> sources) {
    return !sources.isEmpty() && senders.clears(sources, senders.count());
  }

  /** For an answer that takes only the events of these sources. */
  Redated concerning(Set<String> sources) {
    return spares(sources)
        ? new Redated(windows, LateEvents.NONE, List.of(), Blame.NONE, gaps, sampled, samplers)
        : this;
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

  /** At most so many of its events belong outside that range, in which it lies. */
  long foreignTo(Run range) {
    return held.late().within(Long.MIN_VALUE, range.from() - 1).total()
        + drifts.stream().filter(one -> one.mayBeForeignTo(range)).mapToLong(Drift::events).sum();
  }

  /** For an unpublished part. One that is unknown may hold anything, whatever is published. */
  boolean isAfter(long window) {
    return windows.from() > window || !gaps.isEmpty();
  }

  /** Whether its children may tell better how many of its drifts' events belong to that range. */
  boolean blursEdgeOf(Run range) {
    return drifts.stream().anyMatch(drift -> drift.blursEdgeOf(range));
  }

  long heapBytes() {
    return 300
        + senders.heapBytes()
        + samplers.heapBytes()
        + held.heapBytes()
        + 120L * drifts.size()
        + 128L * gaps.size();
  }
}
