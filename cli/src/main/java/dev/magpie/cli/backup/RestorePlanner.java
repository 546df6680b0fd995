package dev.magpie.cli.backup;

import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.pipeline.rollup.Hours;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Decides which pieces a restore sends. Beside the backup's own summaries, it plans coarser ones
 * that line up with the new cluster's charts, so that a long range takes few reads.
 */
final class RestorePlanner {
  private static final int PIECE_CHARACTERS = 512 << 10;
  private static final List<Integer> BLOCK_WINDOWS = List.of(8, 64, 512);
  private static final List<Integer> PERIOD_HOURS = List.of(6, 24, 8 * 24);

  private RestorePlanner() {}

  /** Leaves out all from the new cluster's first window on. */
  static List<Run> plan(List<Part> parts, long windowMs, long firstWindow) {
    Hours clock = new Hours(windowMs, 0);
    List<Run> windows = linesOf(parts, Kind.SUMMARIES, firstWindow);
    List<Run> hours = linesOf(parts, Kind.HISTORY, firstWindow);

    List<Run> pieces = new ArrayList<>(windows);
    for (int length : BLOCK_WINDOWS) {
      pieces.addAll(
          join(windows, Kind.SUMMARIES, 2, window -> Math.floorDiv(window - firstWindow, length)));
    }
    int longestResult =
        parts.stream()
            .filter(part -> part.run().kind() == Kind.RESULTS)
            .mapToInt(Part::longestLine)
            .max()
            .orElse(1);
    long each = Math.max(1, PIECE_CHARACTERS / longestResult);
    List<Run> results = linesOf(parts, Kind.RESULTS, firstWindow);
    pieces.addAll(join(results, Kind.RESULTS, 1, window -> window / each));
    pieces.addAll(hours);
    for (int length : PERIOD_HOURS) {
      pieces.addAll(join(hours, Kind.HISTORY, 2, window -> clock.hourOf(window) / length));
    }
    // The last hour is not whole, and must outlive its windows too.
    long hoursEnd = hours.isEmpty() ? 0 : hours.get(hours.size() - 1).end();
    List<Run> rest = windows.stream().filter(window -> window.from() >= hoursEnd).toList();
    pieces.addAll(join(rest, Kind.HISTORY, 1, clock::hourOf));
    return inRuns(pieces);
  }

  private static List<Run> linesOf(List<Part> parts, Kind kind, long end) {
    return parts.stream()
        .map(Part::run)
        .filter(run -> run.kind() == kind)
        .flatMap(run -> run.eachPiece().stream())
        .filter(line -> line.end() <= end)
        .toList();
  }

  /** Makes one piece of each row of at least so many lines that lie end to end in one cell. */
  private static List<Run> join(List<Run> lines, Kind kind, int least, LongUnaryOperator cellOf) {
    List<Run> pieces = new ArrayList<>();
    int first = 0;
    for (int next = 1; next <= lines.size(); next++) {
      long from = lines.get(first).from();
      long end = lines.get(next - 1).end();
      if (next == lines.size()
          || lines.get(next).from() != end
          || cellOf.applyAsLong(end) != cellOf.applyAsLong(from)) {
        if (next - first >= least) {
          pieces.add(new Run(kind, from, Math.toIntExact(end - from), 1));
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
