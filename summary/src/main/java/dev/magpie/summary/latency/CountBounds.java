package dev.magpie.summary.latency;

/** A true number of values lies in {@code [lower, upper]}. */
public record CountBounds(long lower, long upper) {
  CountBounds intersect(CountBounds other) {
    return new CountBounds(Math.max(lower, other.lower), Math.min(upper, other.upper));
  }
}
