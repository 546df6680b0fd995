package dev.magpie.protocol;

/** A true count lies in {@code [lower, upper]}. */
public record Bounds(long lower, long upper) {
  public Bounds {
    if (lower < 0 || lower > upper) {
      throw new IllegalArgumentException("need 0 <= lower <= upper: " + lower + ", " + upper);
    }
  }

  public boolean contains(long count) {
    return lower <= count && count <= upper;
  }

  public boolean agree() {
    return lower == upper;
  }
}
