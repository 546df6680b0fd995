package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
import java.util.List;

/** The {@link Gauge} of each type of summary. */
final class Gauges {
  static final Gauge<CounterSummary> COUNTERS =
      new Gauge<>() {
        @Override
        public long size(CounterSummary summary) {
          return summary.size();
        }

        @Override
        public long errorAdded(List<CounterSummary> inputs, CounterSummary output) {
          return output.maxError() - CounterSummary.maxErrorOfSum(inputs);
        }
      };

  static final Gauge<RegionLatencies.Size> LATENCY =
      new Gauge<>() {
        @Override
        public long size(RegionLatencies.Size size) {
          return size.tuples();
        }

        @Override
        public double rankError(RegionLatencies.Size size) {
          return size.rankError();
        }
      };

  private Gauges() {}
}
