package dev.magpie.server.result.baseline;

/**
 * Tells a real difference from luck. It only decides what is worth showing: no published bound
 * rests on it.
 */
final class Chance {
  /** Luck has a chance of at most e^-20, which is one in 500 million. */
  private static final double SURPRISE = 20;

  private Chance() {}

  /** Whether independent events with this mean would hardly ever reach the count. */
  static boolean isTooMany(double count, double mean) {
    return count > mean && surprise(count, mean) >= SURPRISE;
  }

  /**
   * The same for a count among so many events. This is sharper where it is a large part of them.
   */
  static boolean isTooManyOf(double count, double mean, double events) {
    return count > mean
        && surprise(count, mean) + surprise(events - count, events - mean) >= SURPRISE;
  }

  static boolean isTooFew(double count, double mean) {
    return count < mean && surprise(count, mean) >= SURPRISE;
  }

  /** The highest rate that may well have shown as this one in so many events. */
  static double highestLikely(double rate, double events) {
    return rate + (3 * Math.sqrt(rate * events) + 3) / events;
  }

  /** Any higher rate would hardly ever have shown as this one in so many events. */
  static double highestPossible(double rate, double events) {
    return rate + (Math.sqrt(2 * SURPRISE * rate * events) + SURPRISE) / events;
  }

  /** The exponent of Chernoff's bound. Strict, so that every node comes to the same answer. */
  private static double surprise(double count, double mean) {
    return mean - count + (count == 0 ? 0 : count * StrictMath.log(count / mean));
  }
}
