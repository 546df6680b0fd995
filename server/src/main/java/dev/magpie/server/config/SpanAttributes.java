package dev.magpie.server.config;

import dev.magpie.protocol.LabelAttributes;
import java.util.List;

/**
 * The keys of the attributes that name a span's merchant, its region and its resource's source.
 *
 * @param labels each node's own matter, and so not among the {@link #keys}
 */
public record SpanAttributes(
    String merchant, String region, String source, LabelAttributes labels) {
  public static final SpanAttributes DEFAULT =
      new SpanAttributes("merchant.id", "cloud.region", "service.instance.id");

  /**
   * Follows the keys in the schedule, for times in which a span without a source takes its shared
   * one from its trace. Before, it took that from its fingerprint, and its retry still must.
   */
  private static final String BY_TRACE = "shared sources by trace";

  public SpanAttributes {
    if (merchant.isEmpty() || region.isEmpty() || source.isEmpty()) {
      throw new IllegalArgumentException("the keys of otlp's attributes must not be empty");
    }
  }

  public SpanAttributes(String merchant, String region, String source) {
    this(merchant, region, source, LabelAttributes.DEFAULT);
  }

  public static SpanAttributes of(List<String> keys) {
    return new SpanAttributes(keys.get(0), keys.get(1), keys.get(2));
  }

  public static boolean sharesSourcesByTrace(List<String> keys) {
    return keys.size() > 3;
  }

  /** As the cluster's schedule has them. */
  public List<String> keys() {
    return List.of(merchant, region, source, BY_TRACE);
  }
}
