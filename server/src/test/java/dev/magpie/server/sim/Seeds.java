package dev.magpie.server.sim;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Runs a range of seeds side by side, and sums up what they found and reached. */
public final class Seeds {
  private final SortedMap<Long, Throwable> failures = new TreeMap<>();
  private final Map<Rare, Long> seedsThatReached = new EnumMap<>(Rare.class);
  private final Map<Rare, Long> timesReached = new EnumMap<>(Rare.class);
  private long simulatedMs;

  /** Takes {@code SEED} to tell its story, or {@code FIRST COUNT THREADS}. */
  public static void main(String[] args) {
    long first = Long.parseLong(args[0]);
    if (args.length == 1) {
      System.out.printf(
          "passed, with trace %x%n", Simulation.run(first, System.out::println).trace());
      return;
    }
    long count = Long.parseLong(args[1]);
    Seeds seeds = run(first, count, Integer.parseInt(args[2]));
    seeds.timesReached.forEach(
        (path, times) ->
            System.out.printf(
                "%-34s %,11d times in %,7d seeds%n", path, times, seeds.seedsReaching(path)));
    System.out.printf(
        "%d of %d seeds failed; %d simulated minutes%n",
        seeds.failures.size(), count, seeds.simulatedMs / 60_000);
    System.exit(seeds.failures.isEmpty() ? 0 : 1);
  }

  static Seeds run(long first, long count, int threads) {
    silenceNodes();
    Seeds seeds = new Seeds();
    AtomicLong next = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed = next.getAndIncrement();
              seed < first + count;
              seed = next.getAndIncrement()) {
            seeds.run(seed);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(work, task -> new Thread(task).start()))
        .limit(threads)
        .toList()
        .forEach(CompletableFuture::join);
    return seeds;
  }

  /**
   * The first of these seeds to break one of the named promises and how, or nothing. A bug may trip
   * another check first at some seeds. Called across class loaders.
   */
  public static String firstBreach(long count, List<String> promises) {
    silenceNodes();
    for (long seed = 0; seed < count; seed++) {
      try {
        Simulation.run(seed, line -> {});
      } catch (AssertionError | RuntimeException failure) {
        if (promises.stream().anyMatch(failure.toString()::contains)) {
          return "seed " + seed + ": " + failure;
        }
      }
    }
    return "";
  }

  /** Nodes warn of every takeover and partial result. */
  @SuppressWarnings("LockOnNonEnclosingClassLiteral")
  static void silenceNodes() {
    // SLF4J starts under this lock, and hands out stand-ins to other threads meanwhile.
    synchronized (LoggerFactory.class) {
      for (String part :
          new String[] {"failover", "result.publish", "history.views", "engine.storage", "clock"}) {
        ((Logger) LoggerFactory.getLogger("dev.magpie.server." + part)).setLevel(Level.OFF);
      }
    }
  }

  synchronized SortedMap<Long, Throwable> failures() {
    return failures;
  }

  synchronized long seedsReaching(Rare path) {
    return seedsThatReached.getOrDefault(path, 0L);
  }

  private void run(long seed) {
    try {
      passed(Simulation.run(seed, line -> {}));
    } catch (AssertionError | RuntimeException failure) {
      failed(seed, failure);
    }
  }

  private synchronized void passed(Scheduler run) {
    simulatedMs += run.nowMs();
    run.reached()
        .forEach(
            (path, times) -> {
              timesReached.merge(path, times, Long::sum);
              seedsThatReached.merge(path, 1L, Long::sum);
            });
  }

  private synchronized void failed(long seed, Throwable failure) {
    failures.put(seed, failure);
    System.out.printf("seed %d: %.300s%n", seed, failure);
  }
}
