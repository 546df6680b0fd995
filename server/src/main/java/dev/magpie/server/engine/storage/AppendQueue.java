package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the appends of all of a store's writers to its loop, in order. Those that can wait leave
 * together, and so share one wake-up, one write to each bookie and one sync there. Thread-safe.
 */
final class AppendQueue {
  private final Loop loop;
  private List<Runnable> waiting = new ArrayList<>();
  private long dueMs = Long.MAX_VALUE;

  AppendQueue(Loop loop) {
    this.loop = loop;
  }

  /** Runs the append on the loop within this time, after all that were added before. */
  void add(Runnable append, long withinMs) {
    long itsDueMs = loop.nowMs() + withinMs;
    synchronized (this) {
      waiting.add(append);
      if (itsDueMs >= dueMs) {
        return;
      }
      dueMs = itsDueMs;
    }
    if (withinMs == 0) {
      loop.execute(this::drain);
    } else {
      loop.schedule(withinMs, this::drain);
    }
  }

  private void drain() {
    List<Runnable> due;
    synchronized (this) {
      due = waiting;
      waiting = new ArrayList<>();
      dueMs = Long.MAX_VALUE;
    }
    due.forEach(Runnable::run);
  }
}
