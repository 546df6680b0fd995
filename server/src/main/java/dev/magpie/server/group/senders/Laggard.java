package dev.magpie.server.group.senders;

/**
 * A live session or exporter that is not known to be done with some window.
 *
 * @param from the first such window
 * @param usualEvents about how many it sends in a window, or 0 if that is not kept
 * @param marked whether it sends watermarks. Otherwise it can never say that it is done
 */
public record Laggard(String source, long from, long usualEvents, boolean marked) {
  /** One whose progress is not kept. */
  static Laggard untracked(String source) {
    return new Laggard(source, Long.MIN_VALUE, 0, false);
  }
}
