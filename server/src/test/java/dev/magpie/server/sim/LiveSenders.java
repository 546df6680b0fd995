package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sessions that one group's log shows, from which the model judges an early seal. */
final class LiveSenders {
  private static final class Session {
    // By sequence, of the batches that are in the log.
    final NavigableMap<Long, Long> watermarks = new TreeMap<>();
    long heardWindow;
    long eventsSinceSeal;
    // Between seals that were on time. Those of a backlog come in a burst, and measure no pace.
    long eventsThisWindow;
    long eventsLastWindow;
    // The batches below this are settled, or too old to be taken.
    long awaitedFrom;

    long markMs() {
      return watermarks.lastEntry().getValue();
    }

    boolean isWholeThrough(long sequence) {
      return sequence < awaitedFrom
          || watermarks.subMap(awaitedFrom, true, sequence, true).size() > sequence - awaitedFrom;
    }

    boolean isDoneBefore(long timeMs) {
      long first = Long.MAX_VALUE;
      for (Map.Entry<Long, Long> batch : watermarks.descendingMap().entrySet()) {
        if (batch.getValue() >= timeMs) {
          first = batch.getKey();
        } else if (batch.getValue() != Batch.NO_WATERMARK) {
          break;
        }
      }
      return first != Long.MAX_VALUE && isWholeThrough(first);
    }
  }

  private final Map<String, Session> sessions = new TreeMap<>();

  void note(BatchId id, long settledBelow, int size, long watermarkMs, long window) {
    Session session =
        sessions.computeIfAbsent(id.source() + "/" + id.session(), name -> new Session());
    session.watermarks.put(id.sequence(), watermarkMs);
    session.awaitedFrom =
        Math.max(
            session.awaitedFrom, Math.max(settledBelow, id.sequence() - Source.REMEMBERED + 1));
    session.heardWindow = window;
    session.eventsSinceSeal += size;
    session.eventsThisWindow += size;
  }

  void noteSeal(boolean onTime) {
    for (Session session : sessions.values()) {
      session.eventsSinceSeal = 0;
      if (onTime) {
        session.eventsLastWindow = session.eventsThisWindow;
        session.eventsThisWindow = 0;
      }
    }
  }

  /** A session that was last heard before the window {@code liveFrom} holds up nothing. */
  boolean someMarkIsBehind(long timeMs, long liveFrom) {
    return sessions.values().stream()
        .filter(session -> session.heardWindow >= liveFrom)
        .anyMatch(
            session -> session.markMs() != Batch.NO_WATERMARK && !session.isDoneBefore(timeMs));
  }

  /**
   * Those for whom the window must still wait. The late ones are excused if, at their pace since
   * the last seal, they together owe less than a thousandth of the group's usual events.
   */
  List<String> awaited(long window, Layout layout) {
    long endMs = layout.endOf(window);
    List<String> behind = new ArrayList<>();
    boolean unmarked = false;
    long usual = 0;
    double owed = 0;
    for (Map.Entry<String, Session> named : sessions.entrySet()) {
      Session session = named.getValue();
      usual += Math.max(session.eventsThisWindow, session.eventsLastWindow);
      if (session.heardWindow >= window - 1 && !session.isDoneBefore(endMs)) {
        long markMs = session.markMs();
        double unheard =
            markMs >= endMs ? 1 : Math.min(1, (endMs - (double) markMs) / layout.windowMs());
        behind.add(named.getKey());
        unmarked |= markMs == Batch.NO_WATERMARK;
        owed += unheard * session.eventsSinceSeal;
      }
    }
    return unmarked || 1000 * owed > usual ? behind : List.of();
  }
}
