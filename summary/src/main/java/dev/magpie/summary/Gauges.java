package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.latency.LatencySummary;
import java.util.List;

/** What a {@link Trace} notes of each summary type. */
final class Gauges {
  static final Trace.Gauge<CounterSummary> COUNTERS =
      new Trace.Gauge<>() {
        @Override
        public long size(CounterSummary summary) {
          return summary.size();
        }

        @Override
        public long errorAdded(List<CounterSummary> inputs, CounterSummary output) {
          return output.maxError() - CounterSummary.maxErrorOfSum(inputs);
        }
      };

  static final Trace.Gauge<RegionLatencies> LATENCY =
      new Trace.Gauge<>() {
        @Override
        public long size(RegionLatencies summary) {
          return summary.byName().values().stream().mapToLong(LatencySummary::tuples).sum();
        }

        @Override
        public double rankError(RegionLatencies summary) {
          // A histogram alone has no ranks, and so spends none.
          return summary.byName().values().stream()
              .mapToDouble(LatencySummary::rankError)
              .filter(Double::isFinite)
              .max()
              .orElse(0);
        }
      };

  private Gauges() {}
}
