package dev.magpie.server.takeover;

import java.util.HashMap;
import java.util.Map;

/**
 * How long a standby bears an owner's silence. Belongs to the keeper's loop.
 *
 * <p>A takeover costs CPU, so on busy machines each wrong verdict would bring on the next. Hence
 * patience grows with the delays that were lately seen to end, the owner's and this node's own. A
 * machine that dies gives no such warning, and is given up as quickly as ever.
 */
final class Patience {
  /** The first standby waits at least this long, and each further one this much longer. */
  static final long LEAST_MS = 600;

  /** Silence means death only when it is this many times the longest recent delay. */
  private static final int DELAY_MARGIN = 4;

  private static final long MAX_DELAY_MS = 1200;

  /** An owner that is so much slower than this node is not merely on a busy cluster. */
  private static final long MAX_INDULGENCE_MS = 900;

  /** At each tick; a delay is half forgotten after five seconds. */
  private static final double DELAY_FADING = 0.986;

  private final String self;
  // The longest recent round trip to each node; for this node itself, the latest tick.
  private final Map<String, Double> delaysMs = new HashMap<>();

  Patience(String self) {
    this.self = self;
  }

  /** {@code lateMs} is by how much this tick came after its time. */
  void tick(long lateMs) {
    delaysMs.replaceAll((node, delayMs) -> delayMs * DELAY_FADING);
    noteDelay(self, lateMs);
  }

  void noteDelay(String node, long delayMs) {
    delaysMs.merge(node, (double) Math.min(delayMs, MAX_DELAY_MS), Math::max);
  }

  /** Whether this node itself has had no delay worth waiting longer for. */
  boolean isCalm() {
    return earnedBy(self) == LEAST_MS;
  }

  long msFor(String owner) {
    long ownMs = earnedBy(self);
    return Math.max(ownMs, Math.min(earnedBy(owner), ownMs + MAX_INDULGENCE_MS));
  }

  private long earnedBy(String node) {
    return Math.max(LEAST_MS, (long) (DELAY_MARGIN * delaysMs.getOrDefault(node, 0.0)));
  }
}
