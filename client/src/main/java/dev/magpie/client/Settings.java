package dev.magpie.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link MagpieClient.Builder} collected. */
record Settings(
    String source,
    String session,
    List<String> urls,
    @Nullable String clusterId,
    boolean discover,
    long batchIntervalMs,
    long minTimeoutMs,
    BatchListener listener) {

  /**
   * Without an outcome, tells that the batch is about to be sent. A batch that only carries a
   * watermark is none of the listener's business.
   */
  void tell(SentBatch batch, @Nullable Outcome outcome) {
    if (batch.size() == 0) {
      return;
    }
    try {
      if (outcome == null) {
        listener.sending(batch);
      } else {
        listener.settled(batch, outcome);
      }
    } catch (Throwable failure) {
      Warnings.CALLBACK.warn("the batch listener of {} failed", source, failure);
    }
  }
}
