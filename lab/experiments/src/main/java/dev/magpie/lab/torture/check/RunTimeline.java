package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.protocol.ClusterSettings;
import java.util.List;

/** What happened when, for the checks of progress and for the report. */
public record RunTimeline(
    ClusterSettings settings,
    long startMs,
    long endMs,
    List<Window> windows,
    List<Fact.Second> seconds,
    List<Fact.Status> statuses,
    List<Fact.Fault> faults) {

  /** A result, and when any reader first held it or a later one. */
  public record Window(long window, long endMs, long shownMs, boolean complete) {
    public long freshnessMs() {
      return shownMs - endMs;
    }
  }

  /** How often a group changed its owner between these times. */
  public long takeovers(long fromMs, long toMs) {
    long before = epochsAt(fromMs);
    long atFirst =
        statuses.stream().mapToLong(Fact.Status::epochs).filter(sum -> sum > 0).min().orElse(0);
    return Math.max(0, epochsAt(toMs) - Math.max(before, atFirst));
  }

  private long epochsAt(long timeMs) {
    return statuses.stream()
        .filter(status -> status.atMs() <= timeMs)
        .mapToLong(Fact.Status::epochs)
        .max()
        .orElse(0);
  }
}
