package dev.magpie.lab.bench;

import dev.magpie.lab.load.Timings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last line of a benchmark. docs/benchmarks/benchmark.md explains each figure; names never
 * change.
 */
public record BenchReport(
    boolean ok,
    List<String> problems,
    long seed,
    long rate,
    int sources,
    long batchIntervalMs,
    int nodes,
    int spread,
    Windows windows,
    long savedPerSecond,
    long lostEvents,
    double redatedShare,
    double worstRedatedShare,
    Timings ackMs,
    Timings eventToAckMs,
    Timings freshnessMs,
    Tightness tightness,
    Folds folds,
    Cpu cpuSecondsPerMillion,
    Cpu cores,
    double busiestNodeCores,
    Memory peakMemoryMb,
    @Nullable Double storedBytesPerEvent,
    long generatorLagMs,
    long retries,
    long moves,
    List<Fault> faults,
    List<Long> stalledSources) {

  /** {@code first} and {@code last} bound the measured windows; the counts include the warm-up. */
  public record Windows(
      long first, long last, int complete, int partial, int missing, int wrong, int unchecked) {}

  /** The worst of the measured windows. */
  public record Tightness(int certain, double widestCount, double widestLatency) {}

  /** Means over the measured windows, but for the count of those that had a second round. */
  public record Folds(
      int secondRounds, long rootBytes, double unlistedOverLast, double latencyWidth) {}

  /** {@code clientIo} is a part of {@code clients}. */
  public record Cpu(double servers, double clients, double clientIo, double checker) {}

  public record Memory(@Nullable Long node, @Nullable Long load) {}

  /** {@code offsetMs} counts from the window's end. */
  public record Fault(String kind, String node, long window, long offsetMs) {}

  static double round(double figure) {
    return BigDecimal.valueOf(figure).round(new MathContext(4)).doubleValue();
  }
}
