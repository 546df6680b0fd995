package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;

/** Follows a sender's latest rate by a count in which each event fades with time. */
final class Surge {
  private static final double FADE_MS = 500;

  private Surge() {}

  /** The count after a batch that has covered so much more time. */
  static float add(float count, BatchHead batch, long coveredMs) {
    double span = Math.max(1, (double) batch.latestMs() - batch.earliestMs()) / FADE_MS;
    double left = count * Math.exp(-Math.max(0, coveredMs) / FADE_MS);
    return (float) (left + batch.size() * (1 - Math.exp(-span)) / span);
  }

  /** Less what chance explains, so that a steady sender's is below its usual rate. */
  static double eventsPerMs(float count) {
    return Math.max(0, count - 3 * Math.sqrt(count)) / FADE_MS;
  }
}
