package dev.magpie.server.node;

import dev.magpie.server.failover.placement.Processors.Load;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Works out the {@link Load} of the last seconds from the operating system's counters. */
final class RecentLoad {
  /**
   * The time that each has had so far, in nanoseconds for each processor.
   *
   * @param own the whole process
   * @param work its threads that batches pass
   * @param stood see {@link Standstills}
   */
  record Reading(long at, long idle, long own, long work, long stood) {}

  private static final long STEP_NANOS = 250_000_000;
  private static final long MOMENT_NANOS = 750_000_000;

  /** The collector or a busy hypervisor stops a process for less, and both count already. */
  private static final double LEAST_STOOD = 0.25;

  private final Supplier<Reading> counters;
  private final Deque<Reading> readings = new ArrayDeque<>();
  private Load load = Load.NONE;

  RecentLoad(Supplier<Reading> counters) {
    this.counters = counters;
  }

  Load at(long nowNanos) {
    if (readings.isEmpty() || nowNanos - readings.getLast().at >= STEP_NANOS) {
      Reading now = counters.get();
      readings.addLast(now);
      Reading first = null;
      while (now.at - readings.getFirst().at >= Load.OVER_MS * 1_000_000) {
        first = readings.removeFirst();
      }
      load = first == null ? load : between(first, now);
    }
    return load;
  }

  private Load between(Reading first, Reading last) {
    double all = (double) (last.at - first.at);
    Reading lately =
        readings.stream()
            .filter(one -> last.at - one.at >= MOMENT_NANOS)
            .reduce(first, (earlier, later) -> later);
    return new Load(
        (last.own - first.own) / all,
        (last.work - first.work) / all,
        takenBetween(first, last),
        takenBetween(lately, last));
  }

  /**
   * What is neither idle nor its own was taken, be it by another process or by a hypervisor. So was
   * idle time in which the process was kept from running.
   */
  private static double takenBetween(Reading first, Reading last) {
    double all = (double) (last.at - first.at);
    double own = (last.own - first.own) / all;
    double idle = Math.min(1 - own, (last.idle - first.idle) / all);
    double stood = (last.stood - first.stood) / all;
    return Math.max(0, 1 - own - Math.max(0, idle - (stood < LEAST_STOOD ? 0 : stood)));
  }
}
