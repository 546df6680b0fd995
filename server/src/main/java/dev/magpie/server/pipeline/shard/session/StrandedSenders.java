package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The senders with watermarks that a window closed without, during an outage elsewhere in the
 * cluster. Their sessions soon cease to be live, as if they had ended. But they may be waiting for
 * a silent node or an unserved group, so windows lack their events until they have caught up, or
 * have had time to try again after the outage. Not thread-safe.
 */
public final class StrandedSenders {
  /** Further ones are summed up under the empty name, and count until the time is over. */
  private static final int MAX_SENDERS = 4096;

  private final Map<String, Long> usualEvents = new HashMap<>();
  private boolean changed;

  StrandedSenders() {}

  public boolean isEmpty() {
    return usualEvents.isEmpty();
  }

  /** Whether the next owner could not tell this list from the last checkpoint and the batches. */
  public boolean needsCheckpoint() {
    return changed;
  }

  void noteCaughtUp(String source) {
    usualEvents.remove(source);
  }

  /** The outage is long enough over for all to have tried again. */
  public void forget() {
    changed |= !usualEvents.isEmpty();
    usualEvents.clear();
  }

  /**
   * Adds the senders that windows close without. Returns, by source, how many events those windows
   * lack beyond these senders' own figures.
   */
  public Map<String, Long> add(List<Laggard> overdue) {
    Map<String, Long> counted = new HashMap<>();
    for (Laggard sender : overdue) {
      boolean fits = usualEvents.size() < MAX_SENDERS || usualEvents.containsKey(sender.source());
      String source = fits ? sender.source() : "";
      changed |= !usualEvents.containsKey(source);
      usualEvents.merge(source, counted.merge(source, sender.usualEvents(), Long::sum), Math::max);
    }
    Map<String, Long> lacks = new HashMap<>(usualEvents);
    counted.forEach((source, events) -> lacks.merge(source, -events, Long::sum));
    lacks.values().removeIf(events -> events <= 0);
    return lacks;
  }

  void writeTo(Checkpoint checkpoint) {
    usualEvents.forEach(
        (source, usual) -> checkpoint.begin(Checkpoint.Item.STRANDED).text(source).unsigned(usual));
    changed = false;
  }

  void load(ByteSource in) {
    usualEvents.put(in.text(), in.unsigned());
  }
}
