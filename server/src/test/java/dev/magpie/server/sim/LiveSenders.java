package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sessions that one group's log shows, from which the model judges a seal. */
final class LiveSenders {
  private static final class Session {
    // By sequence, of the batches that are in the log.
    final NavigableMap<Long, Long> watermarks = new TreeMap<>();
    long heardWindow;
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

    /** For a sender that has no event after its watermark. */
    boolean hasAffirmed(long startMs, long endMs) {
      long next = 0;
      long beforeMs = Long.MIN_VALUE;
      for (Map.Entry<Long, Long> batch : watermarks.entrySet()) {
        if (batch.getKey() > next && beforeMs < endMs && batch.getValue() >= startMs) {
          return false;
        }
        next = batch.getKey() + 1;
        beforeMs = batch.getValue();
      }
      return markMs() >= endMs;
    }
  }

  private final Map<String, Session> sessions = new TreeMap<>();

  void note(BatchId id, long settledBelow, long watermarkMs, long window) {
    Session session =
        sessions.computeIfAbsent(id.source() + "/" + id.session(), name -> new Session());
    session.watermarks.put(id.sequence(), watermarkMs);
    session.awaitedFrom =
        Math.max(
            session.awaitedFrom, Math.max(settledBelow, id.sequence() - Source.REMEMBERED + 1));
    session.heardWindow = window;
  }

  /** A session that was last heard before the window {@code liveFrom} holds up nothing. */
  boolean someMarkIsBehind(long timeMs, long liveFrom) {
    return sessions.values().stream()
        .filter(session -> session.heardWindow >= liveFrom)
        .anyMatch(
            session -> session.markMs() != Batch.NO_WATERMARK && !session.isDoneBefore(timeMs));
  }

  /** Whether each watermark has passed the window, with no number missing around it. */
  boolean haveAffirmed(long window, Layout layout) {
    return sessions.values().stream()
        .filter(session -> session.markMs() != Batch.NO_WATERMARK)
        .allMatch(session -> session.hasAffirmed(layout.startOf(window), layout.endOf(window)));
  }

  /** Those for whom the window must still wait. */
  List<String> awaited(long window, Layout layout) {
    return sessions.entrySet().stream()
        .filter(named -> named.getValue().heardWindow >= window - 1)
        .filter(named -> !named.getValue().isDoneBefore(layout.endOf(window)))
        .map(Map.Entry::getKey)
        .toList();
  }
}
