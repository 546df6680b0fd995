package dev.magpie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.Holdings.HourLine;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Rollup.Windows;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A backup, cut at the new cluster's first window.
 *
 * @param held what can be restored
 * @param eventsLeftOut those that went to the old cluster after the new one had begun
 * @param cutShort the windows that lack those events
 * @param isOngoing the backup's last window still has such events, so later ones may too
 * @param inseparable earlier windows whose only summary also has events that it must not bring
 */
record Cutover(
    Holdings held,
    long eventsLeftOut,
    List<Windows> cutShort,
    boolean isOngoing,
    RangeSet<Long> inseparable) {
  static Cutover at(long firstWindow, BackupFolder backup, Map<Part, RangeSet<Long>> files)
      throws IOException {
    Holdings all = new Holdings(files, backup.contents().windowMs());
    RangeSet<Long> results = all.covered(Kind.RESULTS);
    Range<Long> before = Range.lessThan(firstWindow);
    Range<Long> after = Range.atLeast(firstWindow);

    // The results of either side can show that the shared hour's summary has no later event.
    Set<Part> idle = new HashSet<>();
    for (HourLine line : all.hourLinesAt(firstWindow)) {
      RangeSet<Long> later = line.covered().subRangeSet(after);
      if ((results.enclosesAll(later) && eventsIn(later, backup, all) == 0)
          || eventsIn(line.covered().subRangeSet(before), backup, all)
              == backup.summaryAt(line.file(), line.span().lowerEndpoint()).events()) {
        idle.add(line.file());
      }
    }
    Holdings held = new Holdings(files, all.windowMs(), firstWindow, idle);

    RangeSet<Long> inseparable = TreeRangeSet.create();
    files.forEach(
        (file, covered) -> {
          if (file.run().kind() == Kind.HISTORY) {
            inseparable.addAll(covered.subRangeSet(before));
          }
        });
    inseparable.removeAll(held.summarized());
    RangeSet<Long> shared = results.subRangeSet(after);
    RangeSet<Long> lacking = windowsLacking(shared, backup, all);
    return new Cutover(
        held,
        eventsIn(shared, backup, all),
        inFewRuns(lacking),
        !shared.isEmpty() && lacking.contains(shared.span().upperEndpoint() - 1),
        inseparable);
  }

  /**
   * Those of these windows in which the old cluster may have counted events, and the own windows of
   * its late ones.
   */
  private static RangeSet<Long> windowsLacking(
      RangeSet<Long> shared, BackupFolder backup, Holdings held) throws IOException {
    RangeSet<Long> lacking = TreeRangeSet.create();
    for (Range<Long> row : shared.asRanges()) {
      for (long window = row.lowerEndpoint(); window < row.upperEndpoint(); window++) {
        JsonNode result = resultOf(window, backup, held);
        if (result.path("events").asLong() > 0 || !result.path("missing_shards").isEmpty()) {
          lacking.add(WindowSets.spanOf(window));
        }
        if (result.path("redated_events").asLong() > 0
            && held.covered(Kind.SUMMARIES).contains(window)) {
          backup
              .summaryAt(held.fileOf(Kind.SUMMARIES, window), window)
              .lateEvents()
              .late()
              .forEach((own, events) -> lacking.add(WindowSets.spanOf(own)));
        }
      }
    }
    return lacking;
  }

  /** If a plan cannot list them all, the closest runs are joined. */
  private static List<Windows> inFewRuns(RangeSet<Long> windows) {
    RangeSet<Long> joined = TreeRangeSet.create(windows);
    if (!windows.isEmpty()) {
      windows.complement().subRangeSet(windows.span()).asRanges().stream()
          .sorted(Comparator.comparingLong(gap -> gap.lowerEndpoint() - gap.upperEndpoint()))
          .skip(Plan.MAX_CUT_SHORT - 1)
          .forEach(joined::add);
    }
    return joined.asRanges().stream()
        .map(run -> new Windows(run.lowerEndpoint(), run.upperEndpoint() - 1))
        .toList();
  }

  private static JsonNode resultOf(long window, BackupFolder backup, Holdings held)
      throws IOException {
    return Json.MAPPER.readTree(backup.lineAt(held.fileOf(Kind.RESULTS, window), window));
  }

  /** By the results that the backup has of these windows. */
  private static long eventsIn(RangeSet<Long> windows, BackupFolder backup, Holdings held)
      throws IOException {
    long events = 0;
    for (Range<Long> row : windows.asRanges()) {
      for (long window = row.lowerEndpoint(); window < row.upperEndpoint(); window++) {
        if (held.covered(Kind.RESULTS).contains(window)) {
          events += resultOf(window, backup, held).path("events").asLong();
        }
      }
    }
    return events;
  }
}
