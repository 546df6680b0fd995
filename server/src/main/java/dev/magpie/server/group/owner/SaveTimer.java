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

  /** With so many batches in an entry, more are sure to come. */
  private static final int CROWD = 8;

  /** One batch in so many may have to wait for a second flush. */
  private static final int FEW = 64;

  private final Context context;
  private final OwnerTerm term;
  private final Runnable save;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile long lastAppendMs;
  private volatile boolean shortOfRoom;
  // How many batches the last flush took. It belongs to the loop.
  private int flushed;

  SaveTimer(Context context, OwnerTerm term, Runnable save) {
    this.context = context;
    this.term = term;
    this.save = save;
    noteAppend();
  }

  void setShortOfRoom(boolean isShort) {
    shortOfRoom = isShort;
  }

  void noteAppend() {
    lastAppendMs = term.loop().nowMs();
  }

  /**
   * Whether to leave this flush out, with so many batches waiting. Clients aim at every other one,
   * and the few that miss it are not worth an entry. Nor are more of them, on a node that is short
   * of room. Call on the loop.
   */
  boolean skipsFlush(int waiting) {
    boolean few = flushed >= CROWD && waiting * FEW <= flushed;
    if ((few || shortOfRoom) && !FlushSchedule.isAimedAt(context.timeMs())) {
      noteAppend();
      return true;
    }
    flushed = waiting;
    return false;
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
