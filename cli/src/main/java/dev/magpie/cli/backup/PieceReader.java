package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.WindowSets.minus;
import static dev.magpie.cli.backup.WindowSets.spanOf;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.Holdings.HourLine;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.history.restore.PackedResults;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Makes the pieces that {@link RestorePlanner} planned from a backup's lines. */
final class PieceReader {
  private interface Source {
    SummaryWithViews summaryOf(Range<Long> windows) throws IOException;
  }

  private static final int FOLDED_AT_ONCE = 8;

  private final BackupFolder backup;
  private final Holdings held;
  private final FoldSettings settings;

  // A piece is made once to measure it, and again for each request unless it is still here.
  private final Cache<Run, byte[]> made =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
          .<Run, byte[]>weigher((piece, bytes) -> bytes.length)
          .build();

  PieceReader(BackupFolder backup, Holdings held, FoldSettings settings) {
    this.backup = backup;
    this.held = held;
    this.settings = settings;
  }

  List<String> resultsOf(Range<Long> windows) throws IOException {
    List<String> results = new ArrayList<>();
    for (long window = windows.lowerEndpoint(); window < windows.upperEndpoint(); window++) {
      results.add(backup.lineAt(held.fileOf(Kind.RESULTS, window), window));
    }
    return results;
  }

  /** A piece as the cluster stores it. The same files always give the same bytes. */
  byte[] bytesOf(Run piece) throws IOException {
    byte[] bytes = made.getIfPresent(piece);
    if (bytes == null) {
      bytes =
          switch (piece.kind()) {
            case RESULTS -> PackedResults.pack(resultsOf(spanOf(piece)));
            case SUMMARIES -> ofWindows(spanOf(piece)).toBytes();
            case HISTORY -> ofHours(spanOf(piece)).toBytes();
          };
      made.put(piece, bytes);
    }
    return bytes;
  }

  /** For one of {@link Holdings#hourSpans}: the history's lines, and the windows that they lack. */
  SummaryWithViews ofHour(Range<Long> span) throws IOException {
    List<SummaryWithViews> parts = new ArrayList<>();
    RangeSet<Long> single = TreeRangeSet.create(held.summarySpans().subRangeSet(span));
    for (HourLine line : held.bestHourLinesAt(span.lowerEndpoint())) {
      if (span.encloses(line.span())) {
        parts.add(
            backup
                .pieceAt(line.file(), line.span().lowerEndpoint())
                .withoutIdleWindowsFrom(line.span().upperEndpoint()));
        single.removeAll(line.covered());
        single.removeAll(minus(line.span(), held.covered(Kind.SUMMARIES)));
      }
    }
    for (Range<Long> windows : single.asRanges()) {
      parts.add(ofWindows(windows));
    }
    return SummaryWithViews.of(
        SummaryWriter.fit(RangeSummary.interleave(summariesOf(parts), settings)), parts);
  }

  /** How many events the pieces of this whole hour have. */
  long eventsOf(Range<Long> hour) throws IOException {
    long events = 0;
    RangeSet<Long> single = TreeRangeSet.create(held.covered(Kind.SUMMARIES).subRangeSet(hour));
    for (HourLine line : held.bestHourLinesAt(hour.lowerEndpoint())) {
      events += backup.summaryAt(line.file(), line.span().lowerEndpoint()).events();
      single.removeAll(line.covered());
    }
    for (Range<Long> windows : single.asRanges()) {
      events += ofWindows(windows).summary().events();
    }
    return events;
  }

  private SummaryWithViews ofHours(Range<Long> span) throws IOException {
    return fold(
        WindowSets.hoursOf(ImmutableRangeSet.of(span), held.windowMs()),
        hour -> ofHour(hour.intersection(span)));
  }

  private SummaryWithViews ofWindows(Range<Long> span) throws IOException {
    return fold(
        LongStream.range(span.lowerEndpoint(), span.upperEndpoint())
            .mapToObj(WindowSets::spanOf)
            .toList(),
        one -> {
          Part file = held.fileOf(Kind.SUMMARIES, one.lowerEndpoint());
          return backup.pieceAt(file, one.lowerEndpoint());
        });
  }

  private SummaryWithViews fold(List<Range<Long>> ranges, Source source) throws IOException {
    if (ranges.size() == 1) {
      return source.summaryOf(ranges.get(0));
    }
    List<SummaryWithViews> parts = new ArrayList<>();
    for (List<Range<Long>> some :
        Lists.partition(ranges, (ranges.size() - 1) / FOLDED_AT_ONCE + 1)) {
      parts.add(fold(some, source));
    }
    return SummaryWithViews.of(
        SummaryWriter.fit(RangeSummary.fold(summariesOf(parts), settings)), parts);
  }

  private static List<RangeSummary> summariesOf(List<SummaryWithViews> parts) {
    return parts.stream().map(SummaryWithViews::summary).toList();
  }
}
