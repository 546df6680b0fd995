package dev.magpie.server.history.rollup;

import java.util.ArrayList;
import java.util.List;

/**
 * An aligned run of 8^level windows, counted from the cluster's first. A range always falls into
 * the same few blocks, and a block is always the fold of its eight children. So an answer does not
 * depend on which blocks happen to be stored or cached.
 */
record Block(long start, int level) implements LoggedRange {
  static final int CHILDREN = 8;
  static final int MAX_LEVEL = 20;

  static long lengthAt(int level) {
    return 1L << (3 * level);
  }

  /** The fewest blocks of at most this level that make up {@code [start, end)}, in order. */
  static List<Block> cover(long start, long end, int maxLevel) {
    List<Block> blocks = new ArrayList<>();
    for (long next = start; next < end; ) {
      int level = 0;
      while (level < maxLevel
          && next % lengthAt(level + 1) == 0
          && lengthAt(level + 1) <= end - next) {
        level++;
      }
      blocks.add(new Block(next, level));
      next += lengthAt(level);
    }
    return blocks;
  }

  /** How many blocks above level 0 lie within the first so many windows. */
  static long countWithin(long windows) {
    return windows < CHILDREN ? 0 : windows / CHILDREN + countWithin(windows / CHILDREN);
  }

  /** The inverse of {@link #index}. */
  static Block at(long index) {
    // Fewer than a seventh as many blocks as windows end anywhere, so this is not too far.
    long end = 7 * index / CHILDREN * CHILDREN;
    while (countWithin(end) <= index) {
      end += CHILDREN;
    }
    int level = (int) (index - countWithin(end - 1)) + 1;
    return new Block(end - lengthAt(level), level);
  }

  /**
   * Its entry in the blocks log, which is in the order in which blocks can be made. A window has
   * its own number.
   */
  @Override
  public long index() {
    return level == 0 ? start : countWithin(end() - 1) + level - 1;
  }

  @Override
  public long end() {
    return start + lengthAt(level);
  }

  @Override
  public List<Block> children() {
    return cover(start, end(), level - 1);
  }
}
