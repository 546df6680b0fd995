package dev.magpie.cli.backup;

import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Rollup.Windows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * What a backup holds, or a restore has brought over.
 *
 * @param lost the windows after the first result that have none
 */
record Coverage(long results, long summaries, List<Windows> windows, List<Windows> lost) {
  /** Windows between the last result and {@code end} count as lost too. */
  static Coverage of(List<Run> runs, long end) {
    List<Windows> windows = new ArrayList<>();
    long results = 0;
    long summaries = 0;
    for (Run run : runs) {
      if (run.kind() != Kind.RESULTS) {
        summaries += run.pieces();
        continue;
      }
      results += run.end() - run.from();
      int last = windows.size() - 1;
      boolean continues = last >= 0 && windows.get(last).to() + 1 == run.from();
      windows.add(new Windows(continues ? windows.remove(last).from() : run.from(), run.end() - 1));
    }
    List<Windows> lost = new ArrayList<>();
    for (int i = 0; i < windows.size(); i++) {
      long next = i + 1 < windows.size() ? windows.get(i + 1).from() : end;
      if (windows.get(i).to() + 1 < next) {
        lost.add(new Windows(windows.get(i).to() + 1, next - 1));
      }
    }
    return new Coverage(results, summaries, windows, lost);
  }

  String describe(long windowMs) {
    StringBuilder text =
        new StringBuilder("%,d results and %,d summaries.\n".formatted(results, summaries));
    windows.forEach(run -> text.append("  Results: ").append(describe(run, windowMs)));
    lost.forEach(run -> text.append("  Lost:    ").append(describe(run, windowMs)));
    return text.toString();
  }

  private static String describe(Windows run, long windowMs) {
    return "%s to %s (windows %d to %d)\n"
        .formatted(
            Instant.ofEpochMilli(run.from() * windowMs),
            Instant.ofEpochMilli((run.to() + 1) * windowMs),
            run.from(),
            run.to());
  }
}
