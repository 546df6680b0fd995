package dev.magpie.server.engine.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop work in rounds. Waking a thread costs more than handling a small batch, so
 * a loop that has run out of work sleeps until its round is over, and then takes all that has come.
 * An idle loop still answers at once, and one with a backlog never sleeps.
 *
 * <p>Only a batch can afford that wait, since it waits for its group's next entry anyway. Other
 * work {@linkplain #waker wakes} the loop, which then does not sleep for a round.
 */
public final class Pacing implements SelectStrategy {
  private static final FastThreadLocal<Alarm> ALARMS =
      new FastThreadLocal<>() {
        @Override
        protected Alarm initialValue() {
          return new Alarm();
        }
      };

  private static final class Alarm implements Runnable {
    final Thread loop = Thread.currentThread();
    volatile long rungNanos = System.nanoTime();

    @Override
    public void run() {
      rungNanos = System.nanoTime();
      LockSupport.unpark(loop);
    }
  }

  private final long roundNanos;
  private long roundEndNanos = System.nanoTime();

  Pacing(int roundMs) {
    roundNanos = roundMs * 1_000_000L;
  }

  /** Gives what ends the sleep of the calling event loop. That may be run on any thread. */
  public static Runnable waker() {
    return ALARMS.get();
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    int ready = poll.get();
    if (hasTasks || ready > 0) {
      return ready;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - ALARMS.get().rungNanos > roundNanos) {
      LockSupport.parkNanos(roundEndNanos - nowNanos);
    }
    roundEndNanos = System.nanoTime() + roundNanos;
    return SELECT;
  }
}
