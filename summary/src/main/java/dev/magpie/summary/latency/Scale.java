package dev.magpie.summary.latency;

/**
 * Predicts the size of the next number in a column from those before it. Writer and reader each
 * keep one for a column, and so agree on the order of its Exp-Golomb code without sending it.
 */
final class Scale {
  // Eight times a moving average of the bit lengths; the newest weighs an eighth.
  private int average;

  /** From 0 to 59. */
  int order() {
    return average >> 3;
  }

  void observe(long value) {
    average += Long.SIZE - Long.numberOfLeadingZeros(value) - (average >> 3);
  }
}
