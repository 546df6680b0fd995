package dev.magpie.protocol;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much money, or of anything else, a request was about. Units are never converted.
 *
 * @param unit a name, or empty
 */
public record Amount(long value, String unit) {
  /** Values lie below this. */
  public static final long LIMIT = 1L << 48;

  public Amount {
    check(value, unit);
  }

  /** Null if either part is bad, since a sum without its unit would mislead. */
  public static @Nullable Amount orIgnored(long value, String unit, Consumer<Refusal> ignored) {
    try {
      return new Amount(value, unit);
    } catch (Refusal fault) {
      ignored.accept(fault);
      return null;
    }
  }

  public static Refusal onlyUnit() {
    return Refusal.invalid("unit", "needs an amount");
  }

  /** Throws a {@link Refusal} that blames one of the two. */
  public static void check(long value, String unit) {
    if (value < 0 || value >= LIMIT) {
      throw outOfRange();
    }
    if (!unit.isEmpty()) {
      Names.check("unit", unit);
    }
  }

  static Refusal outOfRange() {
    return Refusal.invalid("amount", "must be a whole number in [0, 2^48)");
  }
}
