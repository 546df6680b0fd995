package dev.magpie.server.node;

import com.sun.management.OperatingSystemMXBean;
import dev.magpie.server.contracts.runtime.Threads;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the JIT optimise only as fast as the node has room for it.
 *
 * <p>Before HotSpot optimises a method, it runs it for a while in code that gathers a profile and
 * takes about twice as long. Left alone, it does that to all of a node's code at once when the load
 * comes, and the optimiser takes a third of the processors besides. HotSpot also has quick code
 * without a profile, in which it parks methods while the optimiser's queue is long. So this has it
 * park every method there, and lets them out for a part of each period, the less the busier the
 * process is. A parked method asks once in 2,048 calls, so the hottest get out first.
 *
 * <p>See journal/decisions/operations/pacing-the-jit.md.
 */
public final class JitPacer {
  private static final Logger LOG = LoggerFactory.getLogger(JitPacer.class);

  // A method is parked if the optimiser's queue is longer than the first of these options, and is
  // let out if it is no longer than the second.
  private static final long USUAL_PARK_ABOVE = 5;
  private static final long USUAL_RELEASE_UP_TO = 2;
  private static final long BELOW_ANY_QUEUE = -1;

  // A method gets out in any case after twice so many calls. The code for each event must, even
  // under a backlog, and the code for each batch must not. Long loops get out by themselves.
  private static final long USUAL_OLD_PERCENT = 1000;
  private static final long OLD_PERCENT = 100_000;

  private static final long PERIOD_NANOS = 200_000_000;

  /** Up to this share of its processors, a process has room for all that the JIT may want. */
  private static final double ROOMY = 0.3;

  /** Each further share of this size halves the time in which methods are let out. */
  private static final double HALVING = 0.1;

  /** A node that is always busy gets warm too. */
  private static final double LEAST_OPEN = 0.004;

  private JitPacer() {}

  /** Call it early, and once. The thread ends if this JVM does not allow it. */
  public static Thread start() {
    Thread pacer = Threads.daemon("jit-pacer", JitPacer::run);
    pacer.start();
    return pacer;
  }

  private static void run() {
    List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
    if (options.contains("-XX:TieredStopAtLevel=1")) {
      return; // A small node has no optimiser.
    }
    try {
      VmFlags flags = new VmFlags();
      LongConsumer parkAbove = flags.setterOf("Tier3DelayOn", USUAL_PARK_ABOVE);
      LongConsumer releaseUpTo = flags.setterOf("Tier3DelayOff", USUAL_RELEASE_UP_TO);
      LongConsumer oldPercent = flags.setterOf("TieredOldPercentage", USUAL_OLD_PERCENT);
      oldPercent.accept(OLD_PERCENT);
      parkAbove.accept(BELOW_ANY_QUEUE);
      pace(releaseUpTo);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      LOG.info("The JIT keeps its own pace, since this JVM lacks {}", e.getMessage());
    }
  }

  /** The part of a period in which methods are let out, if the process is so busy. */
  static double openShare(double busy) {
    return Math.max(LEAST_OPEN, Math.min(1, Math.pow(0.5, (busy - ROOMY) / HALVING)));
  }

  private static void pace(LongConsumer releaseUpTo) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int processors = Runtime.getRuntime().availableProcessors();
    double busy = 1;
    while (true) {
      long beganNanos = System.nanoTime();
      long usedNanos = system.getProcessCpuTime();
      long openNanos = (long) (PERIOD_NANOS * openShare(busy));
      releaseUpTo.accept(USUAL_RELEASE_UP_TO);
      LockSupport.parkNanos(openNanos);
      if (openNanos < PERIOD_NANOS) {
        releaseUpTo.accept(BELOW_ANY_QUEUE);
        LockSupport.parkNanos(PERIOD_NANOS - openNanos);
      }
      double latest =
          (double) (system.getProcessCpuTime() - usedNanos)
              / (processors * (System.nanoTime() - beganNanos));
      // One quiet period is no room, since the work that it would let in comes seconds later.
      busy = Math.max(latest, (3 * busy + latest) / 4);
    }
  }
}
