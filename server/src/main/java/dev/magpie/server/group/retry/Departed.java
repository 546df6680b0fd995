package dev.magpie.server.group.retry;

import dev.magpie.protocol.BatchId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stamped sessions that may give their room to new ones: those whose senders have said
 * that they leave, or have been silent for too long to be owed a receipt. Not thread-safe.
 */
final class Departed {
  private static final Comparator<Map.Entry<Sessions.Key, ? extends Session>> IN_ORDER_OF_GOING =
      Comparator.<Map.Entry<Sessions.Key, ? extends Session>, Boolean>comparing(
              named -> named.getValue().mayHaveSpooled(named.getKey().session()))
          .thenComparingLong(named -> named.getValue().newestMs());

  private final Map<Sessions.Key, ? extends Session> sessions;
  private final long silentSeals;
  // By source and by account, oldest first. They are listed at most once between two seals.
  private @Nullable Map<Object, Queue<Sessions.Key>> byHolder;

  /** Takes a view of all the group's sessions. */
  Departed(Map<Sessions.Key, ? extends Session> sessions, long silentSeals) {
    this.sessions = sessions;
    this.silentSeals = silentSeals;
  }

  void noteSeal() {
    byHolder = null;
  }

  /**
   * Takes the oldest whose batches were all made before this time. Those with a spool come last.
   *
   * @param holder an {@link Account}, or one of its sources
   */
  Sessions.@Nullable Key nextOf(Object holder, long beforeMs) {
    byHolder = byHolder == null ? list(beforeMs) : byHolder;
    Queue<Sessions.Key> keys = byHolder.get(holder);
    while (keys != null && !keys.isEmpty()) {
      Sessions.Key key = keys.remove();
      if (mayGo(key, beforeMs)) {
        return key;
      }
    }
    return null;
  }

  private Map<Object, Queue<Sessions.Key>> list(long beforeMs) {
    Map<Object, Queue<Sessions.Key>> listed = new HashMap<>();
    sessions.entrySet().stream()
        .filter(named -> mayGo(named.getKey(), beforeMs))
        .sorted(IN_ORDER_OF_GOING)
        .forEachOrdered(
            named -> {
              Account.Source source = named.getValue().source;
              for (Object holder : List.of(source, source.account)) {
                listed.computeIfAbsent(holder, first -> new ArrayDeque<>(2)).add(named.getKey());
              }
            });
    return listed;
  }

  private boolean mayGo(Sessions.Key key, long beforeMs) {
    Session session = sessions.get(key);
    return session != null
        && key.session().startsWith(BatchId.STAMPED)
        && session.newestMs() < beforeMs
        && session.idleSeals() >= (session.hasLeft() ? 1 : silentSeals);
  }
}
