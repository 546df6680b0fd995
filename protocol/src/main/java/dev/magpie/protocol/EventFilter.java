package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The events that a query or a replay is about: those that meet every condition that is given.
 *
 * @param minLatencyUs an event must have taken at least so long
 * @param datedByEvent an event belongs to the window of its own time, wherever it counts
 * @param where see {@link Conditions}
 */
public record EventFilter(
    @Nullable String region,
    @Nullable String merchant,
    @Nullable String source,
    @Nullable Boolean failed,
    @Nullable Long minLatencyUs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean datedByEvent,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Set<String>> where) {
  public static final EventFilter ALL = new EventFilter(null, null, null, null, null);

  public EventFilter {
    checkName("region", region);
    checkName("merchant", merchant);
    checkName("source", source);
    if (minLatencyUs != null && minLatencyUs < 0) {
      throw Refusal.invalid("min_latency_us", "must not be negative");
    }
    where = Conditions.checked(Objects.requireNonNullElse(where, Map.of()));
    conditionsOf(where, region, merchant, source);
  }

  /** One without {@code where}. */
  public EventFilter(
      @Nullable String region,
      @Nullable String merchant,
      @Nullable String source,
      @Nullable Boolean failed,
      @Nullable Long minLatencyUs,
      boolean datedByEvent) {
    this(region, merchant, source, failed, minLatencyUs, datedByEvent, Map.of());
  }

  /** One with only these conditions. */
  public static EventFilter of(Map<String, Set<String>> where) {
    return new EventFilter(null, null, null, null, null, false, where);
  }

  /** The same for only these merchants. It must name none yet. */
  public EventFilter ofMerchants(Set<String> names) {
    Map<String, Set<String>> more = new TreeMap<>(where);
    more.put(Conditions.MERCHANT, names);
    return new EventFilter(region, merchant, source, failed, minLatencyUs, datedByEvent, more);
  }

  /** Those of {@code where}, and the region, the merchant and the source as further ones. */
  public Map<String, Set<String>> conditions() {
    return conditionsOf(where, region, merchant, source);
  }

  private static Map<String, Set<String>> conditionsOf(
      Map<String, Set<String>> where, @Nullable String... fields) {
    Map<String, Set<String>> all = new TreeMap<>(where);
    for (int i = 0; i < fields.length; i++) {
      String key = Conditions.FIELDS.get(i);
      if (fields[i] != null && all.put(key, Set.of(fields[i])) != null) {
        throw Refusal.invalid(key, "is given both by itself and in where");
      }
    }
    return all;
  }

  /** One that goes by the window in which an event counts. */
  public EventFilter(
      @Nullable String region,
      @Nullable String merchant,
      @Nullable String source,
      @Nullable Boolean failed,
      @Nullable Long minLatencyUs) {
    this(region, merchant, source, failed, minLatencyUs, false);
  }

  /** Reads the value of {@code dated}, which may be absent. */
  public static boolean isDatedByEvent(@Nullable String dated) {
    if (dated != null && !dated.equals("window") && !dated.equals("event")) {
      throw Refusal.invalid("dated", "must be window or event");
    }
    return "event".equals(dated);
  }

  /** For a URL's query, each with its ampersand before it. */
  public String toParameters() {
    return parameter("region", region)
        + parameter("merchant", merchant)
        + parameter("source", source)
        + parameter("failed", failed)
        + parameter("min_latency_us", minLatencyUs)
        + parameter("dated", datedByEvent ? "event" : null)
        + Conditions.toParameters(where);
  }

  private static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value.toString(), UTF_8);
  }

  private static void checkName(String field, @Nullable String name) {
    if (name != null) {
      Names.check(field, name);
    }
  }
}
