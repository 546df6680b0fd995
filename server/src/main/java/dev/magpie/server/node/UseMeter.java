package dev.magpie.server.node;

import dev.magpie.server.api.port.Intervals.Use;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Measures what the processors and the port's threads have done since it was last asked. */
final class UseMeter {
  private static final double TICK_NANOS = 1e7;

  /** The time that each has had so far, in nanoseconds. */
  record Reading(double at, double idle, double user, double system, List<Long> portThreads) {
    /** Under a quota, the node has no more room than that leaves, however idle the machine is. */
    Use since(Reading earlier, int processors) {
      double elapsed = at - earlier.at;
      double all = elapsed * processors;
      double computing = (user - earlier.user) / all;
      double own = computing + (system - earlier.system) / all;
      long portThread = 0;
      for (int i = 0; i < earlier.portThreads.size(); i++) {
        portThread = Math.max(portThread, portThreads.get(i) - earlier.portThreads.get(i));
      }
      return new Use(
          Math.max(own, 1 - (idle - earlier.idle) / all), computing, portThread / elapsed);
    }
  }

  private final OwnProcessors processors;
  private final List<Long> portThreadIds = new CopyOnWriteArrayList<>();
  private Reading last;

  UseMeter(OwnProcessors processors, List<EventExecutor> portThreads) {
    this.processors = processors;
    portThreads.forEach(
        its -> its.execute(() -> portThreadIds.add(Thread.currentThread().getId())));
    last = read();
  }

  Use get() {
    Reading earlier = last;
    last = read();
    return last.since(earlier, Runtime.getRuntime().availableProcessors());
  }

  private Reading read() {
    double now = (double) System.nanoTime();
    List<Long> port =
        portThreadIds.stream().map(ManagementFactory.getThreadMXBean()::getThreadCpuTime).toList();
    try {
      String stat = Files.readString(Path.of("/proc/self/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')')).split(" ", 15);
      double user = Long.parseLong(fields[12]) * TICK_NANOS;
      double system = Long.parseLong(fields[13]) * TICK_NANOS;
      return new Reading(now, processors.readTicks().idle() * TICK_NANOS, user, system, port);
    } catch (IOException notLinux) {
      return new Reading(now, now * Runtime.getRuntime().availableProcessors(), 0, 0, port);
    }
  }
}
