package dev.magpie.lab.load;

import dev.magpie.client.BatchListener;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import java.time.Duration;
import org.HdrHistogram.Histogram;

/**
 * Times receipts from when each batch should have been sent, so that a stall anywhere, in the
 * generator too, counts in full. Each batch weighs as much as it has events.
 */
public final class AckTimes implements BatchListener {
  private final Duration batchInterval;
  private final Histogram fromDue = Timings.histogram();
  private final Histogram fromEvent = Timings.histogram();
  private long fromMs = Long.MIN_VALUE;
  private long toMs = Long.MAX_VALUE;

  public AckTimes(Duration batchInterval) {
    this.batchInterval = batchInterval;
  }

  /** How long a batch that is settled now has waited since it should have been sent. */
  public static long sinceDueMs(SentBatch batch, Duration batchInterval, long nowMs) {
    // When all is well, no event waits longer than this for its batch to leave.
    long waitMs = MagpieClient.longestWait(batchInterval).toMillis() + batch.askedWaitMs();
    long dueMs = batch.earliestMs() + waitMs + Pacer.TICK_MS;
    return Math.max(batch.tookMs(), nowMs - dueMs);
  }

  /** From now on, takes only batches whose oldest event lies in {@code [startMs, endMs)}. */
  public synchronized void limitTo(long startMs, long endMs) {
    fromMs = startMs;
    toMs = endMs;
  }

  @Override
  public synchronized void settled(SentBatch batch, Outcome outcome) {
    long oldestMs = batch.earliestMs();
    if (outcome instanceof Outcome.Saved && fromMs <= oldestMs && oldestMs < toMs) {
      long nowMs = System.currentTimeMillis();
      fromDue.recordValueWithCount(sinceDueMs(batch, batchInterval, nowMs), batch.size());
      fromEvent.recordValueWithCount(Math.max(0, nowMs - oldestMs), batch.size());
    }
  }

  /** From the intended send time to the receipt. */
  public synchronized Timings ack() {
    return Timings.of(fromDue);
  }

  /** From a batch's oldest event to the receipt, so including the wait for the batch. */
  public synchronized Timings eventToAck() {
    return Timings.of(fromEvent);
  }
}
