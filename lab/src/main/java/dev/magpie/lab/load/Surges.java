package dev.magpie.lab.load;

/**
 * In the last quarter of each period, every source sends three times as much, and a merchant that
 * was never seen before takes 60% of it. Periods go by the time of day, so all parts agree on them.
 *
 * @param periodMs 0 if there are no surges
 */
public record Surges(long periodMs) {
  public static final Surges NONE = new Surges(0);

  static final int FACTOR = 3;

  boolean isOnAt(long timeMs) {
    return periodMs > 0 && timeMs % periodMs >= periodMs - periodMs / 4;
  }

  /** No other merchant has a negative rank that is so close to zero. */
  int newcomerRankAt(long timeMs) {
    return -1 - (int) (timeMs / periodMs % Integer.MAX_VALUE);
  }

  static boolean isNewcomers(long eventNumber) {
    return eventNumber % 5 < 3;
  }
}
