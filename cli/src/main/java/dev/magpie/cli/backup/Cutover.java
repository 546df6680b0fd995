package dev.magpie.cli.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.Holdings.HourLine;
import dev.magpie.protocol.Restore.Kind;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A backup, cut at the new cluster's first window.
 *
 * @param held what can be restored
 * @param inseparable earlier windows whose only summary also has events that it must not bring
 */
record Cutover(Holdings held, RangeSet<Long> inseparable) {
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
    return new Cutover(held, inseparable);
  }

  /** By the results that the backup has of these windows. */
  private static long eventsIn(RangeSet<Long> windows, BackupFolder backup, Holdings held)
      throws IOException {
    long events = 0;
    for (Range<Long> row : windows.asRanges()) {
      for (long window = row.lowerEndpoint(); window < row.upperEndpoint(); window++) {
        if (held.covered(Kind.RESULTS).contains(window)) {
          events +=
              backup.resultAt(held.fileOf(Kind.RESULTS, window), window).path("events").asLong();
        }
      }
    }
    return events;
  }
}
