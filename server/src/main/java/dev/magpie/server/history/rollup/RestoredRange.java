package dev.magpie.server.history.rollup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Windows before the cluster's first, whose summaries come from a restored backup. */
record RestoredRange(long start, long end) implements FixedRange {
  /** Cuts {@code [start, end)} into ranges. Given the start of one, the function gives its end. */
  static List<RestoredRange> cut(long start, long end, LongUnaryOperator endFrom) {
    List<RestoredRange> ranges = new ArrayList<>();
    for (long next = start; next < end; ) {
      RestoredRange range = new RestoredRange(next, Math.min(end, endFrom.applyAsLong(next)));
      ranges.add(range);
      next = range.end;
    }
    return ranges;
  }
}
