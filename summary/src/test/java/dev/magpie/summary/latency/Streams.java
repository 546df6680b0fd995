package dev.magpie.summary.latency;

import static dev.magpie.summary.latency.LatencySummary.MAX_VALUE;

import java.util.SplittableRandom;

/** Distributions and orders chosen to hurt a quantile summary, and one ordinary one. */
enum Streams {
  LOG_NORMAL_WITH_PARETO_TAIL,
  ASCENDING,
  DESCENDING,
  ALL_EQUAL,
  FEW_VALUES,
  NARROW,
  CLIFF_AT_MEDIAN,
  CLIFF_AT_P99,
  EXTREMES,
  EVERY_MAGNITUDE,
  CELL_EDGES,
  SAWTOOTH,
  ZOOM_IN,
  ZOOM_OUT,
  REPEATED_ZOOM;

  long[] generate(int n, SplittableRandom random) {
    long base = random.nextLong(1L << random.nextInt(1, 39));
    long[] values = new long[n];
    for (int i = 0; i < n; i++) {
      values[i] = value(i, n, base, random);
    }
    return values;
  }

  private long value(int i, int n, long base, SplittableRandom random) {
    return switch (this) {
      case LOG_NORMAL_WITH_PARETO_TAIL -> ordinary(8_000, random);
      case ASCENDING -> base + 3L * i;
      case DESCENDING -> base + n - i;
      case ALL_EQUAL -> base;
      case FEW_VALUES -> base + 1_000L * Long.numberOfTrailingZeros(random.nextLong());
      case NARROW -> base + random.nextInt(2_000);
      case CLIFF_AT_MEDIAN -> random.nextInt(900, 1_100) * (i % 2 == 0 ? 1L : 100_000);
      case CLIFF_AT_P99 -> random.nextInt(900, 1_100) * (i % 100 != 0 ? 1L : 100_000);
      case EXTREMES -> random.nextBoolean() ? random.nextInt(3) : MAX_VALUE - random.nextInt(3);
      case EVERY_MAGNITUDE -> random.nextLong(MAX_VALUE + 1) >> random.nextInt(40);
      case CELL_EDGES -> Cells.lowest(random.nextInt(1, Cells.COUNT)) - random.nextInt(2);
      case SAWTOOTH -> base + (i % 4_095) * 1_000L + i / 4_095;
      case ZOOM_IN -> base + zoom(i, n);
      case ZOOM_OUT -> base + zoom(n - 1 - i, n);
      case REPEATED_ZOOM -> base + zoom(i % 30_011, 30_011) * 1_000 + i / 30_011;
    };
  }

  /** Alternates between the two ends, and closes in on the middle. */
  private static long zoom(int i, int n) {
    return i % 2 == 0 ? i / 2 : n - i / 2;
  }

  static long ordinary(double median, SplittableRandom random) {
    double value = median * Math.exp(0.8 * random.nextGaussian());
    if (random.nextInt(100) == 0) {
      value *= 4 * Math.pow(1 - random.nextDouble(), -1 / 1.5);
    }
    return (long) Math.min(value, MAX_VALUE);
  }
}
