package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Refusal;
import java.util.Map;

/** The least length that a reader wants each point to have: in windows, or in whole UTC hours. */
public record Step(long length, boolean inHours) {
  private static final Map<String, Long> HOURS = Map.of("1h", 1L, "6h", 6L, "1d", 24L);

  /** For a reader that wants no points. */
  public static final Step WHOLE = ofWindows(Integer.MAX_VALUE);

  public Step {
    if (length < 1 || length > Integer.MAX_VALUE) {
      throw invalid();
    }
  }

  public static Step ofWindows(long windows) {
    return new Step(windows, false);
  }

  public static Step parse(String text) {
    Long hours = HOURS.get(text);
    try {
      return hours == null ? ofWindows(Long.parseLong(text)) : new Step(hours, true);
    } catch (NumberFormatException neither) {
      throw invalid();
    }
  }

  private static Refusal invalid() {
    return Refusal.invalid("step", "must be 1h, 6h, 1d, or 1 to " + Integer.MAX_VALUE + " windows");
  }
}
