package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Refusal;
import java.util.Locale;

/** Why a span does not become an event, from a short list that can serve as a metric's label. */
public enum Omission {
  /** A field of the span, or of its resource, has the wrong type. */
  MALFORMED,
  BAD_TIMES,
  NO_MERCHANT,
  BAD_MERCHANT,
  NO_REGION,
  BAD_REGION,
  /** The cluster's list of regions is full or fixed, or the token may add no more. */
  REGION_REFUSED,
  /** It may be a retry of a span that is no longer remembered. */
  TOO_OLD,
  TOO_FAR_AHEAD,
  /** Its batch needs more memory than its group may give to one. */
  TOO_LARGE,
  /** It lies below another span of its process, and names no merchant itself. */
  NESTED,
  /** A field that was not read may hold spans. Each such place counts as one span. */
  UNKNOWN_FIELDS,
  NOT_SERVER;

  /** For a batch of spans that the cluster has refused for good. */
  public static Omission of(Refusal refusal) {
    return switch (refusal.reason()) {
      case TOO_OLD -> TOO_OLD;
      case CONFLICT -> TOO_FAR_AHEAD;
      case TOO_LARGE -> TOO_LARGE;
      default -> REGION_REFUSED;
    };
  }

  /** A rejected span told of a request, which is lost. The others are ignored. */
  public boolean isRejection() {
    return this != NESTED && this != UNKNOWN_FIELDS && this != NOT_SERVER;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
