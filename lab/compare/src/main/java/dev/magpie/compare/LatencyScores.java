package dev.magpie.compare;

import dev.magpie.lab.shapes.Sample;
import dev.magpie.protocol.WindowResult;
import dev.magpie.summary.latency.LatencySummary;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Every rival's answers for one distribution. Each folds its 256 shards in a chain. */
final class LatencyScores {
  enum Distribution {
    /** Log-normal with a Pareto tail. */
    REFERENCE,
    /** Everything between 100 and 101 ms. */
    NARROW,
    /** One request in 100 times out at 10 s, so p99 stands at the edge. */
    CLIFF;

    long latency(Sample sample, int event) {
      long drawn = sample.latency(event);
      return switch (this) {
        case REFERENCE -> drawn;
        case NARROW -> 100_000 + drawn % 1000;
        case CLIFF -> event % 100 == 0 ? 10_000_000 + drawn % 1000 : drawn;
      };
    }
  }

  private static final class Score {
    final DoubleSummaryStatistics widths = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics errors = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics shardBytes = new DoubleSummaryStatistics();
    long fastestFoldNanos = Long.MAX_VALUE;
    int misses;

    void add(Rival.Estimate estimate, double truth) {
      widths.accept(100 * (estimate.upper() - estimate.lower()) / truth);
      errors.accept(100 * Math.abs(estimate.value() - truth) / truth);
      // Two rivals hold floats, which is no fault of their bounds.
      if ((float) truth < (float) estimate.lower() || (float) truth > (float) estimate.upper()) {
        misses++;
      }
    }
  }

  private final Distribution distribution;
  private final Map<Rival, Score> scores = new EnumMap<>(Rival.class);

  LatencyScores(Distribution distribution) {
    this.distribution = distribution;
  }

  void add(Sample sample, int[][] shards) {
    long[][] truth = sortedLatencies(sample);
    for (Rival rival : Rival.values()) {
      Score score = scores.computeIfAbsent(rival, unused -> new Score());
      List<List<Rival.Sketch>> leaves =
          Arrays.stream(shards).parallel().map(events -> record(rival, sample, events)).toList();
      leaves.forEach(
          shard -> score.shardBytes.accept(shard.stream().mapToInt(Rival.Sketch::ship).sum()));
      long start = System.nanoTime();
      List<Rival.Sketch> roots = Stream.generate(rival::create).limit(truth.length).toList();
      for (int region = 0; region < truth.length; region++) {
        for (List<Rival.Sketch> shard : leaves) {
          roots.get(region).merge(shard.get(region));
        }
      }
      score.fastestFoldNanos = Math.min(score.fastestFoldNanos, System.nanoTime() - start);
      for (int region = 0; region < truth.length; region++) {
        for (double q : WindowResult.QUANTILES) {
          int count = truth[region].length;
          int rank = (int) LatencySummary.rankOf(q, count);
          score.add(roots.get(region).atRank(rank, count), (double) truth[region][rank - 1]);
        }
      }
    }
  }

  String table() {
    StringBuilder table = new StringBuilder();
    table.append("| ").append(distribution.name().toLowerCase(Locale.ROOT));
    table.append(" | Interval %, mean | worst | Error %, mean | worst | Truth outside");
    table.append(" | KB a shard | Fold ms |\n|---|--:|--:|--:|--:|--:|--:|--:|\n");
    scores.forEach(
        (rival, score) ->
            table.append(
                String.format(
                    Locale.ROOT,
                    "| %s | %s | %s | %s | %s | %s | %.1f | %.0f |\n",
                    rival.title(),
                    percent(score.widths.getAverage()),
                    percent(score.widths.getMax()),
                    percent(score.errors.getAverage()),
                    percent(score.errors.getMax()),
                    Double.isNaN(score.widths.getMax())
                        ? "–"
                        : score.misses + " of " + score.widths.getCount(),
                    score.shardBytes.getAverage() / 1e3,
                    score.fastestFoldNanos / 1e6)));
    return table.toString();
  }

  private static String percent(double value) {
    return Double.isNaN(value)
        ? "–"
        : String.format(Locale.ROOT, value < 0.1 ? "%.3f" : value < 100 ? "%.2f" : "%,.0f", value);
  }

  private List<Rival.Sketch> record(Rival rival, Sample sample, int[] events) {
    List<Rival.Sketch> regions = Stream.generate(rival::create).limit(sample.regions()).toList();
    for (int event : events) {
      regions.get(sample.region(event)).add(distribution.latency(sample, event));
    }
    return regions;
  }

  private long[][] sortedLatencies(Sample sample) {
    List<LongStream.Builder> regions =
        Stream.generate(LongStream::builder).limit(sample.regions()).toList();
    IntStream.range(0, sample.size())
        .forEach(e -> regions.get(sample.region(e)).add(distribution.latency(sample, e)));
    return regions.parallelStream().map(r -> r.build().sorted().toArray()).toArray(long[][]::new);
  }
}
