package dev.magpie.server.sim;

import dev.magpie.protocol.Event;
import java.util.ArrayList;
import java.util.List;

/**
 * An application that has events at a steady rate whatever becomes of them, and sends them often
 * enough to be in time. So only a fault can keep one out of its window.
 */
final class SteadySender {
  /**
   * @param inOrder whether it sends nothing new while a batch is unanswered
   * @param oneAddress whether it knows only one node
   * @param backOffMs its pause after a try that has failed
   * @param poisson whether its events come at random times
   */
  record Habits(
      boolean watermarks, boolean inOrder, boolean oneAddress, long backOffMs, boolean poisson) {}

  static final long FLUSH_MS = 250;
  private static final long GAP_MS = 20;

  final String name;
  final List<Event> recorded = new ArrayList<>();
  private final Scheduler scheduler;
  private final Source source;
  private final Habits habits;
  private long nextEventMs;
  private int sent;

  SteadySender(Simulation world, int index, Habits habits) {
    this.name = "steady-" + index;
    this.scheduler = world.scheduler;
    this.habits = habits;
    source = new Source(world, name, "s", 0);
    source.backOffFor(habits.backOffMs);
    if (habits.oneAddress) {
      source.knowOnly(world.hosts.get(index % world.hosts.size()));
    }
    if (habits.watermarks) {
      source.sendWatermarks(0);
    }
    nextEventMs = source.clockMs();
    scheduler.after(scheduler.between(1, FLUSH_MS), this::flush);
  }

  private void flush() {
    while (nextEventMs < source.clockMs()) {
      recorded.add(new Event(nextEventMs, "m" + recorded.size() % 7, "eu", 1));
      double gaps = habits.poisson ? -Math.log(scheduler.between(1, 1 << 20) / 0x1p20) : 1;
      nextEventMs += Math.round(gaps * GAP_MS);
    }
    if (!habits.inOrder || source.isAnsweredUpTo(scheduler.nowMs())) {
      source.send(List.copyOf(recorded.subList(sent, recorded.size())));
      sent = recorded.size();
    }
    scheduler.after(FLUSH_MS, this::flush);
  }
}
