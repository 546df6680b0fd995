package dev.magpie.client;

import dev.magpie.protocol.Frames;

/**
 * Finds the moment just ahead of the cluster's {@linkplain Frames#BEAT_MS beat}, from receipts. A
 * batch that leaves then waits least, and its receipt also carries TCP's acknowledgement of it.
 * Nothing relies on this for being right. See journal/decisions/ingest/aiming-at-the-beat.md.
 */
final class Aim {
  /** After so long, TCP acknowledges a batch in a packet of its own. */
  private static final long PROMPT_MS = 40;

  private static final long LEAD_MS = 15;
  // A client that is far away, or slow, tries earlier moments.
  private static final long LEAD_STEP_MS = 10;
  private static final int LEADS = 5;
  private static final int MISSES_TO_AIM_AGAIN = 3;

  private int misses = MISSES_TO_AIM_AGAIN - 1;
  private int vainTries;
  private long momentMs;

  /**
   * Returns whether the moment has changed.
   *
   * @param clusterMs the time in the receipt
   * @param tookMs from sending the batch until now
   */
  boolean learn(long nowMs, long clusterMs, long tookMs) {
    long sinceBeatMs = Math.floorMod(clusterMs, Frames.BEAT_MS);
    if (tookMs <= PROMPT_MS && sinceBeatMs <= PROMPT_MS) {
      misses = Math.max(0, misses - 1);
      vainTries = 0;
      return false;
    }
    if (++misses < MISSES_TO_AIM_AGAIN) {
      return false;
    }
    misses = 0;
    momentMs = nowMs - sinceBeatMs - LEAD_MS - LEAD_STEP_MS * vainTries;
    vainTries = (vainTries + 1) % LEADS;
    return true;
  }

  /** The last such moment up to this time, by the monotonic clock. */
  long lastBy(long timeMs) {
    return timeMs - Math.floorMod(timeMs - momentMs, Frames.BEAT_MS);
  }
}
