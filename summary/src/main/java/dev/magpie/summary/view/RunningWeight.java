package dev.magpie.summary.view;

/** A {@link Weight} to which events are added in place. Not thread-safe. */
class RunningWeight {
  static final int BYTES = 64;

  long events;
  long failed;
  // The low parts stay below 2^63.
  long amountLow;
  long amountHigh;
  long failedLow;
  long failedHigh;

  /** An event without an amount has 0. */
  final void add(boolean hasFailed, long amount) {
    events++;
    amountLow += amount;
    if (amountLow < 0) {
      amountLow &= Long.MAX_VALUE;
      amountHigh++;
    }
    if (hasFailed) {
      addFailure(amount);
    }
  }

  /** Of an event that is counted otherwise. */
  final void addFailure(long amount) {
    failed++;
    failedLow += amount;
    failedHigh += failedLow >>> 63;
    failedLow &= Long.MAX_VALUE;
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

  final Weight toWeight() {
    return new Weight(
        events, failed, Weight.sumOf(amountHigh, amountLow), Weight.sumOf(failedHigh, failedLow));
  }
}
