package dev.magpie.lab.bench;

import dev.magpie.client.BatchListener;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import java.time.Duration;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Notes which sources waited long for a receipt, and when. Thread-safe. */
final class ReceiptStalls implements BatchListener {
  private static final long STALL_MS = 250;
  private static final long STEP_MS = 100;

  /**
   * Every source sends within one batch interval of a fault. Stalls that begin later than this
   * after that may come from the node's return, or from the catching up.
   */
  private static final long SLACK_MS = 200;

  private final long reachMs;

  // By the step of time in which the batch was first sent.
  private final NavigableMap<Long, Set<String>> stalled = new TreeMap<>();

  ReceiptStalls(Duration batchInterval) {
    reachMs = batchInterval.toMillis() + SLACK_MS;
  }

  @Override
  public void settled(SentBatch batch, Outcome outcome) {
    if (batch.tookMs() >= STALL_MS) {
      note(System.currentTimeMillis() - batch.tookMs(), batch.id().source());
    }
  }

  private synchronized void note(long sentMs, String source) {
    stalled.computeIfAbsent(sentMs / STEP_MS, step -> new HashSet<>()).add(source);
  }

  synchronized long sourcesHeldUpAt(long faultMs) {
    return stalled.subMap(faultMs / STEP_MS, (faultMs + reachMs) / STEP_MS).values().stream()
        .flatMap(Set::stream)
        .distinct()
        .count();
  }
}
