package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.LateEvents.Strays;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The windows outside a range in which events with their own time in it count, as the summaries
 * tell. A query or a replay need read no others.
 *
 * @param windows in order. Some may hold none
 * @param leftOut the late events in further windows, by their own window
 * @param strays at most so many more lie in further windows, and may belong to the range
 * @param straysIn those windows
 * @param hiding further windows that may hold any number
 * @param early the early events in {@code windows}, or null if the summaries could not be read
 * @param unsearched this node cannot tell which later windows are published
 */
public record RedatedWindows(
    List<Run> windows,
    WindowTally leftOut,
    long strays,
    List<Run> straysIn,
    List<Run> hiding,
    @Nullable List<Drift> early,
    boolean unsearched) {
  /** For a reader that goes by the windows in which events count. */
  public static final RedatedWindows NONE = anyOf(List.of());

  static final RedatedWindows UNSEARCHED =
      new RedatedWindows(List.of(), WindowTally.NONE, 0, List.of(), List.of(), List.of(), true);

  /** For want of the summaries, the events themselves must tell. */
  static RedatedWindows anyOf(List<Run> hiding, WindowRuns... spans) {
    return new RedatedWindows(
        RangeSummary.union(
            Stream.of(spans)
                .filter(span -> span.from() <= span.to())
                .map(span -> new Run(span.from(), span.to()))
                .toList()),
        WindowTally.NONE,
        0,
        List.of(),
        hiding,
        null,
        false);
  }

  /** Whether no further window may hold any. */
  public boolean exact() {
    return !unsearched && leftOut.total() + strays == 0 && hiding.isEmpty();
  }

  /** The early events that may count before this window, with the windows that they belong to. */
  public List<Strays> earlyBefore(long window) {
    if (early == null) {
      return windows.isEmpty() || windows.get(0).from() >= window
          ? List.of()
          : List.of(new Strays(0, Long.MIN_VALUE, Long.MAX_VALUE));
    }
    return early.stream()
        .filter(drift -> drift.countsIn().from() < window)
        .map(Drift::own)
        .toList();
  }

  /** For a reader that cannot say what it lacks, and has no events from before this window. */
  public void refuseIfExpired(long oldestKept) {
    if (!earlyBefore(oldestKept).isEmpty()) {
      throw early == null
          ? Refusal.unavailable(
              "the summaries that tell where the range's events count cannot be read")
          : new Refusal(
              Refusal.EXPIRED,
              "from",
              "events of this time came early, and count in windows that have expired");
    }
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
    private final BlindSpots blind;
    private final boolean findsAll;
    private final Hours hours;
    private final Predicate<FixedRange> canSplit;
    private final List<Run> windows = new ArrayList<>();
    private WindowTally leftOut = WindowTally.NONE;
    private final List<Drift> strays = new ArrayList<>();
    private final List<Drift> early = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private int splits;
    private long windowsLeft;

    /**
     * @param findsAll also early events, and all windows of which nothing is recorded. Otherwise it
     *     gives hardly more windows than the range has, so that a query's work at most doubles
     */
    Search(
        long from,
        long to,
        boolean findsAll,
        Hours hours,
        BlindSpots blind,
        Predicate<FixedRange> canSplit) {
      this.canSplit = canSplit;
      this.from = from;
      this.to = to;
      this.blind = blind;
      this.findsAll = findsAll;
      this.hours = hours;
      this.windowsLeft = findsAll ? Long.MAX_VALUE : to - from + 1 + EXTRA_WINDOWS;
    }

    /** The span must lie outside the range, and not before the cluster's first window. */
    CompletableFuture<Void> through(WindowRuns span, ArchiveWalk walk) {
      if (findsAll) {
        span.expired().forEach(windows::add);
      } else {
        gaps.addAll(span.expiredGaps());
      }
      return walk.visitRedated(span.parts(hours), this::mustSplit);
    }

    private boolean mustSplit(FixedRange part, Redated found) {
      WindowTally late = found.held().late().within(from, to);
      List<Drift> drifts =
          Stream.concat(
                  found.drifts().stream(),
                  blind.drifts().stream().filter(drift -> drift.mayCountIn(found.windows())))
              .filter(drift -> drift.mayBelongTo(new Run(from, to)) && (findsAll || drift.isLate()))
              .toList();
      boolean holdsSome =
          late.total() > 0
              || !drifts.isEmpty()
              || (findsAll && found.held().firstUnrecorded() != LateEvents.NO_WINDOW);
      long length = part.end() - part.start();
      if (holdsSome && length > 1 && canSplit.test(part) && splits++ < MAX_SPLITS) {
        return true;
      }

      if (holdsSome && length <= windowsLeft) {
        windowsLeft -= length;
        windows.add(found.windows());
        drifts.stream().filter(drift -> !drift.isLate()).forEach(early::add);
      } else {
        leftOut = leftOut.plus(late);
        strays.addAll(drifts);
        gaps.addAll(found.gaps());
      }
      return false;
    }

    RedatedWindows found() {
      return new RedatedWindows(
          RangeSummary.union(windows),
          leftOut,
          strays.stream().mapToLong(Drift::events).sum(),
          RangeSummary.union(strays.stream().map(Drift::countsIn).toList()),
          blind.after(to, findsAll ? List.of() : blind.unexamined(gaps)),
          early,
          false);
    }
  }
}
