package dev.magpie.lab.bench;

import dev.magpie.lab.load.Pacer;
import dev.magpie.lab.load.SourceClients;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.load.WallClock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples what the nodes and this process use, from the load's start to the measurement's end. */
final class CostMeter implements Callable<CostMeter.Cost> {
  private static final long SAMPLE_MS = 2_000;

  /** Totals so far. */
  private record Sample(
      long atMs,
      long saved,
      List<Long> nodeCpuMs,
      long storedBytes,
      long processCpuMs,
      long checkerCpuMs,
      long senderCpuMs) {
    long serverCpuMs() {
      return nodeCpuMs.stream().mapToLong(ms -> ms).sum();
    }
  }

  /** See docs/benchmarks/benchmark.md. */
  record Cost(
      long savedPerSecond,
      BenchReport.Cpu cpuSecondsPerMillion,
      BenchReport.Cpu cores,
      double busiestNodeCores,
      BenchReport.Memory peakMemoryMb,
      @Nullable Double storedBytesPerEvent,
      long generatorLagMs) {}

  private final List<NodeMeter> nodes;
  private final Supplier<List<ProcessHandle>> localNodes;
  private final SourceClients fleet;
  private final Pacer pacer;
  private final Schedule schedule;
  private final long retentionMs;
  private final Thread checker = Thread.currentThread();
  private long nodePeakMb;
  private volatile boolean abandoned;

  /** The calling thread is taken to be the one that checks the results. */
  CostMeter(
      Target target,
      Supplier<List<ProcessHandle>> localNodes,
      SourceClients fleet,
      Pacer pacer,
      Schedule schedule) {
    nodes = target.nodes().stream().map(NodeMeter::new).toList();
    retentionMs = target.settings().retentionMs();
    this.localNodes = localNodes;
    this.fleet = fleet;
    this.pacer = pacer;
    this.schedule = schedule;
  }

  /** Ends the measurement at the next sample. */
  void abandon() {
    abandoned = true;
  }

  @Override
  public Cost call() throws InterruptedException {
    Sample idle = sampleAt(schedule.loadFromMs());
    Sample start = sampleAt(schedule.measuredFromMs());
    pacer.takeLagMs();
    Sample end = start;
    Sample untrimmed = start.atMs - idle.atMs < retentionMs ? start : idle;
    for (long atMs = schedule.measuredFromMs(); atMs < schedule.measuredToMs() && !abandoned; ) {
      atMs = Math.min(Math.max(atMs, end.atMs) + SAMPLE_MS, schedule.measuredToMs());
      end = sampleAt(atMs);
      untrimmed = end.atMs - idle.atMs < retentionMs ? end : untrimmed;
    }
    Sample last = end;
    long saved = end.saved - start.saved;
    long tookMs = Math.max(1, end.atMs - start.atMs);
    // A disk that shrank was being cleared of an earlier run.
    long grownBytes = untrimmed.storedBytes - idle.storedBytes;
    long busiestMs =
        IntStream.range(0, nodes.size())
            .mapToLong(i -> last.nodeCpuMs.get(i) - start.nodeCpuMs.get(i))
            .max()
            .orElse(0);
    return new Cost(
        saved * 1000 / tookMs,
        cpu(start, end, Math.max(1, saved) / 1000.0),
        cpu(start, end, (double) tookMs),
        BenchReport.round((double) busiestMs / tookMs),
        new BenchReport.Memory(nodePeakMb > 0 ? nodePeakMb : null, peakMb(ProcessHandle.current())),
        grownBytes > 0 && untrimmed.saved > 0
            ? BenchReport.round((double) grownBytes / untrimmed.saved)
            : null,
        pacer.takeLagMs());
  }

  private static BenchReport.Cpu cpu(Sample start, Sample end, double divisor) {
    long checkerMs = end.checkerCpuMs - start.checkerCpuMs;
    return new BenchReport.Cpu(
        BenchReport.round((end.serverCpuMs() - start.serverCpuMs()) / divisor),
        BenchReport.round((end.processCpuMs - start.processCpuMs - checkerMs) / divisor),
        BenchReport.round((end.senderCpuMs - start.senderCpuMs) / divisor),
        BenchReport.round(checkerMs / divisor));
  }

  private Sample sampleAt(long timeMs) throws InterruptedException {
    WallClock.sleepUntil(timeMs);
    // All at once, so that a silent node does not shift the others' readings.
    List<Thread> readers = new ArrayList<>();
    nodes.forEach(node -> readers.add(new Thread(node::read, "magpie-meter")));
    readers.forEach(Thread::start);
    long atMs = System.currentTimeMillis();
    long saved = fleet.stats().saved();
    long processMs =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
    long checkerMs =
        cpuMsOf(t -> t.equals(checker) || t.getName().startsWith(ReceiptTally.THREAD_NAME));
    long senderMs = cpuMsOf(thread -> thread.getName().startsWith("magpie-client"));
    for (ProcessHandle node : localNodes.get()) {
      Long peakMb = peakMb(node);
      nodePeakMb = Math.max(nodePeakMb, peakMb == null ? 0 : peakMb);
    }
    for (Thread reader : readers) {
      reader.join();
    }
    return new Sample(
        atMs,
        saved,
        nodes.stream().map(NodeMeter::cpuMs).toList(),
        nodes.stream().mapToLong(NodeMeter::storedBytes).sum(),
        processMs,
        checkerMs,
        senderMs);
  }

  private static long cpuMsOf(Predicate<Thread> chosen) {
    Thread[] threads = new Thread[2 * Thread.activeCount()];
    long nanos = 0;
    for (int i = Thread.enumerate(threads) - 1; i >= 0; i--) {
      if (chosen.test(threads[i])) {
        nanos +=
            Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(threads[i].getId()));
      }
    }
    return TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  /** The most resident memory that the process has had. Only Linux tells. */
  private static @Nullable Long peakMb(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .map(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
          .findFirst()
          .orElse(null);
    } catch (IOException goneOrNotLinux) {
      return null;
    }
  }
}
