package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;

/** One request. Building one with a bad field throws a {@link Refusal} that names the field. */
public record Event(
    long timeMs,
    String merchant,
    String region,
    long latencyUs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean failed) {
  /** Latencies lie below this. */
  public static final long LATENCY_LIMIT_US = 1L << 40;

  /** Times lie nearer to zero than this, so that every JSON reader holds them exactly. */
  public static final long TIME_LIMIT_MS = 1L << 53;

  public Event {
    checkNumbers(timeMs, latencyUs);
    Names.check("merchant", merchant);
    Names.check("region", region);
  }

  /** A request that did not fail. */
  public Event(long timeMs, String merchant, String region, long latencyUs) {
    this(timeMs, merchant, region, latencyUs, false);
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
