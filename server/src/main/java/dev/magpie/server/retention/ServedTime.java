package dev.magpie.server.retention;

import dev.magpie.server.runtime.Loop;

/**
 * For how long a log has had a running writer, over all its owners. Each owner goes on from the
 * {@link Stamp} of the log's last entry. Belongs to the owner's loop.
 */
public final class ServedTime {
  /** An owner reads this many times a second, so a longer gap means that it was paused. */
  private static final long MAX_GAP_MS = 1000;

  private final Loop loop;
  private long servedMs;
  private long readMs;

  public ServedTime(Loop loop, Stamp last) {
    this.loop = loop;
    this.servedMs = last.servedMs();
    this.readMs = loop.nowMs();
  }

  public long ms() {
    long nowMs = loop.nowMs();
    servedMs += Math.min(nowMs - readMs, MAX_GAP_MS);
    readMs = nowMs;
    return servedMs;
  }
}
