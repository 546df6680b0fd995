package dev.magpie.server.sim;

/** A fault that ends by itself. */
final class Spell {
  private final Scheduler scheduler;
  private long endMs;

  Spell(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void lastFor(long ms) {
    endMs = Math.max(endMs, scheduler.nowMs() + ms);
  }

  boolean isOn() {
    return scheduler.nowMs() < endMs;
  }

  boolean wasOnWithin(long ms) {
    return endMs > 0 && scheduler.nowMs() < endMs + ms;
  }

  long leftMs() {
    return endMs - scheduler.nowMs();
  }
}
