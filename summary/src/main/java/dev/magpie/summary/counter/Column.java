package dev.magpie.summary.counter;

/**
 * What a summary knows about one class of keys.
 *
 * @param total the exact number of its events
 * @param floor no key of this column that the summary leaves out was seen more often
 */
record Column(long total, long floor) {
  Column plus(Column other) {
    return new Column(Math.addExact(total, other.total), Math.addExact(floor, other.floor));
  }

  Column withFloorAtLeast(long count) {
    return new Column(total, Math.max(floor, count));
  }
}
