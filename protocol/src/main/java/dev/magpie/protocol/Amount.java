package dev.magpie.protocol;

/**
 * How much money, or of anything else, a request was about. Units are never converted.
 *
 * @param unit a name, or empty
 */
public record Amount(long value, String unit) {
  /** Values lie below this. */
  public static final long LIMIT = 1L << 48;

  public Amount {
    if (value < 0 || value >= LIMIT) {
      throw outOfRange();
    }
    if (!unit.isEmpty()) {
      Names.check("unit", unit);
    }
  }

  static Refusal outOfRange() {
    return Refusal.invalid("amount", "must lie in [0, 2^48)");
  }
}
