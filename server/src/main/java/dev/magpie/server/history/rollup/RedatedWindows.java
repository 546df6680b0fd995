package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The windows outside a range in which events with their own time in it count, as the summaries
 * tell. A query or a replay need read no others.
 *
 * @param windows in order. Some may hold none
 * @param leftOut the late events in further windows, by their own window
 * @param exact false if further windows may hold any
 * @param unsearched this node cannot tell which later windows are published
 */
public record RedatedWindows(
    List<Run> windows, WindowTally leftOut, boolean exact, boolean unsearched) {
  public static final RedatedWindows UNKNOWN =
      new RedatedWindows(List.of(), WindowTally.NONE, false, false);

  static final RedatedWindows UNSEARCHED =
      new RedatedWindows(List.of(), WindowTally.NONE, false, true);

  /** For want of the summaries, the events themselves must tell. */
  static RedatedWindows anyOf(WindowRuns... spans) {
    return new RedatedWindows(
        RangeSummary.union(
            Stream.of(spans)
                .filter(span -> span.from() <= span.to())
                .map(span -> new Run(span.from(), span.to()))
                .toList()),
        WindowTally.NONE,
        true,
        false);
  }

  /** From the first of these windows or the range's, to the last. */
  public Windows spanWith(Windows range) {
    return windows.isEmpty()
        ? range
        : new Windows(
            Math.min(range.from(), windows.get(0).from()),
            Math.max(range.to(), windows.get(windows.size() - 1).to()));
  }

  /** Narrows long parts down to the windows that hold some. Belongs to the archive's loop. */
  static final class Search {
    /** Each takes up to eight reads, or a few dozen for an hour. */
    private static final int MAX_SPLITS = 48;

    /** So that a short range gets the backlog that several senders have sent one by one. */
    private static final int EXTRA_WINDOWS = 16;

    private final long from;
    private final long to;
    private final long lastExact;
    private final boolean findsAll;
    private final Hours hours;
    private final Predicate<FixedRange> canSplit;
    private final List<Run> windows = new ArrayList<>();
    private WindowTally leftOut = WindowTally.NONE;
    private boolean exact = true;
    private int splits;
    private long windowsLeft;

    /**
     * @param findsAll also early events, and all windows of which nothing is recorded. Otherwise it
     *     gives hardly more windows than the range has, so that a query's work at most doubles
     */
    Search(long from, long to, boolean findsAll, Hours hours, Predicate<FixedRange> canSplit) {
      this.canSplit = canSplit;
      this.from = from;
      this.to = to;
      this.lastExact = to + LateEvents.horizonOf(hours.windowMs());
      this.findsAll = findsAll;
      this.hours = hours;
      this.windowsLeft = findsAll ? Long.MAX_VALUE : to - from + 1 + EXTRA_WINDOWS;
    }

    /** The span must lie outside the range, and not before the cluster's first window. */
    CompletableFuture<Void> through(WindowRuns span, ArchiveWalk walk) {
      if (findsAll) {
        span.expired().forEach(windows::add);
      } else {
        exact &= span.firstExpired() > lastExact;
      }
      return walk.visitRedated(span.parts(hours), this::mustSplit);
    }

    private boolean mustSplit(FixedRange part, LateEvents held) {
      WindowTally late = held.late().within(from, to);
      boolean holdsSome =
          late.total() > 0
              || held.tooLate().mayLieIn(from, to)
              || (findsAll
                  && (held.early().mayLieIn(from, to)
                      || held.firstUnrecorded() != LateEvents.NO_WINDOW));
      long length = part.end() - part.start();
      if (holdsSome && length > 1 && canSplit.test(part) && splits++ < MAX_SPLITS) {
        return true;
      }

      long first = hours.firstWindow() + part.start();
      if (holdsSome && length <= windowsLeft) {
        windowsLeft -= length;
        windows.add(new Run(first, first + length - 1));
      } else {
        leftOut = leftOut.plus(late);
        exact &= !holdsSome && held.firstUnrecorded() > lastExact;
      }
      return false;
    }

    RedatedWindows found() {
      return new RedatedWindows(RangeSummary.union(windows), leftOut, exact, false);
    }
  }
}
