package dev.magpie.server.ingest.credit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/** Credits in real time, for the tests of the port. All requests count as of one window. */
public final class TestCredits {
  /** A source may hold 512 KB of this. */
  public static final Capacity SMALL = new Capacity(1 << 30, 1 << 20, 8 << 20);

  public static final Capacity ROOMY = new Capacity(1 << 30, 64 << 20, 32 << 20);

  private TestCredits() {}

  public static Credits of(Layout layout, Capacity capacity) {
    return new Credits(layout, new Timers(), capacity, new OneWindow());
  }

  private static final class Timers implements Loop {
    private final long beganNanos = System.nanoTime();

    @Override
    public long nowMs() {
      return NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      CompletableFuture.delayedExecutor(delayMs, MILLISECONDS).execute(task);
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }
  }

  private static final class OneWindow implements Credits.Windows {
    @Override
    public long oldest() {
      return 0;
    }

    @Override
    public long current() {
      return 0;
    }

    @Override
    public void noteRefused(Claim claim, long events) {}

    @Override
    public void noteHeld(int group, BatchId batch) {}
  }
}
