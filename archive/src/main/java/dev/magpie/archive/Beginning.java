package dev.magpie.archive;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Gone;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;

/**
 * Where a new archive begins. Each group's events expire by its own time served, so some groups may
 * keep older ones than others.
 *
 * @param wholeFrom before this window, a group's files begin wherever its events still do
 */
public record Beginning(long window, long wholeFrom) {
  public static Beginning at(long window) {
    return new Beginning(window, window);
  }

  /**
   * With the oldest events of any group, unless those are about to expire. An exporter that began
   * with them would then meet one gap after another.
   *
   * @param warn is told of all that this leaves out
   */
  public static Beginning of(Source source, ClusterSettings settings, Consumer<String> warn)
      throws IOException, InterruptedException {
    long first = source.first();
    long latest = source.latest();
    long retained = settings.retentionMs() / settings.layout().windowMs();
    long usual = Math.max(first, latest - retained * 9 / 10);
    LongSummaryStatistics kept = new LongSummaryStatistics();
    for (int group = 0; group < settings.layout().groups(); group++) {
      try {
        kept.accept(oldestKept(source, group, first, usual, latest));
      } catch (IOException failure) {
        if (kept.getCount() == 0 && group == settings.layout().groups() - 1) {
          throw failure;
        }
        warn.accept(
            "Group %s does not answer. If it keeps older events than the others, they are left out."
                .formatted(group));
      }
    }
    // Logs are trimmed in steps, and so outlive the retention by up to three eighths.
    boolean hasBeenDown = kept.getMin() < latest - retained - retained * 3 / 8;
    if (kept.getMin() >= usual || kept.getMin() == first || hasBeenDown) {
      return new Beginning(kept.getMin(), Math.max(usual, kept.getMax()));
    }
    warn.accept(
        "Windows %s to %s are about to expire, so a new archive begins after them unless --from names them."
            .formatted(kept.getMin(), usual - 1));
    return new Beginning(usual, Math.max(usual, kept.getMax()));
  }

  /** A window that a node calls gone without a reason may be lost, so it moves this no later. */
  private static long oldestKept(Source source, int group, long first, long usual, long latest)
      throws IOException, InterruptedException {
    long low = first;
    long high = latest;
    for (long asked = usual; low < high; asked = low + (high - low) / 2) {
      Gone why = source.gone(group, asked).orElse(null);
      if (why == Gone.EXPIRED || (why == Gone.UNSTATED && asked < usual)) {
        low = asked + 1;
      } else {
        high = asked;
      }
    }
    return Math.min(low, latest);
  }
}
