package dev.magpie.lab.bench;

import dev.magpie.lab.load.LoadPlan;

/** Both times are rounded up to whole windows. The warm-up is checked, but not measured. */
public record BenchPlan(LoadPlan load, long warmupMs, long durationMs) {
  public BenchPlan {
    if (durationMs <= 0) {
      throw new IllegalArgumentException("the duration must be more than zero");
    }
  }
}
