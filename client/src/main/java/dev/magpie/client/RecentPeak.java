package dev.magpie.client;

import java.util.ArrayList;
import java.util.List;

/**
 * The greatest of some recent delays. A longer delay is remembered for longer: one hiccup must not
 * delay the next window's result, and an application that records five seconds' events at a time
 * must not pass for punctual in between.
 */
final class RecentPeak {
  private static final long LEAST_MEMORY_MS = 2_500;
  private static final long MOST_MEMORY_MS = 60_000;
  private static final int MEMORY_PER_DELAY = 10;

  private record Peak(long delayMs, long untilMs) {}

  // The oldest first, and each is greater than the next.
  private final List<Peak> peaks = new ArrayList<>();

  /** Notes a delay, and returns the greatest that is remembered. */
  long update(long nowMs, long delayMs) {
    long memoryMs = Math.min(MOST_MEMORY_MS, LEAST_MEMORY_MS + MEMORY_PER_DELAY * delayMs);
    Peak latest = new Peak(delayMs, nowMs + memoryMs);
    peaks.removeIf(peak -> peak.delayMs <= delayMs || peak.untilMs <= nowMs);
    peaks.add(latest);
    return peaks.get(0).delayMs;
  }
}
