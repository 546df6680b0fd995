package dev.magpie.lab.bench;

import dev.magpie.client.BatchListener;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Notes which sources waited long for a receipt, and when. Thread-safe. */
final class Stalls implements BatchListener {
  private static final long STALL_MS = 250;
  private static final long STEP_MS = 100;

  /** Later stalls may come from the node's return, or from the catching up. */
  private static final long FAULT_REACH_MS = 300;

  // By the step of time in which the batch was first sent.
  private final NavigableMap<Long, Set<String>> stalled = new TreeMap<>();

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
    return stalled.subMap(faultMs / STEP_MS, (faultMs + FAULT_REACH_MS) / STEP_MS).values().stream()
        .flatMap(Set::stream)
        .distinct()
        .count();
  }
}
