package dev.magpie.lab.shapes;

import dev.magpie.lab.shapes.Measurement.Accuracy;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The ways to summarise latencies, and their judge. A summary here is a list by region. */
final class LatencySubjects {
  static final List<String> NAMES = List.of("gk+histogram", "gk", "gk-eager", "histogram");

  private final Sample sample;
  private final long[][] truth;

  LatencySubjects(Sample sample) {
    this.sample = sample;
    this.truth = sample.sortedLatencies();
  }

  List<Subject<?>> all() {
    return Stream.concat(NAMES.stream(), Stream.of(Subject.EXACT))
        .<Subject<?>>map(this::named)
        .toList();
  }

  private Subject<?> named(String name) {
    return switch (name) {
      case "gk+histogram" -> new Summaries(name, Parts.BOTH, false);
      case "gk" -> new Summaries(name, Parts.RANKS_ONLY, false);
      case "gk-eager" -> new Summaries(name, Parts.RANKS_ONLY, true);
      case "histogram" -> new Summaries(name, Parts.HISTOGRAM_ONLY, false);
      case Subject.EXACT -> new Exact();
      default -> throw new IllegalStateException(name + " has no subject");
    };
  }

  private <T> List<T> byRegion(IntFunction<T> value) {
    return IntStream.range(0, sample.regions()).mapToObj(value).toList();
  }

  /** An eager summary spends all its slack in every merge, as one that ignores the tree does. */
  private final class Summaries implements Subject<List<LatencySummary>> {
    private final String name;
    private final LatencySettings settings;
    private final boolean eager;

    Summaries(String name, Parts parts, boolean eager) {
      this.name = name;
      this.settings = LatencySettings.DEFAULT.with(parts);
      this.eager = eager;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public List<LatencySummary> record(int[] events, int shard, Layout layout) {
      List<LatencyRecorder> recorders = byRegion(region -> new LatencyRecorder(settings));
      for (int event : events) {
        recorders.get(sample.region(event)).add(sample.latency(event));
      }
      return recorders.stream().map(LatencyRecorder::summarize).toList();
    }

    @Override
    public List<LatencySummary> merge(List<List<LatencySummary>> inputs, double share) {
      return byRegion(
          region ->
              LatencySummary.merge(
                  inputs.stream().map(part -> part.get(region)).toList(), eager ? 1 : share));
    }

    @Override
    public long items(List<LatencySummary> regions) {
      return regions.stream().mapToLong(region -> (long) region.tuples() + region.cells()).sum();
    }

    @Override
    public long wireBytes(List<LatencySummary> regions) {
      WireWriter out = new WireWriter();
      regions.stream().filter(region -> region.count() > 0).forEach(region -> region.writeTo(out));
      return out.size();
    }

    @Override
    public long heapBytes(List<LatencySummary> regions) {
      return regions.stream().mapToLong(LatencySummary::heapBytes).sum();
    }

    @Override
    public Accuracy judge(List<LatencySummary> root) {
      double stated = 0;
      double actual = 0;
      boolean holds = true;
      for (int region = 0; region < truth.length; region++) {
        long[] sorted = truth[region];
        holds &= root.get(region).count() == sorted.length;
        for (double q : WindowResult.QUANTILES) {
          long exact = sorted[(int) LatencySummary.rankOf(q, sorted.length) - 1];
          Percentile answer = root.get(region).quantile(q);
          holds &= answer.lower() <= exact && exact <= answer.upper();
          stated = Math.max(stated, 100.0 * (answer.upper() - answer.lower()) / Math.max(1, exact));
          actual = Math.max(actual, 100.0 * Math.abs(answer.value() - exact) / Math.max(1, exact));
        }
      }
      return new Accuracy(stated, actual, 0, holds);
    }
  }

  /** Ships every value, sorted and as differences. */
  private final class Exact implements Subject<List<long[]>> {
    @Override
    public String name() {
      return EXACT;
    }

    @Override
    public List<long[]> record(int[] events, int shard, Layout layout) {
      List<LongStream.Builder> values = byRegion(region -> LongStream.builder());
      for (int event : events) {
        values.get(sample.region(event)).add(sample.latency(event));
      }
      return values.stream().map(region -> region.build().sorted().toArray()).toList();
    }

    @Override
    public List<long[]> merge(List<List<long[]>> inputs, double share) {
      return byRegion(
          region ->
              inputs.stream()
                  .flatMapToLong(part -> Arrays.stream(part.get(region)))
                  .sorted()
                  .toArray());
    }

    @Override
    public long items(List<long[]> regions) {
      return regions.stream().mapToLong(values -> values.length).sum();
    }

    @Override
    public long wireBytes(List<long[]> regions) {
      WireWriter out = new WireWriter();
      for (long[] values : regions) {
        for (int i = 0; i < values.length; i++) {
          out.writeVarint(values[i] - (i == 0 ? 0 : values[i - 1]));
        }
      }
      return out.size();
    }

    @Override
    public long heapBytes(List<long[]> regions) {
      return items(regions) * Long.BYTES;
    }

    @Override
    public Accuracy judge(List<long[]> root) {
      return new Accuracy(0, 0, 0, Arrays.deepEquals(root.toArray(), truth));
    }
  }
}
