package dev.magpie.server.otlp;

/** The keys of the attributes that name a span's merchant, its region and its resource's source. */
public record SpanAttributes(String merchant, String region, String source) {
  public static final SpanAttributes DEFAULT =
      new SpanAttributes("merchant.id", "cloud.region", "service.instance.id");

  public SpanAttributes {
    if (merchant.isEmpty() || region.isEmpty() || source.isEmpty()) {
      throw new IllegalArgumentException("the keys of otlp's attributes must not be empty");
    }
  }

  boolean contains(String key) {
    return key.equals(merchant) || key.equals(region) || key.equals(source);
  }
}
