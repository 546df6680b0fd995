package dev.magpie.archive;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Gone;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Where a new archive begins. Each group's events expire by its own time served, so some groups may
 * keep older ones than others.
 *
 * @param lateGroups by group, its oldest kept window, if that is later than the archive's first
 */
public record Beginning(long window, Map<Integer, Long> lateGroups) {
  public static Beginning at(long window) {
    return new Beginning(window, Map.of());
  }

  private static Beginning at(long window, Map<Integer, Long> oldestKept) {
    Map<Integer, Long> late = new TreeMap<>(oldestKept);
    late.values().removeIf(oldest -> oldest <= window);
    return new Beginning(window, late);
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
    Map<Integer, Long> kept = new TreeMap<>();
    for (int group = 0; group < settings.layout().groups(); group++) {
      try {
        kept.put(group, oldestKept(source, group, first, usual, latest));
      } catch (IOException failure) {
        if (kept.isEmpty() && group == settings.layout().groups() - 1) {
          throw failure;
        }
        warn.accept(
            "Group %s does not answer. If it keeps older events than the others, they are left out."
                .formatted(group));
      }
    }
    long oldest = Collections.min(kept.values());
    // Logs are trimmed in steps, and so outlive the retention by up to three eighths.
    boolean hasBeenDown = oldest < latest - retained - retained * 3 / 8;
    if (oldest >= usual || oldest == first || hasBeenDown) {
      return at(oldest, kept);
    }
    warn.accept(
        "Windows %s to %s are about to expire, so a new archive begins after them unless --from names them."
            .formatted(oldest, usual - 1));
    return at(usual, kept);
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
