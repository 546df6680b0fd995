package dev.magpie.server.shard;

import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.Absentees.Lack;
import dev.magpie.server.shard.session.Laggard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The senders with watermarks that a window closed without, during an outage elsewhere in the
 * cluster. Their sessions soon cease to be live, as if they had ended. But they may be waiting for
 * a silent node or an unserved group, so windows lack their events until they have caught up, or
 * have had time to try again after the outage. Not thread-safe.
 */
final class StrandedSenders {
  /** Further ones are summed up under no name, and count until the time is over. */
  private static final int MAX_SENDERS = 4096;

  private final Layout layout;
  private final Map<String, Long> usualEvents = new HashMap<>();

  StrandedSenders(Layout layout) {
    this.layout = layout;
  }

  boolean isEmpty() {
    return usualEvents.isEmpty();
  }

  void noteWatermark(String source, long watermarkMs, long oldestOpen) {
    if (!usualEvents.isEmpty() && watermarkMs >= layout.startOf(oldestOpen)) {
      usualEvents.remove(source);
    }
  }

  /**
   * To be called when windows close. Returns what they lack beyond the laggards' own figures.
   *
   * @param overdue the senders with watermarks that they close without
   * @param outageMs when an outage elsewhere was last seen
   */
  List<Lack> noteClosing(long oldestOpen, List<Laggard> overdue, long outageMs) {
    long lastWindow = layout.windowOf(outageMs + ClosingRule.PATIENCE_MS);
    if (lastWindow < oldestOpen) {
      usualEvents.clear();
      return List.of();
    }
    Map<String, Long> counted = new HashMap<>();
    for (Laggard sender : overdue) {
      boolean fits = usualEvents.size() < MAX_SENDERS || usualEvents.containsKey(sender.source());
      String source = fits ? sender.source() : RefusalReports.UNKNOWN_SOURCE;
      usualEvents.merge(source, counted.merge(source, sender.usualEvents(), Long::sum), Math::max);
    }
    List<Lack> lacks = new ArrayList<>();
    usualEvents.forEach(
        (source, usual) -> {
          long uncounted = usual - counted.getOrDefault(source, 0L);
          if (uncounted > 0) {
            lacks.add(new Lack(source, lastWindow, uncounted));
          }
        });
    return lacks;
  }
}
