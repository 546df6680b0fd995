package dev.magpie.cli.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.history.rollup.Hours;
import dev.magpie.server.result.publish.SummaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Decides which pieces a restore sends. Beside the backup's own summaries, it plans coarser ones
 * that line up with the new cluster's charts, so that a long range takes few reads.
 */
final class RestorePlanner {
  /** In Base64 or as escaped text, this fits a request to the smallest node. */
  static final int REQUEST_BYTES = 512 << 10;

  private static final List<Integer> BLOCK_WINDOWS = List.of(8, 64, 512);
  private static final List<Integer> PERIOD_HOURS = List.of(6, 24, 8 * 24);

  private RestorePlanner() {}

  /** The holdings must end by the new cluster's first window. */
  static List<Run> plan(Holdings held, int longestResult, long firstWindow) {
    List<Run> windows = cut(singleWindowsOf(held), Kind.SUMMARIES, 1);
    List<Run> pieces = new ArrayList<>(windows);
    for (int length : BLOCK_WINDOWS) {
      pieces.addAll(join(windows, window -> Math.floorDiv(window - firstWindow, length)));
    }

    int each = Math.max(1, REQUEST_BYTES / longestResult);
    pieces.addAll(cut(held.covered(Kind.RESULTS), Kind.RESULTS, each));

    // These cover every window that has a summary, and so outlive those.
    List<Run> hours = held.hourSpans().stream().map(span -> pieceOf(Kind.HISTORY, span)).toList();
    pieces.addAll(hours);
    Hours clock = new Hours(held.windowMs(), 0);
    for (int length : PERIOD_HOURS) {
      pieces.addAll(join(hours, window -> clock.hourOf(window) / length));
    }
    return inRuns(pieces);
  }

  /**
   * Those of the last 25 hours. Older ones go into their own hours only. Readers take all from the
   * first single window on for single windows, so no whole hour may follow one.
   */
  private static RangeSet<Long> singleWindowsOf(Holdings held) {
    RangeSet<Long> all = held.summarySpans();
    if (all.isEmpty()) {
      return all;
    }
    RangeSet<Long> summarized = held.summarized();
    summarized.addAll(all);
    long recent = summarized.span().upperEndpoint() - SummaryWriter.RETENTION_MS / held.windowMs();
    RangeSet<Long> inHoursOnly =
        WindowSets.minus(summarized, all).subRangeSet(Range.lessThan(recent));
    long from = WindowSets.hourOf(Math.max(0, recent), held.windowMs()).lowerEndpoint();
    return all.subRangeSet(
        Range.atLeast(
            inHoursOnly.isEmpty() ? from : Math.max(from, inHoursOnly.span().upperEndpoint())));
  }

  private static Run pieceOf(Kind kind, Range<Long> span) {
    long from = span.lowerEndpoint();
    return new Run(kind, from, Math.toIntExact(span.upperEndpoint() - from), 1);
  }

  private static List<Run> cut(RangeSet<Long> windows, Kind kind, int length) {
    List<Run> pieces = new ArrayList<>();
    for (Range<Long> range : windows.asRanges()) {
      for (long next = range.lowerEndpoint(); next < range.upperEndpoint(); next += length) {
        pieces.add(pieceOf(kind, Range.closedOpen(next, next + length).intersection(range)));
      }
    }
    return pieces;
  }

  /** Makes one piece of each row of several that lie end to end in one cell. */
  private static List<Run> join(List<Run> finer, LongUnaryOperator cellOf) {
    List<Run> pieces = new ArrayList<>();
    int first = 0;
    for (int next = 1; next <= finer.size(); next++) {
      long from = finer.get(first).from();
      long end = finer.get(next - 1).end();
      if (next == finer.size()
          || finer.get(next).from() != end
          || cellOf.applyAsLong(end) != cellOf.applyAsLong(from)) {
        if (next - first > 1) {
          pieces.add(pieceOf(finer.get(first).kind(), Range.closedOpen(from, end)));
        }
        first = next;
      }
    }
    return pieces;
  }

  private static List<Run> inRuns(List<Run> pieces) {
    List<Run> runs = new ArrayList<>();
    for (Run piece : pieces) {
      Run last = runs.isEmpty() ? piece : runs.get(runs.size() - 1);
      if (last.kind() == piece.kind()
          && last.windows() == piece.windows()
          && last.end() == piece.from()) {
        runs.set(
            runs.size() - 1, new Run(last.kind(), last.from(), last.windows(), last.pieces() + 1));
      } else {
        runs.add(piece);
      }
    }
    return runs;
  }
}
