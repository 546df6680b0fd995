package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.WindowSets.minus;
import static dev.magpie.cli.backup.WindowSets.sizeOf;
import static dev.magpie.cli.backup.WindowSets.spanOf;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which windows a backup's sound files cover, and which line to use for each.
 *
 * <p>A line <em>spans</em> consecutive windows, and <em>covers</em> those of them whose events it
 * has. Lines may overlap, since a window that was lost during one run is fetched by a later one.
 */
final class Holdings {
  /** A line of {@code history/}. It lies within one hour. */
  record HourLine(Part file, Range<Long> span, RangeSet<Long> covered) {}

  private final long windowMs;
  private final RangeMap<Long, Part> resultFiles = TreeRangeMap.create();
  private final RangeMap<Long, Part> summaryFiles = TreeRangeMap.create();
  // By the first window of their hour.
  private final Map<Long, List<HourLine>> hourLines = new TreeMap<>();
  private final RangeSet<Long> results = TreeRangeSet.create();
  private final RangeSet<Long> summaries = TreeRangeSet.create();
  private final RangeSet<Long> summarySpans = TreeRangeSet.create();
  private final List<HourLine> history = new ArrayList<>();
  private final RangeSet<Long> inHistory = TreeRangeSet.create();
  private final Set<Part> used = new HashSet<>();

  /**
   * @param files each with the windows that it covers
   * @param end windows from here on are left out. So is a line of the history that spans one of
   *     them, unless its file is among {@code idleFromEnd}
   * @param idleFromEnd files whose line across {@code end} has no event from there on
   */
  Holdings(Map<Part, RangeSet<Long>> files, long windowMs, long end, Set<Part> idleFromEnd) {
    this.windowMs = windowMs;
    Range<Long> wanted = Range.closedOpen(0L, end);
    files.forEach(
        (file, covered) -> {
          if (file.run().from() < end) {
            Range<Long> span = spanOf(file.run()).intersection(wanted);
            switch (file.run().kind()) {
              case RESULTS -> addResults(file, span);
              case SUMMARIES -> addSummaries(file, span, covered.subRangeSet(wanted));
              case HISTORY -> addHours(file, covered, end, idleFromEnd.contains(file));
            }
          }
        });
    hourLines.values().forEach(lines -> history.addAll(choose(lines, ImmutableRangeSet.of())));
    history.forEach(line -> inHistory.addAll(line.covered()));
    history.forEach(line -> used.add(line.file()));
    used.addAll(resultFiles.asMapOfRanges().values());
    used.addAll(summaryFiles.asMapOfRanges().values());
  }

  Holdings(Map<Part, RangeSet<Long>> files, long windowMs) {
    this(files, windowMs, Long.MAX_VALUE, Set.of());
  }

  private void addResults(Part file, Range<Long> span) {
    resultFiles.put(span, file);
    results.add(span);
  }

  private void addSummaries(Part file, Range<Long> span, RangeSet<Long> covered) {
    minus(span, summaries).asRanges().forEach(range -> summaryFiles.put(range, file));
    summaries.addAll(covered);
    summarySpans.add(span);
  }

  private void addHours(Part file, RangeSet<Long> covered, long end, boolean mayBeCut) {
    for (Run line : file.run().eachPiece()) {
      if (line.end() <= end || (mayBeCut && line.from() < end)) {
        Range<Long> span = Range.closedOpen(line.from(), Math.min(line.end(), end));
        hourLines
            .computeIfAbsent(hourStartOf(line.from()), first -> new ArrayList<>())
            .add(new HourLine(file, span, covered.subRangeSet(span)));
      }
    }
  }

  private long hourStartOf(long window) {
    return WindowSets.hourOf(window, windowMs).lowerEndpoint();
  }

  /** Lines of which no two cover the same window, and which add the most to those at hand. */
  private static List<HourLine> choose(List<HourLine> lines, RangeSet<Long> atHand) {
    Comparator<HourLine> worth =
        Comparator.<HourLine>comparingLong(line -> sizeOf(minus(line.covered(), atHand)))
            .thenComparingLong(line -> sizeOf(line.covered()));
    List<HourLine> chosen = new ArrayList<>();
    RangeSet<Long> taken = TreeRangeSet.create();
    for (HourLine line : lines.stream().sorted(worth.reversed()).toList()) {
      if (!line.covered().isEmpty()
          && line.covered().asRanges().stream().noneMatch(taken::intersects)) {
        chosen.add(line);
        taken.addAll(line.covered());
      }
    }
    return chosen;
  }

  long windowMs() {
    return windowMs;
  }

  RangeSet<Long> covered(Kind kind) {
    return switch (kind) {
      case RESULTS -> results;
      case SUMMARIES -> summaries;
      case HISTORY -> inHistory;
    };
  }

  /** The windows with a line in {@code summaries/}, if only one that says why there is none. */
  RangeSet<Long> summarySpans() {
    return summarySpans;
  }

  /** The file with a window's own result or summary. */
  Part fileOf(Kind kind, long window) {
    return Objects.requireNonNull((kind == Kind.RESULTS ? resultFiles : summaryFiles).get(window));
  }

  /** The lines that make up the history, hour by hour. */
  List<HourLine> history() {
    return history;
  }

  /** All lines of the history for this window's hour. */
  List<HourLine> hourLinesAt(long window) {
    return hourLines.getOrDefault(hourStartOf(window), List.of());
  }

  /** Those of them that cover the most together with the windows' own summaries. */
  List<HourLine> bestHourLinesAt(long window) {
    return choose(hourLinesAt(window), summaries);
  }

  private List<HourLine> bestHourLines() {
    return hourLines.keySet().stream().flatMap(hour -> bestHourLinesAt(hour).stream()).toList();
  }

  /** The windows that the summaries of hours will cover after a restore. */
  RangeSet<Long> summarized() {
    RangeSet<Long> all = TreeRangeSet.create(summaries);
    bestHourLines().forEach(line -> all.addAll(line.covered()));
    return all;
  }

  /** What those summaries span, in order: each an hour, or as much of it as has no break. */
  List<Range<Long>> hourSpans() {
    RangeSet<Long> all = TreeRangeSet.create(summarySpans);
    bestHourLines().forEach(line -> all.add(line.span()));
    return WindowSets.hoursOf(all, windowMs).stream()
        .flatMap(hour -> all.subRangeSet(hour).asRanges().stream())
        .toList();
  }

  /** Whether other files of its kind have all that this one covers. */
  boolean canDoWithout(Part file, RangeSet<Long> itsWindows) {
    return !used.contains(file) && covered(file.run().kind()).enclosesAll(itsWindows);
  }

  long summaryCount() {
    return sizeOf(summaries) + history.size();
  }
}
