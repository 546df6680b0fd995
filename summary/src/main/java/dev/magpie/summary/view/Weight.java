package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.math.BigInteger;

/**
 * The size of a set of events, or a bound on it.
 *
 * @param amount the sum of their amounts, whatever the units
 * @param failedAmount the same for those that failed
 */
record Weight(long events, long failed, BigInteger amount, BigInteger failedAmount) {
  static final Weight ZERO = of(0, 0);

  private static final int LOW_BITS = Long.SIZE - 1;

  Weight {
    if (failed < 0
        || failed > events
        || failedAmount.signum() < 0
        || failedAmount.compareTo(amount) > 0
        || (events == 0 && amount.signum() > 0)
        || (failed == 0 && failedAmount.signum() > 0)) {
      throw new IllegalArgumentException("no set of events has this weight");
    }
  }

  static Weight of(long events, long failed) {
    return new Weight(events, failed, BigInteger.ZERO, BigInteger.ZERO);
  }

  /** {@code high} × 2^63 + {@code low}. */
  static BigInteger sumOf(long high, long low) {
    BigInteger sum = BigInteger.valueOf(low);
    return high == 0 ? sum : BigInteger.valueOf(high).shiftLeft(LOW_BITS).add(sum);
  }

  boolean isZero() {
    return events == 0;
  }

  Weight plus(Weight other) {
    if (isZero() || other.isZero()) {
      return isZero() ? other : this;
    }
    return new Weight(
        Math.addExact(events, other.events),
        failed + other.failed,
        amount.add(other.amount),
        failedAmount.add(other.failedAmount));
  }

  /** Of a set without one of its subsets. */
  Weight minus(Weight subset) {
    return new Weight(
        events - subset.events,
        failed - subset.failed,
        amount.subtract(subset.amount),
        failedAmount.subtract(subset.failedAmount));
  }

  /** In each of the four numbers. */
  Weight max(Weight other) {
    return new Weight(
        Math.max(events, other.events),
        Math.max(failed, other.failed),
        amount.max(other.amount),
        failedAmount.max(other.failedAmount));
  }

  /** In each of the four numbers. */
  boolean isWithin(Weight bound) {
    return isZero() || max(bound).equals(bound);
  }

  /** A number that must be zero is left out. */
  void writeTo(WireWriter out) {
    out.writeVarint(events);
    if (events > 0) {
      out.writeVarint(failed);
      write(amount, out);
      if (failed > 0 && amount.signum() > 0) {
        write(failedAmount, out);
      }
    }
  }

  static Weight readFrom(WireReader in) {
    long events = in.readVarint();
    if (events == 0) {
      return ZERO;
    }
    long failed = in.readVarint();
    BigInteger amount = readSum(in);
    return new Weight(
        events, failed, amount, failed > 0 && amount.signum() > 0 ? readSum(in) : BigInteger.ZERO);
  }

  /** A sum below 2^63 is itself. A larger one is minus its high part, and then its low part. */
  private static void write(BigInteger sum, WireWriter out) {
    long low = sum.longValue() & Long.MAX_VALUE;
    if (sum.bitLength() <= LOW_BITS) {
      out.writeSignedVarint(low);
    } else {
      out.writeSignedVarint(-sum.shiftRight(LOW_BITS).longValueExact());
      out.writeVarint(low);
    }
  }

  private static BigInteger readSum(WireReader in) {
    long first = in.readSignedVarint();
    return first >= 0 ? sumOf(0, first) : sumOf(Math.negateExact(first), in.readVarint());
  }
}
