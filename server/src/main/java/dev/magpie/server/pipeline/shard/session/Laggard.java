package dev.magpie.server.pipeline.shard.session;

/**
 * A live session or exporter that is not known to be done with some window.
 *
 * @param from the first such window
 * @param marked whether it sends watermarks. Otherwise it can never say that it is done
 * @param sentBeforeMs by its watermarks, all its events from before this time have come
 * @param usualEvents about how many it sends in a window, or 0 if that is not kept
 * @param recentEvents how many it has sent since the last seal that was on time
 */
public record Laggard(
    String source,
    long from,
    boolean marked,
    long sentBeforeMs,
    long usualEvents,
    long recentEvents) {
  /** One whose progress is not kept. */
  static Laggard untracked(String source) {
    return new Laggard(source, Long.MIN_VALUE, false, Long.MIN_VALUE, 0, 0);
  }
}
