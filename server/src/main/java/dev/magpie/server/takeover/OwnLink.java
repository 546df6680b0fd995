package dev.magpie.server.takeover;

/**
 * Judges this node's own link by the pings that it sends. A poor link may still carry the appends
 * of a group that its clients have left, but not that group's part of a window, so prompt appends
 * alone do not show that an owner is doing its job. Belongs to the keeper's loop.
 */
final class OwnLink {
  private static final long PROMPT_MS = 200;
  private static final long LATE_REPLY_COUNTS_MS = 2000;
  private static final int LAST_TWENTY_TICKS = (1 << 20) - 1;
  private static final int BAD_TICKS_OF_A_POOR_LINK = 5;
  private static final long VERDICT_STANDS_MS = 4000;
  // Or logs would still move seconds after the link was mended.
  private static final int PROMPT_TICKS_OF_A_MENDED_LINK = 8;

  private long promptReplyMs = Long.MIN_VALUE;
  private long lateReplyMs = Long.MIN_VALUE;
  private int badTicks;
  private int promptTicksInARow;
  private long poorUntilMs = Long.MIN_VALUE;

  void replied(long nowMs, long roundTripMs) {
    if (roundTripMs <= PROMPT_MS) {
      promptReplyMs = nowMs;
    } else {
      lateReplyMs = nowMs;
    }
  }

  /**
   * A tick is bad if replies come, but none promptly. Mere silence may mean that the others are
   * dead.
   *
   * @param telling false if the delays may have another cause: a busy CPU here, or the one node
   *     that is pinged
   */
  void tick(long nowMs, boolean telling) {
    boolean prompt = promptReplyMs >= nowMs - PROMPT_MS;
    boolean bad = telling && !prompt && lateReplyMs > nowMs - LATE_REPLY_COUNTS_MS;
    badTicks = (badTicks << 1 | (bad ? 1 : 0)) & LAST_TWENTY_TICKS;
    promptTicksInARow = prompt ? Math.min(promptTicksInARow + 1, PROMPT_TICKS_OF_A_MENDED_LINK) : 0;
    if (promptTicksInARow == PROMPT_TICKS_OF_A_MENDED_LINK) {
      poorUntilMs = nowMs;
    } else if (bad && Integer.bitCount(badTicks) >= BAD_TICKS_OF_A_POOR_LINK) {
      poorUntilMs = nowMs + VERDICT_STANDS_MS;
    }
  }

  boolean isPoor(long nowMs) {
    return nowMs < poorUntilMs;
  }
}
