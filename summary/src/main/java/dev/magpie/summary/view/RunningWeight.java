package dev.magpie.summary.view;

/** A {@link Weight} to which events are added in place. Not thread-safe. */
class RunningWeight {
  static final int BYTES = 64;

  long events;
  private long failed;
  // The low parts stay below 2^63.
  private long amountLow;
  private long amountHigh;
  private long failedLow;
  private long failedHigh;

  /** An event without an amount has 0. */
  final void add(boolean hasFailed, long amount) {
    events++;
    amountLow += amount;
    if (amountLow < 0) {
      amountLow &= Long.MAX_VALUE;
      amountHigh++;
    }
    if (hasFailed) {
      failed++;
      failedLow += amount;
      failedHigh += failedLow >>> 63;
      failedLow &= Long.MAX_VALUE;
    }
  }

  final void add(RunningWeight other) {
    events += other.events;
    failed += other.failed;
    amountLow += other.amountLow;
    amountHigh += other.amountHigh + (amountLow >>> 63);
    amountLow &= Long.MAX_VALUE;
    failedLow += other.failedLow;
    failedHigh += other.failedHigh + (failedLow >>> 63);
    failedLow &= Long.MAX_VALUE;
  }

  final void clear() {
    events = failed = amountLow = amountHigh = failedLow = failedHigh = 0;
  }

  /** In each of the four numbers. */
  final void raiseTo(RunningWeight other) {
    events = Math.max(events, other.events);
    failed = Math.max(failed, other.failed);
    if (isBelow(amountHigh, amountLow, other.amountHigh, other.amountLow)) {
      amountHigh = other.amountHigh;
      amountLow = other.amountLow;
    }
    if (isBelow(failedHigh, failedLow, other.failedHigh, other.failedLow)) {
      failedHigh = other.failedHigh;
      failedLow = other.failedLow;
    }
  }

  private static boolean isBelow(long high, long low, long otherHigh, long otherLow) {
    return high < otherHigh || (high == otherHigh && low < otherLow);
  }

  final Weight toWeight() {
    return new Weight(
        events, failed, Weight.sumOf(amountHigh, amountLow), Weight.sumOf(failedHigh, failedLow));
  }
}
