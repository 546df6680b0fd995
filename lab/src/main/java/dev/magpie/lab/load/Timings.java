package dev.magpie.lab.load;

import org.HdrHistogram.Histogram;

/** The middle, the tail and the worst of some times, in milliseconds. */
public record Timings(long p50, long p99, long max) {
  /** Exact up to 16 s, and within 0.01% beyond. */
  public static Histogram histogram() {
    return new Histogram(4);
  }

  public static Timings of(Histogram times) {
    return new Timings(
        times.getValueAtPercentile(50), times.getValueAtPercentile(99), times.getMaxValue());
  }
}
