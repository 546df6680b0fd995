package dev.magpie.protocol;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as people write them: {@code 500ms}, {@code 10s}, {@code 1h}, {@code never}. */
public final class Durations {
  /** Longer than any real time, yet safe to add to one. */
  public static final long FOREVER_MS = 1L << 60;

  private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,3})?)(ms|s|m|h|d)");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final long[] UNIT_MS = {86_400_000, 3_600_000, 60_000, 1000, 1};

  private Durations() {}

  public static long parseMs(String text) {
    try {
      return exactMs(text).longValueExact();
    } catch (ArithmeticException fraction) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a whole number of milliseconds", fraction);
    }
  }

  /** For a latency. It is exact, since a duration has at most three decimals. */
  public static long parseUs(String text) {
    return exactMs(text).movePointRight(3).min(BigDecimal.valueOf(Long.MAX_VALUE)).longValueExact();
  }

  private static BigDecimal exactMs(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a duration like 500ms, 10s or 1h");
    }
    return new BigDecimal(form.group(1))
        .multiply(BigDecimal.valueOf(UNIT_MS[UNITS.indexOf(form.group(2))]));
  }

  /** Also takes {@code never} and {@code forever}. */
  public static long parseLimitMs(String text) {
    return text.equals("never") || text.equals("forever") ? FOREVER_MS : parseMs(text);
  }

  /** In the largest unit that fits, to a tenth: {@code 1.5h}. */
  public static String roughly(long ms) {
    int unit = 0;
    while (unit < UNITS.size() - 1 && ms < 0.995 * UNIT_MS[unit]) {
      unit++;
    }
    long tenths = Math.round(10.0 * ms / UNIT_MS[unit]);
    return tenths / 10 + (tenths % 10 == 0 ? "" : "." + tenths % 10) + UNITS.get(unit);
  }

  public static String format(long ms) {
    if (ms >= FOREVER_MS) {
      return "forever";
    }
    int unit = 0;
    while (ms % UNIT_MS[unit] != 0) {
      unit++;
    }
    return ms == 0 ? "0s" : ms / UNIT_MS[unit] + UNITS.get(unit);
  }
}
