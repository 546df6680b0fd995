package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.latency.LatencySummary;
import java.util.List;

/** How to measure one type of summary for its {@link Level}s. No bound rests on it. */
interface Gauge<T> {
  Gauge<CounterSummary> COUNTERS =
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

  Gauge<RegionLatencies> LATENCY =
      new Gauge<>() {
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

  long size(T summary);

  /** A leaf has no inputs. */
  default long errorAdded(List<T> inputs, T output) {
    return 0;
  }

  default double rankError(T summary) {
    return 0;
  }
}
