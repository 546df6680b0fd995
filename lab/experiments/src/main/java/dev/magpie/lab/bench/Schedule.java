package dev.magpie.lab.bench;

import dev.magpie.protocol.Layout;

/** Load begins with window {@code first}; those in {@code [measuredFrom, last]} are measured. */
record Schedule(Layout layout, long first, long measuredFrom, long last) {
  // Time to set the threads going.
  private static final long LEAD_MS = 200;

  /** Begins with a fresh window, which holds no events of an earlier run. */
  static Schedule after(long nowMs, Layout layout, BenchPlan plan) {
    long first = layout.windowOf(nowMs + LEAD_MS) + 1;
    long measuredFrom = first + layout.windowOf(plan.warmupMs() - 1) + 1;
    return new Schedule(
        layout, first, measuredFrom, measuredFrom + layout.windowOf(plan.durationMs() - 1));
  }

  long loadFromMs() {
    return layout.startOf(first);
  }

  long measuredFromMs() {
    return layout.startOf(measuredFrom);
  }

  long measuredToMs() {
    return layout.endOf(last);
  }
}
