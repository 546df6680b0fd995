package dev.magpie.summary.latency;

/**
 * The histogram's grid. Each value below 256 has a cell of its own. From there on, each octave is
 * cut into 128 equal cells, so {@code highest - lowest < lowest / 128} in every cell.
 */
public final class Cells {
  private static final int OCTAVE_BITS = 7;
  static final int COUNT = of(LatencySummary.MAX_VALUE) + 1;

  private Cells() {}

  static int of(long value) {
    return of(value, OCTAVE_BITS);
  }

  /** In a grid of 2^bits cells an octave. It keeps the value's top bits, and counts the others. */
  public static int of(long value, int bits) {
    int dropped = Long.SIZE - 1 - bits - Long.numberOfLeadingZeros(value | 1L << bits);
    return (dropped << bits) + (int) (value >>> dropped);
  }

  static long lowest(int cell) {
    return lowest(cell, OCTAVE_BITS);
  }

  public static long lowest(int cell, int bits) {
    int dropped = Math.max(0, (cell >> bits) - 1);
    return (long) (cell - (dropped << bits)) << dropped;
  }

  static long highest(int cell) {
    return lowest(cell + 1) - 1;
  }
}
