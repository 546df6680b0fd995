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

  /** For so many further events, each of which may belong here. */
  public Bounds orMore(long events) {
    return new Bounds(lower, upper + events);
  }
}
