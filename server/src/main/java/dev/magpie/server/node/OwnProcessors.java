package dev.magpie.server.node;

import com.sun.management.OperatingSystemMXBean;
import dev.magpie.server.failover.placement.Processors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/** This process's processors, as the operating system accounts for them. */
final class OwnProcessors implements Processors {
  /** Longer than the slice that a throttled process gets in one piece. */
  private static final long TRIAL_NANOS = 40_000_000;

  /** With less work, a node is not crowded whatever is taken from it. */
  private static final double WORTH_WATCHING = 0.015;

  private static final long TICK_NANOS = 10_000_000;
  private static final long SAMPLE_NANOS = 2_000_000_000;
  private static final long GLANCE_NANOS = 80_000_000;
  private static final long MOMENT_NANOS = 250_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final String CPU = "cpu";
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Time that a hypervisor took is in neither, so a full virtual machine counts as full. */
  record Ticks(long used, long idle) {
    static final Ticks NONE = new Ticks(0, 0);

    /** From the lines of /proc/stat, for a list of processors such as {@code 0-3,8}. */
    static Ticks of(List<String> stat, String allowed) {
      return of(stat, allowed, false);
    }

    /** Processes of a low priority make way, so their time may count as idle. */
    static Ticks of(List<String> stat, String allowed, boolean nicedIsIdle) {
      BitSet own = parse(allowed);
      long used = 0;
      long idle = 0;
      for (String line : stat) {
        String name = line.substring(0, Math.max(0, line.indexOf(' ')));
        if (!name.startsWith(CPU) || name.equals(CPU)) {
          continue;
        }
        if (own.get(Integer.parseInt(name.substring(CPU.length())))) {
          long[] ticks =
              Arrays.stream(line.split(" ", 9), 1, 8).mapToLong(Long::parseLong).toArray();
          long waiting = ticks[3] + ticks[4] + (nicedIsIdle ? ticks[1] : 0);
          idle += waiting;
          used += Arrays.stream(ticks).sum() - waiting;
        }
      }
      return new Ticks(used, idle);
    }

    double busySince(Ticks earlier) {
      long all = used + idle - earlier.used - earlier.idle;
      return all > 0 ? (double) (used - earlier.used) / all : 0;
    }

    /** Whether they were full, and other processes than this one had a good part of them. */
    boolean contendedSince(Ticks earlier, long ownNanos) {
      long usedNanos = (used - earlier.used) * TICK_NANOS;
      return busySince(earlier) >= FULL && 3 * (usedNanos - ownNanos) >= usedNanos;
    }

    private static BitSet parse(String allowed) {
      BitSet processors = new BitSet();
      for (String range : allowed.split(",", -1)) {
        String[] ends = range.split("-", -1);
        processors.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
      }
      return processors;
    }
  }

  private final WarmUp warmUp;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final List<Thread> computeThreads = new CopyOnWriteArrayList<>();
  private final List<Long> workThreadIds = new CopyOnWriteArrayList<>();
  private final Standstills standstills = new Standstills();
  private final RecentLoad recentLoad = new RecentLoad(this::readCounters);
  private final Executor compute;
  private String allowed = readAllowed();
  private Ticks sample = readTicks();
  private long sampledNanos = System.nanoTime();
  private boolean full;
  private Ticks glance = sample;
  private long glancedNanos = sampledNanos;
  private long ownNanos = system.getProcessCpuTime();
  // When a glance last found no contention.
  private long idledNanos = sampledNanos;

  /** With this many compute threads. */
  OwnProcessors(int threads, WarmUp warmUp) {
    this.warmUp = warmUp;
    ThreadFactory factory = new DefaultThreadFactory("compute", true);
    this.compute =
        Executors.newFixedThreadPool(
            threads,
            task -> {
              Thread thread = factory.newThread(task);
              computeThreads.removeIf(old -> old.getState() == Thread.State.TERMINATED);
              computeThreads.add(thread);
              return thread;
            });
  }

  /** The threads that replay and fold. */
  Executor compute() {
    return compute;
  }

  /** Names threads that batches pass. */
  void watchWork(List<? extends Executor> threads) {
    threads.forEach(its -> its.execute(() -> workThreadIds.add(Thread.currentThread().getId())));
  }

  @Override
  public synchronized Load load() {
    Load load = recentLoad.at(System.nanoTime());
    if (load.work() >= WORTH_WATCHING) {
      standstills.keepWatching();
    }
    return load;
  }

  /** Under a quota there are fewer processors than it may run on, and the others seem idle. */
  private RecentLoad.Reading readCounters() {
    int count = Runtime.getRuntime().availableProcessors();
    long now = System.nanoTime();
    Ticks ticks = readTicks(true);
    return new RecentLoad.Reading(
        now,
        ticks.equals(Ticks.NONE) ? now : ticks.idle * TICK_NANOS / count,
        system.getProcessCpuTime() / count,
        workThreadIds.stream().mapToLong(THREADS::getThreadCpuTime).sum() / count,
        standstills.nanos());
  }

  @Override
  public long computedMs() {
    long nanos = 0;
    for (Thread thread : computeThreads) {
      nanos += Math.max(0, THREADS.getThreadCpuTime(thread.getId()));
    }
    return nanos / 1_000_000;
  }

  @Override
  public synchronized boolean areFull() {
    if (System.nanoTime() - sampledNanos >= SAMPLE_NANOS) {
      Ticks earlier = sample;
      allowed = readAllowed();
      sample = readTicks();
      sampledNanos = System.nanoTime();
      full = sample.busySince(earlier) >= FULL;
    }
    return full;
  }

  @Override
  public synchronized boolean areFullNow() {
    if (System.nanoTime() - glancedNanos >= GLANCE_NANOS) {
      Ticks earlier = glance;
      long earlierOwnNanos = ownNanos;
      glance = readTicks();
      ownNanos = system.getProcessCpuTime();
      glancedNanos = System.nanoTime();
      if (!glance.contendedSince(earlier, ownNanos - earlierOwnNanos)) {
        idledNanos = glancedNanos;
      }
    }
    return glancedNanos - idledNanos >= MOMENT_NANOS;
  }

  @Override
  public boolean needsWarmUp() {
    return warmUp.isUseful();
  }

  @Override
  public synchronized boolean wereContended() {
    return glancedNanos != idledNanos;
  }

  @Override
  public boolean isWarm() {
    return !warmUp.isSampling();
  }

  @Override
  public CompletableFuture<Double> trySpeed() {
    return CompletableFuture.supplyAsync(OwnProcessors::spin, compute);
  }

  private static double spin() {
    long beganNanos = System.nanoTime();
    long usedNanos = THREADS.getCurrentThreadCpuTime();
    while (usedNanos >= 0 && THREADS.getCurrentThreadCpuTime() - usedNanos < TRIAL_NANOS) {
      Thread.onSpinWait();
    }
    return (double) TRIAL_NANOS / (System.nanoTime() - beganNanos);
  }

  private static String readAllowed() {
    try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
      return status
          .filter(line -> line.startsWith(ALLOWED))
          .findAny()
          .orElse(ALLOWED)
          .substring(ALLOWED.length())
          .strip();
    } catch (IOException | UncheckedIOException notLinux) {
      return "";
    }
  }

  Ticks readTicks() {
    return readTicks(false);
  }

  /** It runs at every heartbeat, so it leaves out the long lines that count interrupts. */
  private synchronized Ticks readTicks(boolean nicedIsIdle) {
    try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return Ticks.of(
          stat.lines().takeWhile(line -> line.startsWith(CPU)).toList(), allowed, nicedIsIdle);
    } catch (IOException | RuntimeException notLinux) {
      return Ticks.NONE;
    }
  }
}
