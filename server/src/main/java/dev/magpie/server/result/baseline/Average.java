package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;

/**
 * A weighted moving average over about the last 90 windows that it was given. Its numbers are
 * floats, in memory as in the log, so a new publisher goes on exactly as the last one would have.
 */
record Average(float value, float weight) {
  static final Average NONE = new Average(0, 0);

  private static final double DECAY = 1 - 1.0 / 90;

  /** So an incident that is too mild to be a change lifts a settled average by 0.2% a window. */
  private static final double MAX_RISE = 1.2;

  /** The weight must be above zero. */
  Average plus(double sample, double itsWeight) {
    double total = weight * DECAY + itsWeight;
    return new Average((float) (value + (sample - value) * itsWeight / total), (float) total);
  }

  /** The same, but a sample counts as no more than a fifth above the average, plus the noise. */
  Average plusCapped(double sample, double itsWeight, double noise) {
    return plus(weight == 0 ? sample : Math.min(sample, MAX_RISE * value + noise), itsWeight);
  }

  /** For an average of shares: so many of a window's events, capped beyond what luck explains. */
  Average plusShare(double count, double events) {
    double highest =
        Math.max(Chance.highestLikely(value, events), Chance.highestPossible(value, weight));
    return plusCapped(count / events, events, highest - value);
  }

  /** Whether an average of shares would hardly be this low, had the share always been that high. */
  boolean rulesOut(double share) {
    return Chance.isTooFew((double) value * weight, share * weight);
  }

  void writeTo(ByteSink out) {
    out.fixed(Float.floatToIntBits(value)).fixed(Float.floatToIntBits(weight));
  }

  static Average readFrom(ByteSource in) {
    return new Average(Float.intBitsToFloat(in.fixed()), Float.intBitsToFloat(in.fixed()));
  }
}
