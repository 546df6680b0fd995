package dev.magpie.server.group.owner;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.FlushSchedule;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a group's next save at the first flush after its last append. Thread-safe. */
final class SaveTimer {
  /**
   * An append this shortly before a flush counts as part of it, since clocks are read to the ms.
   */
  private static final long EARLY_MS = 2;

  private final Context context;
  private final OwnerTerm term;
  private final Runnable save;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile long lastAppendMs;

  SaveTimer(Context context, OwnerTerm term, Runnable save) {
    this.context = context;
    this.term = term;
    this.save = save;
    noteAppend();
  }

  void noteAppend() {
    lastAppendMs = term.loop().nowMs();
  }

  void schedule() {
    if (!scheduled.compareAndSet(false, true)) {
      return;
    }
    long beatMs = FlushSchedule.PERIOD_MS;
    long sinceMs = term.loop().nowMs() - lastAppendMs - EARLY_MS;
    long waitMs = Math.max(0, beatMs - Math.floorMod(context.timeMs() - sinceMs, beatMs) - sinceMs);
    term.schedule(
        waitMs,
        () -> {
          scheduled.set(false);
          save.run();
        });
  }
}
