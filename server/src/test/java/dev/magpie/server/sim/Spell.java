package dev.magpie.server.sim;

/** A fault that ends by itself. */
final class Spell {
  private final Scheduler scheduler;
  private long endMs;
  private long allMs;

  Spell(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void lastFor(long ms) {
    long fromMs = Math.max(endMs, scheduler.nowMs());
    endMs = Math.max(endMs, scheduler.nowMs() + ms);
    allMs += Math.max(0, endMs - fromMs);
  }

  /** For how long it has been on so far, in all. */
  long lastedMs() {
    return allMs - Math.max(0, leftMs());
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
