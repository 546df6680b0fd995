package dev.magpie.lab.load;

import org.HdrHistogram.Histogram;

/** The middle, the tail and the worst of some times, in milliseconds. */
public record Spread(long p50, long p99, long max) {
  /** Exact up to 16 s, and within 0.01% beyond. */
  public static Histogram histogram() {
    return new Histogram(4);
  }

  public static Spread of(Histogram times) {
    return new Spread(
        times.getValueAtPercentile(50), times.getValueAtPercentile(99), times.getMaxValue());
  }
}
