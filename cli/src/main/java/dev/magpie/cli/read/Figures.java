package dev.magpie.cli.read;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.WindowResult;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Locale;

/**
 * Prints figures that have bounds. Each takes both, and gives one number only where they agree. A
 * {@code ?} stands for an upper bound that says nothing.
 */
final class Figures {
  private static final String UNKNOWN = "?";

  private Figures() {}

  static String between(String lower, String upper) {
    return lower.equals(upper) ? lower : lower + ".." + upper;
  }

  static String count(Bounds count) {
    return between(number(count.lower()), number(count.upper()));
  }

  /** Of a part that is among a whole. */
  static String share(Bounds part, Bounds whole) {
    if (part.agree() && whole.agree()) {
      return ResultView.percent((double) part.lower() / Math.max(1, whole.lower()));
    }
    return between(
        percent(part.lower(), whole.upper(), RoundingMode.FLOOR),
        percent(part.upper(), Math.max(part.upper(), whole.lower()), RoundingMode.CEILING));
  }

  private static String percent(long part, long whole, RoundingMode outwards) {
    return BigDecimal.valueOf(part)
            .movePointRight(2)
            .divide(BigDecimal.valueOf(Math.max(1, whole)), 2, outwards)
        + "%";
  }

  /** In milliseconds. One number stands for one cell of a histogram, of which an octave has 16. */
  static String latency(WindowResult.Percentile one) {
    if (one.upperUs() - one.lowerUs() <= one.lowerUs() / 16) {
      return ResultView.millis(one.valueUs());
    }
    return between(
        ResultView.millis(one.lowerUs()),
        one.upperUs() >= Event.LATENCY_LIMIT_US - 1 ? UNKNOWN : ResultView.millis(one.upperUs()));
  }

  static String sum(Amounts.Sum sum) {
    boolean isOpen =
        sum.upper().subtract(sum.lower()).compareTo(BigInteger.valueOf(Amount.LIMIT - 1)) >= 0;
    return between(number(sum.lower()), isOpen ? UNKNOWN : number(sum.upper()));
  }

  private static String number(Number whole) {
    return String.format(Locale.ROOT, "%,d", whole);
  }
}
