package dev.magpie.server.pipeline.shard;

import dev.magpie.protocol.BatchId;
import dev.magpie.server.pipeline.shard.RefusalReports.Refusals;
import dev.magpie.server.pipeline.shard.RefusalReports.Sender;
import dev.magpie.server.pipeline.shard.session.Roster;
import dev.magpie.server.pipeline.shard.session.Sessions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What the nodes have lately refused of one group's senders. Not thread-safe. */
final class RefusedEvents {
  /** If so many are always refused, the cluster is too small, and they are not to blame. */
  private static final int MANY_CHRONIC = 4;

  /** Further sources count as unknown ones. */
  private static final int MAX_SENDERS = 4096;

  private record Refused(long sinceMs, Map<String, Refusals> byNode) {
    /** Such a sender is over its limit, and its excess is not coming. */
    boolean isChronic() {
      return byNode.values().stream().anyMatch(one -> one.lastMs() - sinceMs >= Roster.CHRONIC_MS);
    }
  }

  private final Map<Sender, Refused> senders = new HashMap<>();

  /** Returns whether this is news, but for unknown senders that are always refused. */
  boolean note(String node, Refusals told) {
    boolean fits = senders.size() < MAX_SENDERS || senders.containsKey(told.sender());
    Refused refused =
        senders.computeIfAbsent(
            fits ? told.sender() : new Sender("", RefusalReports.UNKNOWN_SOURCE),
            sender -> new Refused(told.lastMs(), new HashMap<>(2)));
    return !told.equals(refused.byNode.put(node, told))
        && !(told.id() == null && refused.isChronic());
  }

  /**
   * About how many refused events the window that begins then may lack, by source.
   *
   * @param behind the sources that owe it something. Any other's watermarks, numbers or times can
   *     show that its refused batches have come
   */
  Map<String, Double> lackedFrom(long startMs, Sessions sessions, Set<String> behind) {
    boolean manyChronic =
        senders.values().stream().filter(Refused::isChronic).count() >= MANY_CHRONIC;
    Map<String, Double> bySource = new HashMap<>();
    senders.forEach(
        (sender, refused) -> {
          for (Refusals told : refused.byNode.values()) {
            BatchId id = told.id();
            boolean marked = id != null && sessions.senders().sendsWatermarks(id);
            boolean heard = sessions.senders().roster().hasHeard(sender.source(), told.lastMs());
            boolean traced =
                id == null
                    ? sessions.senders().roster().showsHoles(sender.source())
                    : sessions.senders().lacksNoBatch(id);
            boolean settled =
                (id != null && told.onlyThatBatch() && sessions.hasTaken(id))
                    || (!behind.contains(sender.source()) && (marked || (heard && traced)));
            boolean back = marked || heard || sender.isUnknown();
            if (!settled
                && (manyChronic || !refused.isChronic())
                && told.lastMs() + (back ? 0 : Roster.BACK_OFF_MS) >= startMs) {
              bySource.merge(sender.source(), (double) told.events(), Double::sum);
            }
          }
        });
    return bySource;
  }

  /** Forgets what cannot concern the windows from this time on. */
  void forgetBefore(long startMs) {
    for (Refused refused : senders.values()) {
      refused.byNode.values().removeIf(told -> told.lastMs() + Roster.BACK_OFF_MS < startMs);
    }
    senders.values().removeIf(refused -> refused.byNode.isEmpty());
  }
}
