package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which windows a sender with a slow clock has failed to affirm, as far as its receipts show. */
final class SlowSender {
  /** For a watermark to be cut, sent and saved. */
  private static final long DELIVERY_MS = 500;

  private final Map<Long, Long> eventsByWindow = new HashMap<>();
  // By the window in which events count, the earliest of their own windows.
  private final NavigableMap<Long, Long> earliestOwn = new TreeMap<>();
  private Fact.@Nullable SlowClock clock;

  void add(Fact.SlowClock slow) {
    clock = slow;
  }

  void add(Fact.SlowEvents saved) {
    eventsByWindow.merge(saved.window(), saved.events(), Long::sum);
    earliestOwn.merge(saved.window(), saved.ownWindow(), Math::min);
  }

  /** So many events of the window are this sender's, if it certainly had not affirmed it. */
  long leastUnaffirmed(long window) {
    return wasBehind(window) ? eventsByWindow.getOrDefault(window, 0L) : 0;
  }

  /** Its usual events, unless it had not begun, or the grace lets it affirm and it was in time. */
  long mostUnaffirmed(RunTimeline.Window window, long graceMs) {
    return clock != null
            && clock.atMs() <= window.shownMs()
            && (clock.lagMs() + DELIVERY_MS > graceMs || wasBehind(window.window()))
        ? clock.eventsPerWindow()
        : 0;
  }

  /** Events from before the window's end were saved after it had closed. */
  private boolean wasBehind(long window) {
    return earliestOwn.tailMap(window, false).values().stream().anyMatch(own -> own <= window);
  }
}
