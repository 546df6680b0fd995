package dev.magpie.server.history.query;

import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Holds the work for queries back from just before a window's end until its result is published, so
 * that the close has all cores. A result that is late gets half of each window at most.
 *
 * @param latest the latest window that is published
 */
public record ResultsFirst(
    Executor threads, Loop loop, Layout layout, TimeOfDay clock, LongSupplier latest)
    implements Executor {
  /** For the steps and reads that are under way to end, and for the senders' last batches. */
  private static final long LEAD_MS = 100;

  private static final long MAX_HOLD_MS = 2000;
  private static final long POLL_MS = 10;

  @Override
  public void execute(Runnable task) {
    threads.execute(
        () -> {
          if (isResultDue()) {
            loop.schedule(POLL_MS, () -> execute(task));
          } else {
            task.run();
          }
        });
  }

  private boolean isResultDue() {
    long soonMs = clock.timeMs() + Math.min(LEAD_MS, layout.windowMs() / 10);
    long window = layout.windowOf(soonMs);
    return latest.getAsLong() < window - 1
        && soonMs - layout.startOf(window) < Math.min(MAX_HOLD_MS, layout.windowMs() / 2);
  }
}
