package dev.magpie.client;

import java.util.random.RandomGenerator;

/**
 * Decides how long to wait for a node, and how long between tries. The wait follows the node's
 * silences, and not the delay of its receipts: a node that holds a batch keeps saying so.
 */
final class Patience {
  /** Above the 3 s for which a node holds a batch, and below the 4.5 s that a window waits. */
  private static final long MAX_TIMEOUT_MS = 4_000;

  /** A node that holds a batch says so this often, so a shorter silence tells nothing. */
  private static final long USUAL_SILENCE_MS = 150;

  private static final int TIMEOUTS_PER_STAY = 4;
  private static final int MAX_DOUBLINGS = 3;
  private static final long MIN_PAUSE_MS = 40;
  private static final long MAX_PAUSE_MS = 2_000;
  private static final int TROUBLE_PER_PAUSE = 6;
  private static final long MIN_OVERLOAD_PAUSE_MS = 400;
  private static final int OVERLOAD_PER_PAUSE = 2;
  private static final long NO_TROUBLE = -1;

  private final long minTimeoutMs;
  private final long leastSilenceMs;
  private final RandomGenerator random;
  private double meanMs;
  private double deviationMs;
  private long quietMs;
  private boolean crowded;
  private int doublings;
  private long troubleSinceMs = NO_TROUBLE;

  Patience(long minTimeoutMs, RandomGenerator random) {
    this.minTimeoutMs = minTimeoutMs;
    this.random = random;
    this.leastSilenceMs = Math.min(USUAL_SILENCE_MS, minTimeoutMs / 2);
    this.meanMs = (double) leastSilenceMs;
  }

  long timeoutMs() {
    return timeoutMs(minTimeoutMs);
  }

  /** While a result waits for this client. At other times a move is only a cost. */
  private long hurriedMinTimeoutMs() {
    return minTimeoutMs * 5 / 8;
  }

  /** As TCP's (RFC 6298), with room for a steady delay to grow by half. */
  private long timeoutMs(long leastMs) {
    long usualMs = Math.max(leastMs, (long) (1.5 * meanMs + 4 * deviationMs));
    return atMostLongest(usualMs << doublings);
  }

  /** How long the current node may be silent before the client asks another. */
  long silenceMs(boolean hurried) {
    return atMostLongest(quietMs + timeoutMs(hurried ? hurriedMinTimeoutMs() : minTimeoutMs));
  }

  /**
   * The same while a result waits, for a client that can ask without moving. What it has learnt of
   * slow receipts hardly counts then: the most patient of a group's clients would set the time. A
   * first question costs a connection, which is dear where nodes are short of room.
   */
  long leastSilenceMs(boolean hasSpare) {
    long askMs = quietMs + hurriedMinTimeoutMs();
    long firstMs =
        crowded
            ? Math.max(minTimeoutMs, askMs)
            : quietMs + Math.min(minTimeoutMs, timeoutMs(hurriedMinTimeoutMs()));
    return atMostLongest(hasSpare ? askMs : firstMs);
  }

  /**
   * How long it may be silent although others say that it still owns the group. Then the fault may
   * be in this client's way to it. But a node that is short of room is more likely slow.
   */
  long stayMs() {
    return atMostLongest(crowded ? MAX_TIMEOUT_MS : quietMs + TIMEOUTS_PER_STAY * timeoutMs());
  }

  private long atMostLongest(long waitMs) {
    return Math.min(waitMs, Math.max(minTimeoutMs, MAX_TIMEOUT_MS));
  }

  /** The current node says how much longer than usual it may be silent. */
  void learnQuiet(long extraMs) {
    quietMs = extraMs;
  }

  void learnCrowded(boolean shortOfRoom) {
    crowded = shortOfRoom;
  }

  /** A node that owed a reply has given a receipt, or said that it holds the batch. */
  void heardAfter(long silenceMs) {
    long sampleMs = Math.max(silenceMs - quietMs, leastSilenceMs);
    deviationMs += (Math.abs(sampleMs - meanMs) - deviationMs) / 4;
    meanMs += (sampleMs - meanMs) / 8;
    calm();
  }

  void timedOut() {
    doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
  }

  /** How long pauses have been needed with no receipt between them. */
  long troubledMs(long nowMs) {
    return troubleSinceMs == NO_TROUBLE ? 0 : nowMs - troubleSinceMs;
  }

  void calm() {
    doublings = 0;
    troubleSinceMs = NO_TROUBLE;
  }

  /**
   * A pause in proportion to how long the trouble has lasted. It grows geometrically, yet for the
   * first three seconds stays within the half second of grace that a new owner allows.
   */
  long pauseMs(long nowMs) {
    return pause(nowMs, MIN_PAUSE_MS, TROUBLE_PER_PAUSE);
  }

  /** An overloaded node has a long queue, so there is no hurry to offer it more. */
  long overloadPauseMs(long nowMs) {
    return pause(nowMs, MIN_OVERLOAD_PAUSE_MS, OVERLOAD_PER_PAUSE);
  }

  private long pause(long nowMs, long leastMs, int troublePerPause) {
    if (troubleSinceMs == NO_TROUBLE) {
      troubleSinceMs = nowMs;
    }
    long longestMs = Math.max(leastMs, Math.min(troubledMs(nowMs) / troublePerPause, MAX_PAUSE_MS));
    return random.nextLong(longestMs / 2, longestMs);
  }
}
