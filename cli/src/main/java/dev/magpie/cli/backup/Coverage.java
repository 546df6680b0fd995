package dev.magpie.cli.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Rollup.Windows;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What a backup holds, or a restore has brought over.
 *
 * @param summaries those of windows and those of hours
 * @param lost the windows after the first result that have none
 * @param withoutSummaries the windows that have a result, but that rollups will lack
 */
record Coverage(
    long results,
    long summaries,
    List<Windows> windows,
    List<Windows> lost,
    List<Windows> withoutSummaries) {
  /**
   * Windows between {@code from} and the first result, and between the last and {@code end}, are
   * lost.
   */
  static Coverage of(Holdings held, long from, long end) {
    RangeSet<Long> results = held.covered(Kind.RESULTS);
    long first = results.isEmpty() ? from : Math.min(from, results.span().lowerEndpoint());
    return new Coverage(
        WindowSets.sizeOf(results),
        held.summaryCount(),
        WindowSets.listOf(results),
        WindowSets.listOf(WindowSets.minus(Range.closedOpen(first, end), results)),
        WindowSets.listOf(WindowSets.minus(results, held.summarized())));
  }

  String describe(long windowMs) {
    return "%,d results and %,d summaries.\n".formatted(results, summaries)
        + linesOf("Results: ", windows, windowMs)
        + linesOf("Lost:    ", lost, windowMs)
        + linesOf("Without summaries: ", withoutSummaries, windowMs);
  }

  static String linesOf(String label, List<Windows> runs, long windowMs) {
    return runs.stream()
        .map(run -> "  " + label + WindowSets.describe(run, windowMs) + "\n")
        .collect(Collectors.joining());
  }
}
