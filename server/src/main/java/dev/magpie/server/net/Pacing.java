package dev.magpie.server.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop work in rounds. Waking a thread costs more than handling a small batch, so
 * a loop that has run out of work sleeps until its round is over, and then takes all that has come.
 * An idle loop still answers at once, and one with a backlog never sleeps.
 */
final class Pacing implements SelectStrategy {
  private final long roundNanos;
  private long roundEndNanos = System.nanoTime();

  Pacing(int roundMs) {
    roundNanos = roundMs * 1_000_000L;
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    int ready = poll.get();
    if (hasTasks || ready > 0) {
      return ready;
    }
    LockSupport.parkNanos(roundEndNanos - System.nanoTime());
    roundEndNanos = System.nanoTime() + roundNanos;
    return SELECT;
  }
}
