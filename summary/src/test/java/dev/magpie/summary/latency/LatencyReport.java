package dev.magpie.summary.latency;

import static dev.magpie.summary.latency.ReferenceWindow.EVENTS;
import static dev.magpie.summary.latency.ReferenceWindow.REGIONS;

import dev.magpie.summary.latency.LatencySettings.Parts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Prints the figures in summary/proofs-latency.md. Times are the best of five, on one thread.
 * Arguments: the seed, and "hostile" for the table of input orders.
 */
final class LatencyReport {
  private static double millis;

  private LatencyReport() {}

  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    if (args.length > 1) {
      hostileOrders(seed);
    } else {
      referenceLoad(new ReferenceWindow(seed));
    }
  }

  private static void referenceLoad(ReferenceWindow window) {
    LatencyRecorder[][] shards = timed(() -> window.record(LatencySettings.DEFAULT));
    System.out.printf("record: %.1f ns an event%n", millis * 1e6 / EVENTS);
    printPerShard("recorders", shards, LatencyRecorder::heapBytes);
    LatencySummary[][] leaves = timed(() -> seal(shards));
    System.out.printf("seal: %.0f ms, %.1f ns an event%n", millis, millis * 1e6 / EVENTS);
    printPerShard("shipped", leaves, leaf -> leaf.toBytes().length);
    List<LatencySummary> all = Arrays.stream(leaves).flatMap(Arrays::stream).toList();
    List<byte[]> bytes = timed(() -> all.stream().map(LatencySummary::toBytes).toList());
    System.out.printf("encode every leaf: %.0f ms%n", millis);
    timed(() -> bytes.stream().map(LatencySummary::fromBytes).toList());
    System.out.printf("decode every leaf: %.0f ms%n", millis);

    fold("chain", leaves, parts -> ReferenceWindow.chain(parts, 1));
    fold("16 chains of 16", leaves, ReferenceWindow::chainOfChains);
    fold("binary", leaves, parts -> balanced(parts, 2, 8, false));
    fold("binary, by level", leaves, parts -> balanced(parts, 2, 8, true));
    fold("16-ary, by level", leaves, parts -> balanced(parts, 16, 2, true));
    fold("flat", leaves, LatencySummary::merge);
    for (Parts parts : List.of(Parts.RANKS_ONLY, Parts.HISTOGRAM_ONLY)) {
      LatencySummary[][] alone =
          timed(() -> seal(window.record(LatencySettings.DEFAULT.with(parts))));
      System.out.printf("%s: %.1f ns an event, sealed%n", parts, millis * 1e6 / EVENTS);
      printPerShard("shipped", alone, leaf -> leaf.toBytes().length);
      fold("16 chains of 16", alone, ReferenceWindow::chainOfChains);
    }
  }

  private static void hostileOrders(long seed) {
    for (Streams stream : Streams.values()) {
      for (int n : new int[] {100_000, 10_000_000}) {
        LatencyRecorder recorder = new LatencyRecorder();
        long peak = 0;
        for (long value : stream.generate(n, new SplittableRandom(seed))) {
          recorder.add(value);
          if (recorder.count() % LatencyRecorder.BATCH == 1) {
            peak = Math.max(peak, recorder.heapBytes());
          }
        }
        LatencySummary leaf = recorder.summarize();
        System.out.printf(
            "%-28s n %,10d: peak %,7d KB, %,7d tuples, %,7d bytes, rank error %.4f%n",
            stream, n, peak / 1_000, leaf.tuples(), leaf.toBytes().length, leaf.rankError());
      }
    }
  }

  private static LatencySummary[][] seal(LatencyRecorder[][] shards) {
    return Arrays.stream(shards)
        .map(s -> Arrays.stream(s).map(LatencyRecorder::summarize).toArray(LatencySummary[]::new))
        .toArray(LatencySummary[][]::new);
  }

  private static LatencySummary balanced(
      List<LatencySummary> parts, int fanIn, int depth, boolean byLevel) {
    List<LatencySummary> level = parts;
    for (int height = 1; height <= depth; height++) {
      List<LatencySummary> next = new ArrayList<>();
      for (int from = 0; from < level.size(); from += fanIn) {
        double spent = byLevel ? (double) height / depth : 1;
        next.add(LatencySummary.merge(level.subList(from, from + fanIn), spent));
      }
      level = next;
    }
    return level.get(0);
  }

  private static void fold(
      String name, LatencySummary[][] leaves, Function<List<LatencySummary>, LatencySummary> tree) {
    List<List<LatencySummary>> regions =
        IntStream.range(0, REGIONS)
            .mapToObj(r -> Arrays.stream(leaves).map(shard -> shard[r]).toList())
            .toList();
    List<LatencySummary> roots = timed(() -> regions.stream().map(tree).toList());
    System.out.printf(
        "%-18s %4.0f ms, %5.0f tuples a root, widest p50 / p99 / p99.9: %.2f / %.2f / %.2f %%%n",
        name,
        millis,
        roots.stream().mapToInt(LatencySummary::tuples).average().orElseThrow(),
        widest(roots, 0.5),
        widest(roots, 0.99),
        widest(roots, 0.999));
  }

  private static double widest(List<LatencySummary> roots, double q) {
    return roots.stream()
        .map(root -> root.quantile(q))
        .mapToDouble(p -> 100.0 * (p.upper() - p.lower()) / p.lower())
        .max()
        .orElseThrow();
  }

  private static <T> void printPerShard(String what, T[][] shards, ToLongFunction<T> bytes) {
    var sizes =
        Arrays.stream(shards)
            .mapToLong(shard -> Arrays.stream(shard).mapToLong(bytes).sum())
            .summaryStatistics();
    System.out.printf(
        "%s: %.1f KB a shard, at most %.1f%n",
        what, sizes.getAverage() / 1e3, sizes.getMax() / 1e3);
  }

  private static <T> T timed(Supplier<T> work) {
    millis = Double.MAX_VALUE;
    for (int run = 1; ; run++) {
      long start = System.nanoTime();
      T result = work.get();
      millis = Math.min(millis, (System.nanoTime() - start) / 1e6);
      if (run == 5) {
        return result;
      }
    }
  }
}
