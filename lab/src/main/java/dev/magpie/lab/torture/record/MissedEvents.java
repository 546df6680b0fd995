package dev.magpie.lab.torture.record;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.protocol.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the events that receipts have moved out of their own windows. Thread-safe. */
final class MissedEvents {
  /** More than a client has under way. */
  private static final int WATERMARKS_KEPT = 256;

  private static final class Counts {
    long timely;
    long untimely;
  }

  private final Map<String, TreeMap<Long, Long>> watermarksBySession = new HashMap<>();
  private final Map<Long, Counts> byWindow = new TreeMap<>();

  /**
   * Returns the time before which the cluster need expect no event of this batch. A load that lacks
   * CPU records events late, and so breaks its earlier watermarks.
   */
  synchronized long noteWatermark(Batch batch) {
    if (batch.id().source().startsWith(Receipts.ODD_SOURCE)) {
      return Long.MAX_VALUE;
    }
    TreeMap<Long, Long> bySequence =
        watermarksBySession.computeIfAbsent(
            batch.id().source() + "/" + batch.id().session(), session -> new TreeMap<>());
    bySequence.put(batch.id().sequence(), batch.label().watermarkMs());
    if (bySequence.size() > WATERMARKS_KEPT) {
      bySequence.pollFirstEntry();
    }
    return bySequence.headMap(batch.id().sequence()).values().stream()
        .reduce(Batch.NO_WATERMARK, Math::max);
  }

  synchronized void add(long window, boolean timely) {
    Counts counts = byWindow.computeIfAbsent(window, first -> new Counts());
    counts.timely += timely ? 1 : 0;
    counts.untimely += timely ? 0 : 1;
  }

  synchronized List<Fact.Redated> take(long nowMs) {
    List<Fact.Redated> facts =
        byWindow.entrySet().stream()
            .map(
                one ->
                    new Fact.Redated(
                        nowMs, one.getKey(), one.getValue().timely, one.getValue().untimely))
            .toList();
    byWindow.clear();
    return facts;
  }
}
