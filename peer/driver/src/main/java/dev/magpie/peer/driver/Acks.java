package dev.magpie.peer.driver;

import java.util.Map;
import java.util.TreeMap;

/**
 * Counts acknowledged events, and times those of the measured stretch. As in Magpie's benchmark, a
 * batch is due when it is sent, or a batch interval and a tick after its oldest event if that is
 * sooner.
 */
final class Acks {
  private static final int LONGEST_MS = 120_000;

  private final long fromMs;
  private final long toMs;
  final long batchMs;
  private final long[] eventsByMs = new long[LONGEST_MS + 1];
  private long events;

  Acks(long fromMs, long toMs, long batchMs) {
    this.batchMs = batchMs;
    this.fromMs = fromMs;
    this.toMs = toMs;
  }

  synchronized void add(int count, long oldestMs, long tookMs) {
    events += count;
    if (fromMs <= oldestMs && oldestMs < toMs) {
      long sinceDueMs = System.currentTimeMillis() - oldestMs - batchMs - Workload.TICK_MS;
      eventsByMs[(int) Math.min(LONGEST_MS, Math.max(0, Math.max(tookMs, sinceDueMs)))] += count;
    }
  }

  synchronized long events() {
    return events;
  }

  /** How many events waited each number of milliseconds. */
  synchronized Map<Integer, Long> times() {
    Map<Integer, Long> times = new TreeMap<>();
    for (int ms = 0; ms <= LONGEST_MS; ms++) {
      if (eventsByMs[ms] > 0) {
        times.put(ms, eventsByMs[ms]);
      }
    }
    return times;
  }
}
