package dev.magpie.server.history.rollup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A UTC hour, or an aligned run of 6 hours, a day, 8 days or 64 days, without the time before the
 * cluster's first window. Whole hours of up to 400 days make fewer than 50 of these.
 */
record Period(Hours hours, long firstHour, int level) implements LoggedRange {
  static final int MAX_LEVEL = 4;

  /** In hours. The levels above {@link #MAX_LEVEL} are only steps of a series. */
  static long lengthAt(int level) {
    return switch (level) {
      case 0 -> 1;
      case 1 -> 6;
      default -> 24L << (3 * (level - 2));
    };
  }

  /** The fewest periods of at most this level that make up the hours {@code [from, end)}. */
  static List<Period> cover(Hours hours, long from, long end, int maxLevel) {
    List<Period> periods = new ArrayList<>();
    for (long next = from; next < end; ) {
      int level = Math.min(maxLevel, MAX_LEVEL);
      while (next % lengthAt(level) != 0 || lengthAt(level) > end - next) {
        level--;
      }
      periods.add(new Period(hours, next, level));
      next += lengthAt(level);
    }
    periods.removeIf(period -> period.endHour() <= hours.first());
    return periods;
  }

  /** How many of the cluster's periods have ended when this hour begins. */
  static long countBefore(Hours hours, long hour) {
    return IntStream.rangeClosed(0, MAX_LEVEL)
        .mapToLong(Period::lengthAt)
        .map(length -> Math.floorDiv(hour, length) - Math.floorDiv(hours.first(), length))
        .sum();
  }

  /** The inverse of {@link #index}. */
  static Period at(Hours hours, long index) {
    // Fewer than 5 + 1.25 n periods end within n hours, so this is not too far.
    long end = hours.first() + Math.max(0, index - 5) * 4 / 5;
    while (countBefore(hours, end) <= index) {
      end++;
    }
    int level = (int) (index - countBefore(hours, end - 1));
    return new Period(hours, end - lengthAt(level), level);
  }

  /** The history log is in the order in which periods can be made. */
  @Override
  public long index() {
    return countBefore(hours, endHour() - 1) + level;
  }

  @Override
  public long start() {
    return from() - hours.firstWindow();
  }

  @Override
  public long end() {
    return to() + 1 - hours.firstWindow();
  }

  /** The number of its first window. */
  long from() {
    return hours.startOf(firstHour);
  }

  long to() {
    return hours.startOf(endHour()) - 1;
  }

  @Override
  public List<? extends LoggedRange> children() {
    return level == 0
        ? Block.cover(start(), end(), Block.MAX_LEVEL)
        : cover(hours, firstHour, endHour(), level - 1);
  }

  private long endHour() {
    return firstHour + lengthAt(level);
  }
}
