package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request. Building one with a bad field throws a {@link Refusal} that names the field.
 *
 * @param unit of the amount. It may be empty, and must be if there is no amount
 */
public record Event(
    long timeMs,
    String merchant,
    String region,
    long latencyUs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean failed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Labels labels,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long amount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String unit) {
  /** Latencies lie below this. */
  public static final long LATENCY_LIMIT_US = 1L << 40;

  /** Times lie nearer to zero than this, so that every JSON reader holds them exactly. */
  public static final long TIME_LIMIT_MS = 1L << 53;

  public Event {
    checkNumbers(timeMs, latencyUs);
    Names.check("merchant", merchant);
    Names.check("region", region);
    // JSON leaves them out when they are empty.
    labels = Objects.requireNonNullElse(labels, Labels.NONE);
    unit = Objects.requireNonNullElse(unit, "");
    if (amount != null) {
      Amount.check(amount, unit);
    } else if (!unit.isEmpty()) {
      throw Amount.onlyUnit();
    }
  }

  /** A request without labels or an amount. */
  public Event(long timeMs, String merchant, String region, long latencyUs, boolean failed) {
    this(timeMs, merchant, region, latencyUs, failed, Labels.NONE, null, "");
  }

  /** A request that did not fail. */
  public Event(long timeMs, String merchant, String region, long latencyUs) {
    this(timeMs, merchant, region, latencyUs, false);
  }

  /** The same request, with these in place of its labels and its amount. */
  public Event describedBy(Labels others, @Nullable Amount other) {
    Long value = other == null ? null : other.value();
    return new Event(
        timeMs,
        merchant,
        region,
        latencyUs,
        failed,
        others,
        value,
        other == null ? "" : other.unit());
  }

  public static void checkNumbers(long timeMs, long latencyUs) {
    if (timeMs <= -TIME_LIMIT_MS || timeMs >= TIME_LIMIT_MS) {
      throw Refusal.invalid("time_ms", "must lie between -2^53 and 2^53");
    }
    if (latencyUs < 0 || latencyUs >= LATENCY_LIMIT_US) {
      throw Refusal.invalid("latency_us", "must lie in [0, 2^40)");
    }
  }
}
