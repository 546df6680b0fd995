package dev.magpie.summary.view;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An event, as the tests keep it. Without a unit it has no amount. */
record Request(
    String source,
    String merchant,
    String region,
    Map<String, String> labels,
    long latencyUs,
    boolean failed,
    @Nullable String unit,
    long amount) {

  static Request of(Map<String, String> labels, long latencyUs) {
    return new Request("api", "acct", "eu", labels, latencyUs, false, null, 0);
  }

  Request paying(long value, String inUnit) {
    return new Request(source, merchant, region, labels, latencyUs, failed, inUnit, value);
  }

  Request failing() {
    return new Request(source, merchant, region, labels, latencyUs, true, unit, amount);
  }

  Request by(String otherMerchant) {
    return new Request(source, otherMerchant, region, labels, latencyUs, failed, unit, amount);
  }

  @Nullable String valueOf(String key) {
    return switch (key) {
      case "source" -> source;
      case "merchant" -> merchant;
      case "region" -> region;
      default -> labels.get(key);
    };
  }
}
