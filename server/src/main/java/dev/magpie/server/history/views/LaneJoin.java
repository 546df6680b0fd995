package dev.magpie.server.history.views;

import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Brings a window's two lanes together, to be judged once and in order. If the declared lane is
 * behind, the labels are judged without it. Not thread-safe.
 */
final class LaneJoin {
  private static final long WAIT_MS = 10_000;
  private static final int MOST_WAITING = 8;

  private final long windowsToWait;
  private final BiConsumer<Long, ViewSummaries> judge;
  private final NavigableMap<Long, ViewSummaries> waiting = new TreeMap<>();
  private long newest = Long.MIN_VALUE;

  LaneJoin(long windowMs, BiConsumer<Long, ViewSummaries> judge) {
    this.windowsToWait = Math.max(1, Math.min(MOST_WAITING, WAIT_MS / windowMs));
    this.judge = judge;
  }

  /** Each lane's windows come in order, and a window's prompt views first. */
  void add(long window, ViewSummaries views, boolean isLast) {
    if (window > newest) {
      newest = window;
      waiting.put(window, views);
    } else {
      waiting.computeIfPresent(window, (same, first) -> ViewSummaries.merge(List.of(first, views)));
    }
    Map<Long, ViewSummaries> due = waiting.headMap(isLast ? window : window - windowsToWait, true);
    due.forEach(judge);
    due.clear();
  }
}
