package dev.magpie.server.history.rollup;

import dev.magpie.summary.LateEvents.Strays;
import dev.magpie.summary.RangeSummary.Run;

/**
 * Redated events of which only this is known: they count somewhere here, and belong somewhere
 * there.
 */
record Drift(Kind kind, Run countsIn, Strays own, boolean maySample) {
  /** A summary speaks for its own sampled spans. */
  Drift(Kind kind, Run countsIn, Strays own) {
    this(kind, countsIn, own, false);
  }

  enum Kind {
    LATE,

    EARLY,
    /** Late, by a day at most as far as anyone can tell. */
    UNRECORDED
  }

  long events() {
    return own.events();
  }

  boolean isLate() {
    return kind != Kind.EARLY;
  }

  boolean mayBelongTo(Run range) {
    return own.mayLieIn(range.from(), range.to());
  }

  private boolean belongsTo(Run range) {
    return range.from() <= own.from() && own.to() <= range.to();
  }

  /** Whether some may belong to the range, and count after it. */
  boolean mayCountAfter(Run range) {
    return isLate() && countsIn.to() > range.to() && mayBelongTo(range);
  }

  /** Whether some may belong to the range, and count before it. */
  boolean mayCountBefore(Run range) {
    return !isLate() && countsIn.from() < range.from() && mayBelongTo(range);
  }

  /** Whether some may count in the range, and belong outside it. */
  boolean mayBeForeignTo(Run range) {
    return mayCountIn(range) && !belongsTo(range);
  }

  boolean mayCountIn(Run range) {
    return countsIn.from() <= range.to() && range.from() <= countsIn.to();
  }

  /** Whether some may belong to the range and others not, which shorter summaries could tell. */
  boolean blursEdgeOf(Run range) {
    // An unrecorded one reaches a day back from any summary, so none shorter than that tells more.
    boolean mayNarrow =
        kind != Kind.UNRECORDED || countsIn.to() - countsIn.from() > countsIn.from() - own.from();
    return mayNarrow && mayBelongTo(range) && !belongsTo(range);
  }
}
