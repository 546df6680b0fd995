package dev.magpie.server.retention;

import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.TimeOfDay;

/**
 * For how long a log has had a running writer, over all its owners. Each owner goes on from the
 * {@link Stamp} of the log's last entry. Belongs to the owner's loop.
 *
 * <p>A moment counts only if it passes in both the node's elapsed time and the cluster's time. The
 * first may run fast, and the second may leap.
 */
public final class ServedTime {
  /** An owner reads this many times a second, so a longer gap means that it was paused. */
  private static final long MAX_GAP_MS = 1000;

  private final Loop loop;
  private final TimeOfDay clock;
  private long servedMs;
  private long readMs;
  // The latest so far, since the voters set a node back again and again if it runs fast.
  private long reachedMs;

  public ServedTime(Loop loop, TimeOfDay clock, Stamp last) {
    this.loop = loop;
    this.clock = clock;
    this.reachedMs = clock.timeMs();
    this.servedMs = last.servedMs();
    this.readMs = loop.nowMs();
  }

  public long ms() {
    long nowMs = loop.nowMs();
    long timeMs = Math.max(reachedMs, clock.timeMs());
    servedMs += Math.min(Math.min(nowMs - readMs, timeMs - reachedMs), MAX_GAP_MS);
    readMs = nowMs;
    reachedMs = timeMs;
    return servedMs;
  }
}
