package dev.magpie.server.placement;

import dev.magpie.server.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Whether this node's machine could take on more. Prompt appends do not show that: a full machine
 * has them too, as does one that has just lost all its logs. Belongs to the keeper's loop.
 */
public final class Room {
  private static final double FULL = 0.8;

  /** What a log is taken to cost until the samples show it. */
  private static final double NEW_LOG = 0.2;

  private static final long SAMPLE_MS = 1000;
  private static final int SAMPLES = 4;

  private final Processors processors;
  private final Loop loop;
  private final Deque<Double> samples = new ArrayDeque<>();
  private final Deque<Long> takenMs = new ArrayDeque<>();
  private volatile double busy;

  /** Starts at once. */
  public Room(Processors processors, Loop loop) {
    this.processors = processors;
    this.loop = loop;
    loop.repeat(SAMPLE_MS, this::sample);
  }

  public Processors processors() {
    return processors;
  }

  /** The share of the processors that was in use in the last few seconds. Thread-safe. */
  double busy() {
    return busy;
  }

  public boolean isFull() {
    return busy + NEW_LOG * takenMs.size() >= FULL;
  }

  public void noteNewLog() {
    takenMs.addLast(loop.nowMs());
  }

  private void sample() {
    samples.addLast(processors.busy());
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
    busy = samples.stream().mapToDouble(share -> share).average().orElseThrow();
    takenMs.removeIf(ms -> loop.nowMs() - ms > SAMPLES * SAMPLE_MS);
  }
}
