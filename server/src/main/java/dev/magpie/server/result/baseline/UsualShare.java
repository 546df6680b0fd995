package dev.magpie.server.result.baseline;

import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.summary.latency.CountBounds;

/**
 * What a merchant or a label usually has of so many events in a window. It surges only if it does
 * both by itself and beside all the others.
 *
 * @param mayBegin whether the averages are good enough for a surge to begin
 */
record UsualShare(Average share, Average total, boolean mayBegin) {
  // Multiples of the usual count.
  private static final double SURGE_BEGINS = 3;
  private static final double SURGE_LASTS = 2;

  /** A surge begins only if it would with the whole backlog taken from this one. */
  Verdict judgeSurge(
      String kind,
      String name,
      CountBounds count,
      long events,
      WindowQuality quality,
      ChangeList changes) {
    double now = (double) count.lower();
    double own = quality.ownAmong(now);
    double others = (double) (events - count.lower());
    double expected = mostExpected(share.value(), others);
    double missing = quality.missingFrom(others, (1 - share.value()) * total.value());
    return changes.judge(
        kind,
        name,
        share.value() * total.value(),
        now,
        now > SURGE_LASTS * expected,
        () ->
            (double) count.upper() + missing
                > SURGE_LASTS * mostExpected(share.value(), quality.ownAmong(others)),
        () ->
            mayBegin
                && own >= SURGE_BEGINS * expected
                && share.rulesOut(own / events)
                && Chance.isTooMany(
                    own,
                    1 + mostExpected(Chance.highestLikely(share.value(), share.weight()), others)));
  }

  private double mostExpected(double share, double others) {
    return Math.max(share * total.value(), beside(share, others));
  }

  /** The count that has this share beside so many events of others. */
  static double beside(double share, double others) {
    return others * share / Math.max(1 - share, Float.MIN_NORMAL);
  }
}
