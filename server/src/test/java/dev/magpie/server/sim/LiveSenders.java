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
    // The batches below this are settled, or too old to be taken.
    long awaitedFrom;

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
  private long events;

  void note(BatchId id, long settledBelow, int size, long watermarkMs, long window) {
    Session session =
        sessions.computeIfAbsent(id.source() + "/" + id.session(), name -> new Session());
    session.watermarks.put(id.sequence(), watermarkMs);
    session.awaitedFrom =
        Math.max(
            session.awaitedFrom, Math.max(settledBelow, id.sequence() - Source.REMEMBERED + 1));
    session.heardWindow = window;
    session.eventsSinceSeal += size;
    events += size;
  }

  void noteSeal() {
    for (Session session : sessions.values()) {
      session.eventsSinceSeal = 0;
    }
  }

  /**
   * Those for whom the window must still wait. One that is late is excused if, at its pace since
   * the last seal, it owes less than a thousandth of all that the group has ever saved.
   */
  List<String> awaited(long window, Layout layout) {
    long endMs = layout.endOf(window);
    List<String> awaited = new ArrayList<>();
    sessions.forEach(
        (name, session) -> {
          if (session.heardWindow < window - 1 || session.isDoneBefore(endMs)) {
            return;
          }
          long markMs = session.watermarks.lastEntry().getValue();
          double unheard =
              markMs >= endMs ? 1 : Math.min(1, (endMs - (double) markMs) / layout.windowMs());
          if (markMs == Batch.NO_WATERMARK || 1000 * unheard * session.eventsSinceSeal > events) {
            awaited.add(name);
          }
        });
    return awaited;
  }
}
