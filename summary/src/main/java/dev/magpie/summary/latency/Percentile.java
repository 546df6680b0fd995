package dev.magpie.summary.latency;

/** An estimate, and an interval that is sure to hold the true percentile. Both ends count. */
public record Percentile(long value, long lower, long upper) {
  public Percentile {
    if (lower < 0 || lower > value || value > upper) {
      throw new IllegalArgumentException(
          "need 0 <= lower <= value <= upper: " + lower + ", " + value + ", " + upper);
    }
  }

  /** Both intervals hold the truth, so their overlap does. This estimate moves into it. */
  Percentile intersect(Percentile other) {
    long from = Math.max(lower, other.lower);
    long to = Math.min(upper, other.upper);
    return new Percentile(Math.max(from, Math.min(value, to)), from, to);
  }
}
