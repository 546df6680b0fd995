package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Layout;
import org.jspecify.annotations.Nullable;

/**
 * A live session or exporter that is not known to be done with some window.
 *
 * @param from the first such window
 * @param usualEvents about how many it sends in a window, or 0 if that is not kept
 * @param watermark absent if it sends none, and so can never say that it is done
 */
public record Laggard(String source, long from, long usualEvents, @Nullable Watermark watermark) {
  /**
   * @param gapBelow the windows below this one may have events in a batch that is missing
   * @param leastEvents those of its smallest recent window
   * @param mostEvents those of its largest, which it may owe again in doubt
   * @param unsentEvents by how many its events fall short of the smallest
   * @param surgeEvents how many a window would have at its latest rate
   */
  record Watermark(
      String session,
      long timeMs,
      long gapBelow,
      long leastEvents,
      long mostEvents,
      long unsentEvents,
      long surgeEvents,
      long heardWindow) {}

  /** One whose progress is not kept. */
  static Laggard untracked(String source) {
    return new Laggard(source, Long.MIN_VALUE, 0, null);
  }

  public boolean marked() {
    return watermark != null;
  }

  long eventsPerWindow() {
    return Math.max(usualEvents, watermark == null ? 0 : watermark.surgeEvents);
  }

  /** About how many events its watermark shows the window to lack. */
  double owedTo(long window, Layout layout) {
    if (watermark == null || window < from) {
      return 0;
    }
    double share =
        window < watermark.gapBelow ? 1 : Coverage.shareAfter(watermark.timeMs, window, layout);
    return share == 0 ? 0 : Math.max(share * eventsPerWindow(), (double) watermark.unsentEvents);
  }
}
