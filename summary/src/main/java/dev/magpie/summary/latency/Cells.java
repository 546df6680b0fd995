package dev.magpie.summary.latency;

/**
 * The histogram's grid. Each value below 256 has a cell of its own. From there on, each octave is
 * cut into 128 equal cells, so {@code highest - lowest < lowest / 128} in every cell.
 */
final class Cells {
  private static final int OCTAVE_BITS = 7;
  static final int PER_OCTAVE = 1 << OCTAVE_BITS;
  static final int COUNT = of(LatencySummary.MAX_VALUE) + 1;

  private Cells() {}

  /** Keeps the top eight bits of the value, and counts the bits that it drops. */
  static int of(long value) {
    int dropped = Long.SIZE - 1 - OCTAVE_BITS - Long.numberOfLeadingZeros(value | PER_OCTAVE);
    return (dropped << OCTAVE_BITS) + (int) (value >>> dropped);
  }

  static long lowest(int cell) {
    int dropped = Math.max(0, (cell >> OCTAVE_BITS) - 1);
    return (long) (cell - (dropped << OCTAVE_BITS)) << dropped;
  }

  static long highest(int cell) {
    return lowest(cell + 1) - 1;
  }
}
