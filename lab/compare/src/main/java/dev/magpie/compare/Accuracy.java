package dev.magpie.compare;

import dev.magpie.lab.shapes.Sample;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import java.util.EnumMap;
import java.util.Map;

/** Prints the tables of accuracy and size. Arguments: the first seed, and the number of windows. */
public final class Accuracy {
  static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final int EVENTS = 30_000_000;

  private Accuracy() {}

  public static void main(String[] args) {
    long firstSeed = Long.parseLong(args[0]);
    int windows = Integer.parseInt(args[1]);
    CountScores counts = new CountScores();
    Map<LatencyScores.Distribution, LatencyScores> latencies =
        new EnumMap<>(LatencyScores.Distribution.class);
    for (long seed = firstSeed; seed < firstSeed + windows; seed++) {
      System.err.println("compare: window of seed " + seed);
      Sample sample = Sample.generate(new Traffic(Mix.REFERENCE, seed), EVENTS);
      int[][] shards = sample.split(LAYOUT);
      counts.add(sample, shards);
      for (LatencyScores.Distribution distribution : LatencyScores.Distribution.values()) {
        latencies.computeIfAbsent(distribution, LatencyScores::new).add(sample, shards);
      }
    }
    System.out.println(windows + " windows of 30 M events, from seed " + firstSeed + "\n");
    System.out.println(counts.table());
    latencies.values().forEach(scores -> System.out.println(scores.table()));
  }
}
