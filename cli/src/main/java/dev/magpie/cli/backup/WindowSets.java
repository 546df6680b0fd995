package dev.magpie.cli.backup;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.history.rollup.Hours;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Sets of windows. Every range includes its lower end and excludes its upper one. */
final class WindowSets {
  private WindowSets() {}

  static Range<Long> spanOf(Run run) {
    return Range.closedOpen(run.from(), run.end());
  }

  static Range<Long> spanOf(long window) {
    return Range.closedOpen(window, window + 1);
  }

  static RangeSet<Long> minus(Range<Long> windows, RangeSet<Long> others) {
    return minus(ImmutableRangeSet.of(windows), others);
  }

  static RangeSet<Long> minus(RangeSet<Long> windows, RangeSet<Long> others) {
    RangeSet<Long> rest = TreeRangeSet.create(windows);
    windows.asRanges().forEach(range -> rest.removeAll(others.subRangeSet(range)));
    return rest;
  }

  static long sizeOf(RangeSet<Long> windows) {
    return windows.asRanges().stream()
        .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }

  /** The windows whose events are in a cluster's answer. */
  static RangeSet<Long> coveredBy(StoredSummary answer) {
    RangeSet<Long> covered = TreeRangeSet.create();
    covered.add(Range.closedOpen(answer.from(), answer.to() + 1));
    answer.missing().stream()
        .filter(Missing::whole)
        .forEach(run -> covered.remove(Range.closedOpen(run.from(), run.to() + 1)));
    return covered;
  }

  /** All the windows of the UTC hour in which this one begins. */
  static Range<Long> hourOf(long window, long windowMs) {
    Hours hours = new Hours(windowMs, 0);
    long hour = hours.hourOf(window);
    return Range.closedOpen(hours.startOf(hour), hours.startOf(hour + 1));
  }

  /** Each whole hour that has one of these windows, in order. */
  static List<Range<Long>> hoursOf(RangeSet<Long> windows, long windowMs) {
    List<Range<Long>> hours = new ArrayList<>();
    long next = 0;
    for (Range<Long> range : windows.asRanges()) {
      for (next = Math.max(next, range.lowerEndpoint()); next < range.upperEndpoint(); ) {
        Range<Long> hour = hourOf(next, windowMs);
        hours.add(hour);
        next = hour.upperEndpoint();
      }
    }
    return hours;
  }

  static List<Windows> listOf(RangeSet<Long> windows) {
    return windows.asRanges().stream()
        .map(range -> new Windows(range.lowerEndpoint(), range.upperEndpoint() - 1))
        .toList();
  }

  static String describe(RangeSet<Long> windows, long windowMs) {
    return String.join(", ", listOf(windows).stream().map(run -> describe(run, windowMs)).toList());
  }

  static String describe(Windows run, long windowMs) {
    return "%s to %s (windows %d to %d)"
        .formatted(
            Instant.ofEpochMilli(run.from() * windowMs),
            Instant.ofEpochMilli((run.to() + 1) * windowMs),
            run.from(),
            run.to());
  }
}
