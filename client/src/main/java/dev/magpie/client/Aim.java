package dev.magpie.client;

import dev.magpie.protocol.Frames;

/**
 * Finds the moment just ahead of the cluster's {@linkplain Frames#BEAT_MS beat}, from receipts. A
 * batch that leaves then waits least, and its receipt also carries TCP's acknowledgement of it. A
 * fleet that aims comes in bursts, so a client that gains nothing goes back to a moment of its own.
 * See journal/decisions/ingest/aiming-at-the-beat.md.
 */
final class Aim {
  /** After so long, TCP acknowledges a batch in a packet of its own. */
  private static final long PROMPT_MS = 40;

  private static final long LEAD_MS = 15;
  private static final long FLUSH_MS = Frames.BEAT_MS / 2;

  /** It decides after so many receipts, since each move costs part of a batch. */
  private static final int ROUND = 16;

  private static final int MOST = ROUND * 3 / 4;

  private final long ownMomentMs;
  private long momentMs;
  private boolean aims;
  private int receipts;
  // Of this round's receipts: those that need no better aim, and those that had waited for nothing
  // but a flush.
  private int prompt;
  private int quick;

  Aim(long ownMomentMs) {
    this.ownMomentMs = ownMomentMs;
    // So that a fleet does not decide all at once.
    receipts = (int) (ownMomentMs % ROUND);
    quick = receipts;
  }

  /**
   * Returns whether the moment has changed.
   *
   * @param clusterMs the time in the receipt
   * @param tookMs from sending the batch until now
   */
  boolean learn(long nowMs, long clusterMs, long tookMs) {
    long sinceBeatMs = Math.floorMod(clusterMs, Frames.BEAT_MS);
    long savingMs = PROMPT_MS - LEAD_MS;
    prompt += tookMs <= PROMPT_MS && sinceBeatMs <= PROMPT_MS ? 1 : 0;
    quick += tookMs <= FLUSH_MS + savingMs && sinceBeatMs % FLUSH_MS <= savingMs ? 1 : 0;
    if (++receipts < ROUND) {
      return false;
    }
    boolean moves = prompt < MOST && (aims || quick >= MOST);
    receipts = 0;
    prompt = 0;
    quick = 0;
    if (moves) {
      aims = !aims;
      momentMs = aims ? nowMs - sinceBeatMs - LEAD_MS : ownMomentMs;
    }
    return moves;
  }

  /** The last such moment up to this time, by the monotonic clock. */
  long lastBy(long timeMs) {
    return timeMs - Math.floorMod(timeMs - momentMs, Frames.BEAT_MS);
  }
}
