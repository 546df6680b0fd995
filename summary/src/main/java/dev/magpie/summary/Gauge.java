package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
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

  Gauge<RegionLatencies.Size> LATENCY =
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

  long size(T summary);

  /** A leaf has no inputs. */
  default long errorAdded(List<T> inputs, T output) {
    return 0;
  }

  default double rankError(T summary) {
    return 0;
  }
}
