package dev.magpie.server.history.query;

import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.history.query.Viewed.Source;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which source gives which windows of a range, so that the range has all that its parts have.
 *
 * @param stretches in order, and without a window between them
 */
public record SourcePlan(List<Stretch> stretches) {
  /** Each takes a read. The main view answers for the rest of the range. */
  private static final int MOST_STRETCHES = 64;

  /** Without a source, the saved events are scanned. */
  public record Stretch(long from, long to, @Nullable Source source) {}

  /**
   * The main view keeps every stretch of which no other has more.
   *
   * @param kept has all the sources' views of the range
   * @param pieceAround gives the fewest windows that can be read with this one
   * @param scanFrom events are kept and may be read from this window on
   */
  public static SourcePlan of(
      Source main,
      List<Source> sources,
      ViewSummaries kept,
      RangeFacts range,
      LongFunction<Windows> pieceAround,
      long scanFrom) {
    long unfoldedFrom = kept.unfoldedFrom(main.view());
    NavigableSet<Long> edges = new TreeSet<>(List.of(scanFrom, unfoldedFrom));
    Stream.concat(
            sources.stream()
                .flatMap(one -> kept.gapsOf(one.view(), range.from(), range.to()).stream()),
            kept.owed().stream())
        .forEach(gap -> edges.addAll(List.of(gap.from(), gap.to() + 1)));
    range.missing().forEach(run -> edges.addAll(List.of(run.from(), run.to() + 1)));
    NavigableSet<Long> cuts = new TreeSet<>(List.of(range.to() + 1));
    for (long edge : edges.subSet(range.from(), false, range.to(), true)) {
      Windows piece = pieceAround.apply(edge);
      cuts.addAll(piece.from() == edge ? List.of(edge) : List.of(piece.from(), piece.to() + 1));
    }

    List<Stretch> stretches = new ArrayList<>();
    long from = range.from();
    for (long end : cuts.subSet(from, false, range.to() + 1, true)) {
      Windows part = new Windows(from, end - 1);
      Source best = main;
      if (stretches.size() < MOST_STRETCHES) {
        best = bestIn(part, main, sources, kept);
        boolean mayScan = scanFrom <= from && end <= unfoldedFrom && isWhole(part, range, kept);
        best = mayScan && kept.windowsOf(best.view(), from, end - 1) == 0 ? null : best;
      }
      boolean continues =
          !stretches.isEmpty() && Objects.equals(stretches.get(stretches.size() - 1).source, best);
      long first = continues ? stretches.remove(stretches.size() - 1).from : from;
      stretches.add(new Stretch(first, end - 1, best));
      from = end;
    }
    return new SourcePlan(List.copyOf(stretches));
  }

  private static Source bestIn(Windows part, Source main, List<Source> all, ViewSummaries kept) {
    Source best = main;
    for (Source other : all) {
      if (kept.windowsOf(other.view(), part.from(), part.to())
          > kept.windowsOf(best.view(), part.from(), part.to())) {
        best = other;
      }
    }
    return best;
  }

  /**
   * A scan would also count the shards that a result lacks, of whose doubt the range knows none.
   */
  private static boolean isWhole(Windows part, RangeFacts range, ViewSummaries kept) {
    return Stream.concat(
            range.missing().stream().map(SourcePlan::windowsOf),
            kept.owed().stream().map(gap -> new Windows(gap.from(), gap.to())))
        .noneMatch(run -> run.from() <= part.to() && part.from() <= run.to());
  }

  private static Windows windowsOf(Missing run) {
    return new Windows(run.from(), run.to());
  }

  public boolean isOnly(Source source) {
    return stretches.stream().allMatch(one -> source.equals(one.source));
  }

  /** For a part of the range. */
  public List<Stretch> within(RangeFacts part) {
    return stretches.stream()
        .filter(one -> one.from <= part.to() && part.from() <= one.to)
        .map(
            one ->
                new Stretch(
                    Math.max(one.from, part.from()), Math.min(one.to, part.to()), one.source))
        .toList();
  }
}
