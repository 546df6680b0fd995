package dev.magpie.server.retention;

import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.TimeOfDay;

/**
 * For how long a log has had a running writer, over all its owners. Each owner goes on from the
 * {@link Stamp} of the log's last entry. Belongs to the owner's loop.
 *
 * <p>A moment counts only if it passes for both this node and most voters, since any one machine's
 * clock source may run fast or jump.
 */
public final class ServedTime {
  /** It may count this much too much, until the polls of the voters show a fast clock source. */
  static final long MAX_EXCESS_MS = 1000;

  /** An owner reads this many times a second, so a longer gap is a pause or a jump. */
  private static final long MAX_GAP_MS = 1000;

  private final Loop loop;
  private final TimeOfDay clock;
  private double servedMs;
  private long readMs;

  public ServedTime(Loop loop, TimeOfDay clock, Stamp last) {
    this.loop = loop;
    this.clock = clock;
    this.servedMs = (double) last.servedMs();
    this.readMs = loop.nowMs();
  }

  public long ms() {
    long nowMs = loop.nowMs();
    if (nowMs - readMs <= MAX_GAP_MS) {
      servedMs += clock.pace() * (double) (nowMs - readMs);
    }
    readMs = nowMs;
    return (long) servedMs;
  }
}
