package dev.magpie.lab.torture.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recorder does besides sending.
 *
 * @param span absent if the load begins at once, and ends when it is told to
 * @param listeners further readers of the stream, spread over all nodes
 * @param oddSenders whether some further senders use HTTP or have wrong clocks while the load lasts
 */
public record Duties(Replay replay, @Nullable Span span, int listeners, boolean oddSenders) {
  public static final Duties USUAL = new Duties(Replay.AT_ONCE, null, 0, true);

  /** When it replays its share of the windows. */
  public enum Replay {
    AT_ONCE,
    /** So that the replay takes nothing from the load. The retention must outlast the run. */
    AFTERWARDS,
    /** Another machine must. */
    NEVER
  }

  /**
   * The time of the load, which is the same for all parts of a run.
   *
   * @param steps the rate in stretches of equal length, in percent of the plan's
   */
  public record Span(long startMs, long endMs, List<Integer> steps) {
    public Span {
      if (endMs <= startMs || steps.isEmpty() || steps.stream().anyMatch(step -> step < 0)) {
        throw new IllegalArgumentException(
            "the load needs a duration, and steps that are not negative");
      }
      steps = List.copyOf(steps);
    }

    double shareAt(long timeMs) {
      long step = (timeMs - startMs) * steps.size() / (endMs - startMs);
      return step < steps.size() ? steps.get((int) Math.max(0, step)) / 100.0 : 0;
    }
  }
}
